package gate

import (
	"context"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/host/admission"
	"github.com/lanternfeed/ebb/internal/host/busy"
)

// Call is a baseline call in progress.
type Call struct {
	g     *Gate
	began mono.Time
	quiet bool
	slot  *admission.Call
}

// Baseline tells the gate that a baseline call has arrived, so that extra work
// gives up a core. It never waits. End must be called once when the call is done.
func (g *Gate) Baseline() Call {
	now := mono.Quick()
	g.claim(now)
	return Call{g: g, began: now, quiet: g.quiet.Load()}
}

// Admit is Baseline, for a server that may refuse calls when its Slots are full. If extra work has taken the slot that
// this call would have had, it first waits for the next free one, or for ctx to end. Without Slots it never waits.
func (g *Gate) Admit(ctx context.Context) Call {
	c := g.Baseline()
	if g.slots != nil {
		c.slot = g.slots.Baseline()
		c.slot.Wait(ctx)
	}
	return c
}

// End tells the gate that the call is done.
func (c Call) End() {
	c.slot.End()
	now := mono.Quick()
	c.g.meter.Baseline(now.Sub(c.began), c.quiet)
	if c.g.load.Took(c.began, now) {
		c.g.nudge()
	}
	c.g.release(now, 1)
}

// Discard is End for a call whose length says nothing of the server's speed, such as a stream that
// has gone idle. It is left out of baseline's latency.
func (c Call) Discard() {
	c.slot.End()
	c.g.release(mono.Quick(), 0)
}

// Waiting runs wait, from inside a baseline call, without counting the call
// against the cores. Wrap a call's waits for other servers in it: otherwise the
// gate takes the call to be computing all the while, and harvests less. A call
// may be in only one Waiting at a time, so wrap a fan-out as a whole. In extra
// work the job keeps its core, and the wait is not taken for a failure to yield.
// So the same code can serve both.
func (g *Gate) Waiting(ctx context.Context, wait func()) {
	if j := jobOf(ctx); j != nil {
		j.wait(wait)
		return
	}
	if IsExtra(ctx) {
		wait()
		return
	}
	if stream := busy.From(ctx); stream != nil { // It may be idle, and so not counted.
		stream.Pause(wait)
		return
	}
	g.release(mono.Quick(), 0)
	defer func() { g.claim(mono.Quick()) }()
	g.slots.Away(wait)
}

func (g *Gate) claim(now mono.Time) {
	if !g.census.begin(now) {
		return
	}
	// If this call takes the last P, nothing else will run before one ends. Otherwise the
	// dispatcher or a job can, and baseline is spared the work.
	if procs := int(g.procs.Load()); (procs == 1 || g.load.InFlight() == procs) && g.mu.TryLock() {
		defer g.out.Flush()
		defer g.mu.Unlock()
		g.stepLocked(g.sched.Advance)
		return
	}
	g.nudge()
}

// release leaves the scheduling to the dispatcher, so that baseline's reply leaves first.
func (g *Gate) release(now mono.Time, calls int64) {
	if g.census.end(now, calls) {
		g.nudge()
	}
}
