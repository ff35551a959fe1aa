package place

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/dispatch/window"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// maxShardBytes is the room for the names of an order's shards.
const maxShardBytes = 24 << 10

// Check says why no dispatcher could take the order, if the caller has left something out or passed a limit.
func (o *Order) Check() error {
	bytes := 0
	for _, name := range o.Shards {
		bytes += len(name)
	}
	switch {
	case len(o.Shards) == 0 && o.Plan.Has(choose.AllShards):
		return errors.New("ebb: the plan has a stage with fan_out: all, and Request.Shards is empty")
	case len(o.Shards) > lanewire.MaxShards || bytes > maxShardBytes:
		return fmt.Errorf("ebb: Request.Shards has %d names of %d bytes in all, and the limits are %d and %d", len(o.Shards), bytes, lanewire.MaxShards, maxShardBytes)
	}
	return nil
}

// permit is an attempt's leave to work out of the gates' sight.
type permit struct {
	asked   bool
	started mono.Time // zero until it has
	reads   []reads   // by stage
}

// reads is a plan's reading of one store.
type reads struct {
	slowest time.Duration
	failed  bool
	done    mono.Time // zero until the plan has gone on to a later stage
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
	return m
}

// MayRead reports whether the plan may read a stage's store again. If not, it ends as StoreBusy.
func (a *Attempt) MayRead(stage int) bool {
	return window.MayGoOn(a.permit.reads[stage].slowest, a.Plan.Stages[stage].SlowRead)
}

// Read notes the end of one read of a stage's store. Only one that is worse than all before it is news.
func (a *Attempt) Read(stage int, took time.Duration, failed bool) *pb.FromClient {
	r := &a.permit.reads[stage]
	if took <= r.slowest && (r.failed || !failed) {
		return nil
	}
	r.slowest, r.failed = max(r.slowest, took), r.failed || failed
	return &pb.FromClient{Id: a.ID, Reads: []*pb.StoreReads{{Stage: uint32(stage), SlowestNs: int64(r.slowest), Failed: r.failed}}}
}

// Enter notes that work on a stage begins. That frees the plan's places at the stores that it has read in earlier stages.
func (a *Attempt) Enter(now mono.Time, stage int) *pb.FromClient {
	var news []*pb.StoreReads
	for i := range min(stage, len(a.permit.reads)) {
		if r := &a.permit.reads[i]; r.slowest > 0 && r.done == 0 {
			r.done, news = now, append(news, &pb.StoreReads{Stage: uint32(i), Done: true})
		}
	}
	if news == nil {
		return nil
	}
	return &pb.FromClient{Id: a.ID, Reads: news}
}

// Held is how long the plan has had its place at a stage's store, which is that stage's cost.
func (a *Attempt) Held(now mono.Time, stage int) time.Duration {
	if a.permit.started == 0 {
		return 0
	}
	return cmp.Or(a.permit.reads[stage].done, now).Sub(a.permit.started)
}

// Returned notes that the plan's code has returned, or will never run.
func (a *Attempt) Returned() *pb.FromClient {
	if refused := a.permit.started == 0 && a.Verdict != pb.Verdict_VERDICT_UNSPECIFIED; refused || !a.permit.asked {
		return nil
	}
	return &pb.FromClient{Id: a.ID, Returned: true}
}
