package rig

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"github.com/lanternfeed/ebb/lab/raw"
)

// watchStolen follows the time that is stolen from each core, until ctx ends.
func (c *cluster) watchStolen(ctx context.Context) (stolen raw.Stolen) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return stolen
	}
	var before procfs.Stat
	for at := time.Duration(0); c.director.sleepUntil(ctx, at); at += time.Second {
		now, err := fs.Stat()
		if err != nil {
			break
		}
		if at > 0 {
			addStolen(&stolen, c.local, at-time.Second, before, now)
		}
		before = now
	}
	return stolen
}

// addStolen counts the second that began at from.
func addStolen(to *raw.Stolen, seats []*seat, from time.Duration, before, after procfs.Stat) {
	lost := func(before, after procfs.CPUStat) time.Duration {
		return time.Duration((after.Steal - before.Steal) * float64(time.Second)).Round(time.Millisecond)
	}
	to.Total += lost(before.CPUTotal, after.CPUTotal)
	for _, s := range seats {
		for _, core := range s.cores {
			if d := lost(before.CPU[int64(core)], after.CPU[int64(core)]); d > to.Worst && !s.isServer() {
				to.Worst, to.Node, to.At = d, s.Name, from
			}
		}
	}
}
