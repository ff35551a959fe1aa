package client

import (
	"context"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// unreadCost is what a plan that finished with no read has cost its store, whatever turn it held. Zero would teach the controller nothing.
const unreadCost = time.Microsecond

// whenAdmitted runs a plan's code. If that needs the dispatcher's leave and does not get it, none of the code runs.
func (a *attempt) whenAdmitted(whole *scope, plan func(context.Context) error) {
	if a.admitted != nil {
		defer a.step(a.returnLocked)
		if a.awaitLeave(a.admitted); a.ctx.Err() != nil {
			return
		}
	}
	_ = whole.run(a.ctx, plan) // The attempt has the error.
}

// startLocked takes the dispatcher's leave. That ends with the dispatcher's lease, which may be before the cutoff and the client's own.
func (a *attempt) startLocked(now mono.Time, cutShort time.Duration) {
	if cutShort > 0 {
		a.cutShort = cutShort
		if left := a.place.Cutoff.Sub(now) - cutShort; left > 0 {
			timer := time.AfterFunc(left, func() { a.step(a.missLocked) })
			context.AfterFunc(a.ctx, func() { timer.Stop() })
			a.shortenHoldLocked()
		} else {
			a.missLocked(now)
		}
	}
	a.admitted.Raise()
}

// awaitLeave returns when leave is given, or the attempt ends.
func (a *attempt) awaitLeave(given <-chan struct{}) {
	select {
	case <-given:
	case <-a.ctx.Done():
	}
}

// returnLocked gives back what the plan was admitted with, and meters its stages that have no gate.
func (a *attempt) returnLocked(now mono.Time) {
	o := a.place
	for i, st := range o.Plan.Stages {
		took := a.spent[i]
		if st.Kind == choose.Store {
			if took = o.Held(now, i); a.ending == choose.Enhanced && !o.HasRead(i) {
				took = unreadCost
			}
		}
		if took > 0 {
			a.client.meter.Work(st.Pool, o.Plan.Name, st.Name, o.Size, took, a.ending == choose.Enhanced)
		}
	}
	a.sendLocked(o.Returned())
}

// sendLocked sends a frame, unless it is nil.
func (a *attempt) sendLocked(m *pb.FromClient) {
	if m != nil {
		a.client.route.Send(a.place.Line, m)
	}
}
