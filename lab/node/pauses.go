package node

import (
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing/fstest"
	"time"

	"github.com/lanternfeed/ebb/internal/base/owncpu"
	"github.com/lanternfeed/ebb/lab/rig/proc"
)

// Counters is memory that the lab shares with the processes of a host or of some clients, whose machine
// it pauses. The lab brings it up to date before it continues them. All are nanoseconds.
type Counters struct {
	// Of the time for which they were paused, Stolen is what the machine reports. Calls
	// that had begun got no further in Stopped, and went on in Asleep.
	Stolen, Stopped, Asleep atomic.Int64
	// CaughtUp is when, from the run's start, the last pause's backlog is taken to be cleared.
	CaughtUp atomic.Int64
	// ExtraCPU is what the host has spent on plans. It is the one that the host writes.
	ExtraCPU atomic.Int64
}

// followPauses makes the node's kernel seem to count the lab's pauses as stolen time.
func (n *node) followPauses() (err error) {
	if n.CountersAt == "" {
		n.counters = new(Counters)
		return nil
	}
	if n.counters, err = proc.OpenShared[Counters](n.CountersAt); err == nil {
		owncpu.Kernel = &pausedKernel{FS: os.DirFS("/"), stolen: func() time.Duration { return time.Duration(n.counters.Stolen.Load()) }}
	}
	return err
}

func (n *node) paused() (stopped, asleep time.Duration) {
	return time.Duration(n.counters.Stopped.Load()), time.Duration(n.counters.Asleep.Load())
}

// The columns of a core's line in /proc/stat, which counts in ticks.
const (
	userColumn, niceColumn, systemColumn, idleColumn, stealColumn = 0, 1, 2, 3, 7

	statTick = 10 * time.Millisecond
	statPath = "proc/stat"
)

// pausedKernel is the kernel's files, but that each core has lost some more time to a hypervisor.
type pausedKernel struct {
	fs.FS
	stolen func() time.Duration

	mu    sync.Mutex
	cores map[string]*pausedCore
}

// pausedCore has a core's counts as they were last read, and as they were shown.
type pausedCore struct {
	real, shown [stealColumn + 1]int64
	// moved is the ticks that have been shown as stolen.
	moved int64
}

func (k *pausedKernel) Open(name string) (fs.File, error) {
	if name != statPath {
		return k.FS.Open(name)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	stolen := int64(k.stolen() / statTick)
	text, err := fs.ReadFile(k.FS, name)
	if err != nil {
		return nil, err
	}
	if k.cores == nil {
		k.cores = map[string]*pausedCore{}
	}
	var shown []byte
	for line := range strings.Lines(string(text)) {
		fields := strings.Fields(line)
		if len(fields) <= stealColumn+1 || !strings.HasPrefix(line, "cpu") || fields[0] == "cpu" {
			shown = append(shown, line...)
			continue
		}
		if k.cores[fields[0]] == nil {
			k.cores[fields[0]] = new(pausedCore)
		}
		k.cores[fields[0]].show(fields[1:], stolen)
		shown = fmt.Appendln(shown, strings.Join(fields, " "))
	}
	return fstest.MapFS{name: {Data: shown}}.Open(name)
}

// show rewrites a core's counts. While its processes were stopped, the core was idle, or else running others.
func (c *pausedCore) show(counts []string, stolen int64) {
	for _, column := range []int{idleColumn, userColumn, niceColumn, systemColumn, stealColumn} {
		now, _ := strconv.ParseInt(counts[column], 10, 64) // The kernel writes numbers.
		passed := max(now-c.real[column], 0)
		moved := min(passed, stolen-c.moved)
		c.real[column], c.moved = now, c.moved+moved
		c.shown[column] += passed - moved
		c.shown[stealColumn] += moved
		counts[column] = strconv.FormatInt(c.shown[column], 10)
	}
}
