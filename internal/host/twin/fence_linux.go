package twin

import (
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"
)

// fence keeps a copy that loads under a shared quota to as many cores as that could fill. Nothing else bounds
// its threads then, and on all cores they would use the quota up before the sidecar could freeze them.
type fence struct {
	// width is how many cores it has, or zero for all.
	width int
	// loaded takes the fence down for good.
	loaded bool
	moves  int
	// The copy has been thawed for open since the last review, when its core-time was reviewed.
	open, reviewed time.Duration
}

// raise picks the cores. They differ each time, so that one which is busy cannot starve the copy.
func (f *fence) raise(all unix.CPUSet, width int) unix.CPUSet {
	if width == 0 && f.width == 0 {
		return all
	}
	if f.width, f.moves = width, f.moves+1; width == 0 {
		return all
	}
	var cores []int
	for core := 0; len(cores) < all.Count(); core++ {
		if all.IsSet(core) {
			cores = append(cores, core)
		}
	}
	for _, i := range rand.Perm(len(cores))[min(width, len(cores)):] {
		all.Clear(cores[i])
	}
	return all
}

// unseen is what a fenced copy may have used in a span beyond what its clocks show. They lag by a tick, and leave out its newest processes.
func (c *serverCopy) unseen(span, used time.Duration) time.Duration {
	if c.frozen {
		return 0
	}
	c.open += span
	return max(time.Duration(c.width)*span-used, 0)
}

// reviewFence moves the fence, or takes it down once the copy has answered a call or has come to rest. Many servers listen before they load.
func (c *serverCopy) reviewFence(all unix.CPUSet, width int) {
	const restParts = 10
	c.loaded = c.loaded || c.served || c.listens && len(c.runnable) == 0 && c.used-c.reviewed < c.open/restParts
	if c.open, c.reviewed = 0, c.used; c.loaded {
		width = 0
	}
	cores := c.raise(all, width)
	for _, t := range c.threads {
		if t.fenced != c.moves { // A new thread may have been born behind a fence that is down by now.
			t.fenced = c.moves
			_ = unix.SchedSetaffinity(t.id, &cores) // It may have ended.
		}
	}
}

// onCores runs f with this thread on some cores, where what f starts is born.
func onCores(some, all unix.CPUSet, f func() error) error {
	if some != all {
		_ = unix.SchedSetaffinity(0, &some) // If they have been taken away, the next review picks others.
		defer func() { _ = unix.SchedSetaffinity(0, &all) }()
	}
	return f()
}
