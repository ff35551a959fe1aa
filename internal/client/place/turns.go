package place

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/dispatch/window"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// reads is a plan's reading of one store, which it does in turns that its dispatcher gives.
type reads struct {
	turn
	// held is the length of its past turns.
	held    time.Duration
	tooSlow bool
}

// turn lasts from when it is asked for until the plan has gone on to another stage, and has no read under way.
type turn struct {
	asked   bool
	given   mono.Time // zero until it is
	waiters []func()

	open    int // reads that wait or are under way
	leaving bool

	slowest        time.Duration
	failed, warned bool
}

func (t *turn) news(stage int) *pb.StoreReads {
	return &pb.StoreReads{Stage: uint32(stage), SlowestNs: int64(t.slowest), Failed: t.failed}
}

func (a *Attempt) tell(news ...*pb.StoreReads) *pb.FromClient {
	if len(news) == 0 {
		return nil
	}
	return &pb.FromClient{Id: a.ID, Reads: news}
}

// TurnTrip is how long it takes to ask for a turn.
func (a *Attempt) TurnTrip() time.Duration { return a.Line.trip }

// MayRead reports whether the plan may read a stage's store again. If not, it ends as StoreBusy.
func (a *Attempt) MayRead(stage int) bool { return !a.permit.reads[stage].tooSlow }

// awaitTurn calls given once the plan has a turn at a stage's store: at once, or from within Hear, or never.
func (a *Attempt) awaitTurn(stage int, given func()) *pb.FromClient {
	r := &a.permit.reads[stage]
	if r.given != 0 {
		given()
		return nil
	}
	if r.waiters = append(r.waiters, given); r.asked {
		return nil
	}
	r.asked = true
	return a.tell(&pb.StoreReads{Stage: uint32(stage), WantsTurn: true})
}

func (a *Attempt) awaitsTurn() bool {
	return slices.ContainsFunc(a.permit.reads, func(r reads) bool { return len(r.waiters) > 0 })
}

// hearTurn ignores a turn that the plan has stopped waiting for. The dispatcher is about to hear so.
func (a *Attempt) hearTurn(now mono.Time, stage int) {
	if stage >= len(a.permit.reads) || !a.permit.reads[stage].asked {
		return
	}
	r := &a.permit.reads[stage]
	waiters := r.waiters
	r.given, r.waiters = now, nil
	for _, given := range waiters {
		given()
	}
}

// BeginRead is awaitTurn for one read, which keeps the turn until EndRead.
func (a *Attempt) BeginRead(stage int, given func()) *pb.FromClient {
	a.permit.reads[stage].open++
	return a.awaitTurn(stage, given)
}

// EndRead notes how a read went. The dispatcher hears at once of a turn's first slow read, and of the rest at its end.
func (a *Attempt) EndRead(now mono.Time, stage int, took time.Duration, failed bool) *pb.FromClient {
	r, slowRead := &a.permit.reads[stage], a.Plan.Stages[stage].SlowRead
	r.slowest, r.failed, r.tooSlow = max(r.slowest, took), r.failed || failed, r.tooSlow || !window.MayGoOn(took, max(slowRead, a.Plan.Stages[stage].SlowLoneRead))
	switch r.open--; {
	case r.leaving && r.open == 0:
		return a.tell(a.endTurn(now, stage))
	case !r.warned && (failed || took > slowRead):
		r.warned = true
		return a.tell(r.news(stage))
	}
	return nil
}

// Enter notes that work on a stage begins. That ends the plan's turns at the other stores that it has read.
func (a *Attempt) Enter(now mono.Time, stage int) *pb.FromClient {
	var news []*pb.StoreReads
	for i := range a.permit.reads {
		switch r := &a.permit.reads[i]; {
		case i == stage:
		case r.open > 0:
			r.leaving = r.given != 0
		case r.slowest > 0:
			news = append(news, a.endTurn(now, i))
		}
	}
	return a.tell(news...)
}

func (a *Attempt) endTurn(now mono.Time, stage int) *pb.StoreReads {
	r := &a.permit.reads[stage]
	news := r.news(stage)
	news.Done, r.held, r.turn = true, a.Held(now, stage), turn{}
	return news
}

// HasRead reports whether any read of a stage's store has ended.
func (a *Attempt) HasRead(stage int) bool {
	return a.permit.asked && a.permit.reads[stage].held+a.permit.reads[stage].slowest > 0
}

// Held is how long the plan's turns at a stage's store have lasted, as the dispatcher counts them. It is that stage's cost.
func (a *Attempt) Held(now mono.Time, stage int) time.Duration {
	if !a.permit.asked {
		return 0
	}
	r := &a.permit.reads[stage]
	if r.given == 0 {
		return r.held
	}
	return r.held + now.Sub(r.given) + a.Line.trip
}
