package node

import (
	"maps"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/lab/load"
	"github.com/lanternfeed/ebb/lab/rig/proc"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/trace"
)

// neighbor knows which milliseconds are taken from the cores of the node's host.
type neighbor struct {
	*node
	trace  *trace.Trace
	events atomic.Pointer[scenario.Timeline]
}

func (n *node) newNeighbor() *neighbor { return &neighbor{node: n, trace: trace.New(n.fleet, nil)} }

func (n *neighbor) apply(was, now *Condition) {
	if n.events.Load() == nil || !maps.Equal(was.Triggered, now.Triggered) {
		n.events.Store(new(n.fleet.Timeline(now.Triggered).Only(scenario.Neighbor).OnHost(n.Host)))
	}
}

// takes says whether a core is taken at a time of the run, and when that millisecond ends.
func (n *neighbor) takes(core int, at time.Duration) (taken bool, until time.Duration) {
	at = at.Truncate(time.Millisecond)
	return n.trace.Taken(n.Host, core, at, n.events.Load().Stolen(n.Host, at)), at + time.Millisecond
}

// takesVirtual is a lanternfeed.Neighbor.
func (n *neighbor) takesVirtual(core int, when time.Time) (taken bool, lasts time.Duration) {
	at := n.now() + time.Until(when)
	taken, until := n.takes(core, at)
	return taken, until - at
}

// runNeighbor burns the taken milliseconds on each real core of a host, whose own processes give way to it.
func (n *node) runNeighbor() error {
	cores, err := proc.Cores()
	if err != nil {
		return err
	}
	runtime.GOMAXPROCS(len(cores) + 1) // The one more reads conditions.
	self := n.newNeighbor()
	n.follow(self.apply)
	n.report(Report{Ready: true})
	var threads errgroup.Group
	for number, core := range cores {
		threads.Go(func() error {
			runtime.LockOSThread()
			if err := proc.PushInOn(core); err != nil {
				return err
			}
			for {
				self.spendMillisecond(number)
			}
		})
	}
	return threads.Wait()
}

func (n *neighbor) spendMillisecond(core int) {
	start := n.condition.Load().Start
	if start == 0 || mono.Now() < start {
		time.Sleep(time.Millisecond)
		return
	}
	taken, until := n.takes(core, mono.Now().Sub(start))
	load.Wait(start.Add(until), taken)
}
