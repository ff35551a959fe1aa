package owncpu

import (
	"fmt"
	"io/fs"
	"math"
	"strings"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	// The kernel's counts are read at most every readEvery, and fade to 1/e in pauseMemory.
	readEvery, pauseMemory = 100 * time.Millisecond, 10 * time.Second
	// A machine that loses under leastStolen of its time seldom stalls twice in a second for that.
	leastStolen = 0.005
)

// Pauses tells a hypervisor's pauses from a process's other stalls. The zero value is ready.
type Pauses struct {
	mu     sync.Mutex
	readAt mono.Time
	last   kernelCounts
	// recent has fading sums of the counts' increases.
	recent kernelCounts
}

type kernelCounts struct{ ticks, stolen, throttled float64 }

// Explain reports whether a stall that has just ended is likely a hypervisor's doing:
// the machine has lately lost time to one, and no quota has stopped the process.
func (p *Pauses) Explain(root fs.FS, now mono.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if elapsed := now.Sub(p.readAt); p.readAt == 0 {
		p.readAt, p.last = now, readCounts(root)
	} else if elapsed >= readEvery {
		next, keep := readCounts(root), math.Exp(-elapsed.Seconds()/pauseMemory.Seconds())
		p.recent = kernelCounts{
			ticks:     keep*p.recent.ticks + max(next.ticks-p.last.ticks, 0),
			stolen:    keep*p.recent.stolen + max(next.stolen-p.last.stolen, 0),
			throttled: keep*p.recent.throttled + max(next.throttled-p.last.throttled, 0),
		}
		p.readAt, p.last = now, next
	}
	return p.recent.stolen > leastStolen*p.recent.ticks && p.recent.throttled < 0.5
}

func readCounts(root fs.FS) (all kernelCounts) {
	for line := range strings.Lines(ReadFile(root, "proc/stat")) {
		if !strings.HasPrefix(line, "cpu") {
			break
		}
		var name string
		var user, nice, system, idle, iowait, irq, softirq, steal float64
		if _, err := fmt.Sscan(line, &name, &user, &nice, &system, &idle, &iowait, &irq, &softirq, &steal); err == nil && name != "cpu" {
			all.ticks, all.stolen = all.ticks+user+nice+system+idle+iowait+irq+softirq+steal, all.stolen+steal
		}
	}
	for dir := range Cgroups(root) {
		var periods float64
		_, count, _ := strings.Cut(ReadFile(root, dir, "cpu.stat"), "nr_throttled")
		if _, err := fmt.Sscan(count, &periods); err == nil {
			all.throttled += periods
		}
	}
	return all
}
