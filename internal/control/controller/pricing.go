package controller

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/control/leader"
	"github.com/lanternfeed/ebb/internal/control/services"
)

const (
	// A turn that has gone on for overtime gives up its place, so that one which hangs holds up no other.
	overtime = 200 * time.Millisecond
	// Curves for advice rest for drawRest times as long as they took, up to longestDrawRest, so they get about a tenth of a core.
	drawRest, longestDrawRest = 9, 5 * time.Second

	pause = 2 * time.Millisecond
	// settlePauses bounds the wait of an answer that would be better for coming after the services' next turns.
	settlePauses = 150
)

// pricer runs the services' turns, on all cores but one. With all of them busy, Go would make each step of a renewal
// or a Raft message wait for the end of a time slice, and relays would queue behind one another.
type pricer struct {
	*leader.Leader
	working atomic.Int32
	cut     wait.Signal
	// before is called at the start of each turn, by tests that slow one down.
	before func(service string)
}

// price runs the policy until ctx ends. It does not wait for turns that are under way then.
func (c *Controller) price(ctx context.Context, t *term) {
	p := &pricer{Leader: t.Leader, cut: wait.NewSignal(), before: c.cfg.BeforeTurn}
	tick := time.NewTicker(leader.ThinkEvery)
	defer tick.Stop()
	for ctx.Err() == nil {
		t.Plan(mono.Now())
		c.decide(func(mono.Time, *term) {}) // It announces any cut.
		for p.working.Load() < places() {
			turn := t.NextTurn()
			if turn == nil {
				break
			}
			p.start(ctx, turn)
		}
		for _, turn := range t.OverdueTurns() {
			p.start(ctx, turn)
		}
		select {
		case <-tick.C:
		case <-p.cut:
		case <-ctx.Done():
		}
	}
}

func places() int32 { return int32(max(runtime.GOMAXPROCS(0)-1, 1)) }

func (p *pricer) start(ctx context.Context, turn *services.Turn) {
	p.working.Add(1)
	go p.work(ctx, turn)
}

// work takes turns until none is due, one goes into overtime, or overdue ones have taken its place.
func (p *pricer) work(ctx context.Context, turn *services.Turn) {
	for ; turn != nil; turn = p.NextTurn() {
		began, late := mono.Now(), time.AfterFunc(overtime, func() { p.working.Add(-1) })
		if p.before != nil {
			p.before(turn.Service())
		}
		if turn.Run(func() time.Duration { return mono.Now().Sub(began) }) {
			p.cut.Raise()
		}
		if !late.Stop() {
			return
		}
		if runtime.Gosched(); ctx.Err() != nil || p.working.Load() > places() {
			break
		}
	}
	p.working.Add(-1)
}

// advise draws demand curves until ctx ends.
func advise(ctx context.Context, t *term) {
	for took := time.Duration(0); wait.Sleep(ctx, min(max(services.DrawEvery+leader.ThinkEvery-took, drawRest*took), longestDrawRest)); {
		began := mono.Now()
		t.DrawCurves()
		took = mono.Now().Sub(began)
	}
}

// settle waits a moment for the terms to allow for all that the leader has been told.
func settle(l *leader.Leader) {
	for i := 0; i < settlePauses && !l.Settled(); i++ {
		time.Sleep(pause)
	}
}
