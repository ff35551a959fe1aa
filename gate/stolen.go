package gate

import (
	"bufio"
	"fmt"
	"io/fs"
)

// ticks counts the time of all the machine's cores since it started. One core's
// count is too coarse: a tick is 10 ms, and a loss of 1% matters.
type ticks struct{ all, stolen int64 }

// readTicks returns zero where the kernel does not say.
func readTicks(root fs.FS) ticks {
	f, err := root.Open("proc/stat")
	if err != nil {
		return ticks{}
	}
	defer func() { _ = f.Close() }()
	var user, nice, system, idle, iowait, irq, softirq, steal int64
	if _, err := fmt.Fscanf(bufio.NewReaderSize(f, 256), "cpu %d %d %d %d %d %d %d %d",
		&user, &nice, &system, &idle, &iowait, &irq, &softirq, &steal); err != nil {
		return ticks{}
	}
	return ticks{all: user + nice + system + idle + iowait + irq + softirq + steal, stolen: steal}
}

// stolenSince is the share of the time that a hypervisor took, or 0 if that is not known.
// Counts can go back when a VM is moved.
func (t ticks) stolenSince(before ticks) float64 {
	if before.all == 0 || t.all <= before.all || t.stolen < before.stolen {
		return 0
	}
	return float64(t.stolen-before.stolen) / float64(t.all-before.all)
}
