package place

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Check says why no dispatcher could take the order, if the caller has left something out or passed a limit.
func (o *Order) Check() error {
	longest := 0
	for _, name := range o.Shards {
		longest = max(longest, len(name))
	}
	switch {
	case len(o.Shards) == 0 && o.Plan.Has(choose.AllShards):
		return errors.New("ebb: the plan has a stage with fan_out: all, and Request.Shards is empty")
	case len(o.Shards) > lanewire.MaxShards || longest > directory.MaxName:
		return fmt.Errorf("ebb: Request.Shards has %d names of up to %d bytes, and the limits are %d and %d", len(o.Shards), longest, lanewire.MaxShards, directory.MaxName)
	}
	return nil
}

// permit is an attempt's leave to work out of the gates' sight.
type permit struct {
	asked   bool
	started mono.Time // zero until it has
	reads   []reads   // by stage
}

// Awaits reports whether the plan must Ask before it starts. That is so if it could draw on
// a cap or use a resource without a gate's seeing it.
func (a *Attempt) Awaits() bool {
	draws := slices.ContainsFunc(a.Plan.Stages, func(st choose.Stage) bool { return len(st.Draws) > 0 })
	return !a.Begun && !a.AskOnly && (a.Plan.Has(choose.Store, choose.Local) || draws && (a.Line == nil || a.Line.startsPlans))
}

// Ask sends the order. The plan may start at a frame with Start, and Returned is due in any case.
func (a *Attempt) Ask(now mono.Time) *pb.FromClient {
	m := a.Open(now)
	m.Order.Awaits, a.permit = true, permit{asked: true, reads: make([]reads, len(a.Plan.Stages))}
	if a.Plan.Stages[0].Kind == choose.Store { // That saves it a round trip.
		m.Reads = a.awaitTurn(0, func() {}).Reads
	}
	return m
}

// Returned notes that the plan's code has returned, or will never run.
func (a *Attempt) Returned() *pb.FromClient {
	if refused := a.permit.started == 0 && a.Verdict != pb.Verdict_VERDICT_UNSPECIFIED; refused || !a.permit.asked {
		return nil
	}
	m := &pb.FromClient{Id: a.ID, Returned: true}
	for i := range a.permit.reads {
		if r := &a.permit.reads[i]; r.slowest > 0 {
			m.Reads = append(m.Reads, r.news(i))
		}
	}
	return m
}
