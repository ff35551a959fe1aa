package gate

import (
	"bufio"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
)

// ticks counts the time of some cores since the machine started, in hundredths of a second.
type ticks struct{ all, idle, interrupts, stolen int64 }

func inSeconds(ticks int64) float64 { return float64(ticks) / 100 }

// readTicks counts all the machine's cores. One core's count is too coarse for stolen
// time, where a loss of 1% matters. It returns zero where the kernel does not say.
func readTicks(root fs.FS) ticks {
	return sumTicks(root, func(name string) bool { return name == "" })
}

// readCoreTicks counts the chosen cores.
func readCoreTicks(root fs.FS, chosen func(core int) bool) ticks {
	return sumTicks(root, func(name string) bool {
		core, err := strconv.Atoi(name)
		return err == nil && chosen(core)
	})
}

func sumTicks(root fs.FS, chosen func(name string) bool) (t ticks) {
	f, err := root.Open("proc/stat")
	if err != nil {
		return ticks{}
	}
	defer func() { _ = f.Close() }()
	for lines := bufio.NewScanner(f); lines.Scan() && strings.HasPrefix(lines.Text(), "cpu"); {
		name, counts, _ := strings.Cut(lines.Text()[len("cpu"):], " ")
		if !chosen(name) {
			continue
		}
		var user, nice, system, idle, iowait, irq, softirq, steal int64
		if _, err := fmt.Sscan(counts, &user, &nice, &system, &idle, &iowait, &irq, &softirq, &steal); err != nil {
			return ticks{}
		}
		t.all += user + nice + system + idle + iowait + irq + softirq + steal
		t.idle, t.interrupts, t.stolen = t.idle+idle+iowait, t.interrupts+irq+softirq, t.stolen+steal
	}
	return t
}

// stolenSince is the share of the time that a hypervisor took, or 0 if that is not known.
// Counts can go back when a VM is moved.
func (t ticks) stolenSince(before ticks) float64 {
	if before.all == 0 || t.all <= before.all || t.stolen < before.stolen {
		return 0
	}
	return float64(t.stolen-before.stolen) / float64(t.all-before.all)
}
