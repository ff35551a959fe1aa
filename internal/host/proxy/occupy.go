package proxy

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/host/ration"
)

// errHung is a call that has outlasted the timeout. It may still be running.
var errHung = errors.New("a call had no answer")

// errHeld is an errHung whose call keeps its slot.
var errHeld = fmt.Errorf("%w", errHung)

// errNoSlot is a call that was never made.
var errNoSlot = errors.New("the call was given up while it waited for a slot")

// slotLag is how long after its answer a call still has its slot. Many servers answer first, and then count the call as over.
const slotLag = 2 * time.Millisecond

// roomPoll is how often a call that waits for headroom asks again.
const roomPoll = time.Millisecond

// unserved is an answer that is an error, and may be a full server's.
type unserved struct {
	error
	outcome ration.Outcome
}

func (r unserved) Unwrap() error { return r.error }

func outcomeOf(err error) ration.Outcome {
	if err == nil {
		return ration.Served
	}
	refused, _ := errors.AsType[unserved](err)
	return refused.outcome
}

// postTo is the route of a gRPC method, or of a warm-up.
func postTo(target string) ration.Route {
	return ration.RouteOf([]byte(http.MethodPost), []byte(target))
}

// guard runs a call of extra work, and tells the watcher if it fails.
func (p *Proxy) guard(ctx context.Context, route ration.Route, call func(ctx context.Context) error) error {
	err := p.occupy(ctx, route, false, call)
	if errors.Is(err, errHung) {
		p.watcher.condemn(err)
	} else if err != nil && !errors.Is(err, errNoSlot) {
		p.watcher.suspect()
	}
	return err
}

// occupy counts a call that baseline could do without, and gives it a context that outlives the caller's.
func (p *Proxy) occupy(ctx context.Context, route ration.Route, warmup bool, call func(ctx context.Context) error) error {
	take := p.headroom.Extra
	if warmup {
		take = p.headroom.Warmup
	}
	ticket, ok := take(time.Now(), route)
	for ; !ok; ticket, ok = take(time.Now(), route) {
		if !wait.Sleep(ctx, roomPoll) {
			return errNoSlot
		}
	}
	p.watcher.doubt.Store(true)
	p.extra.Add(1)
	defer p.extra.Add(-1)
	ctx, hangUp := context.WithCancel(context.WithoutCancel(ctx))
	done := make(chan error, 1)
	go func() {
		defer hangUp()
		defer context.AfterFunc(p.open, hangUp)()
		err := call(ctx)
		if p.headroom != nil {
			time.AfterFunc(slotLag, func() { ticket.End(time.Now(), outcomeOf(err)) })
		}
		done <- err
	}()
	began, note := time.Now(), mark{p: p}
	retriable := func() bool { return warmup && p.isUnused() }
	for _, limit := range []time.Duration{p.overdue(), p.cfg.Timeout} {
		select {
		case err := <-done:
			note.remove()
			p.slowest.note(time.Since(began))
			return err
		case <-time.After(time.Until(began.Add(limit))):
		}
		// A replica exits with its calls still running, so an overdue one is no sign of a hang there.
		if p.isShared() && !retriable() {
			note.leave()
		}
	}
	if retriable() {
		hangUp()
		note.remove()
		return fmt.Errorf("%w in %v", errHung, p.cfg.Timeout)
	}
	note.leave()
	p.writeOff(ctx, done, &note)
	return fmt.Errorf("%w in %v", errHeld, p.cfg.Timeout)
}

// overdue is when a call is marked, in case this proxy is killed before it knows whether the call hangs. To mark
// every call would cost a healthy backend its slots at each kill, since nothing may show that they have ended.
func (p *Proxy) overdue() time.Duration {
	return min(max(2*p.slowest.get(), p.cfg.Timeout/100), p.cfg.Timeout)
}

// slowest is how long the slowest of some recent calls took. One that was slow counts half after 177 others.
type slowest struct{ ns atomic.Int64 }

func (s *slowest) note(took time.Duration) {
	was := s.ns.Load()
	s.ns.Store(max(int64(took), was-was/256))
}

func (s *slowest) get() time.Duration { return time.Duration(s.ns.Load()) }

// isShared reports whether the backend is meant to serve baseline too.
func (p *Proxy) isShared() bool { return p.baseline != nil || p.cfg.Gate.KeepFree > 0 }

// isUnused reports whether the backend has yet to be given any work but warm-ups. One that drops calls while its model
// loads would otherwise leave the proxy no slot to become ready with.
func (p *Proxy) isUnused() bool {
	if p.baseline == nil {
		return !p.isShared() && !p.watcher.wasWarm()
	}
	return !p.watcher.wasReady() && p.baseline.calls.Working() == 0 && p.gate.Stats().BaselineCalls == 0
}

// holdSlot takes a slot for a hung call. To the gate, the slot is not spare.
func (p *Proxy) holdSlot() (release func()) {
	slot := p.gate.Baseline()
	p.hung.Add(1)
	return func() {
		p.hung.Add(-1)
		slot.Discard()
	}
}

// writeOff keeps a hung call's slot taken until the backend is done with it. Hanging up would not
// free its worker, and the next call would take one of baseline's, or exceed the slots.
func (p *Proxy) writeOff(ctx context.Context, done <-chan error, note *mark) {
	job, _ := extra.From(ctx)
	ended := job.Stray() // A warm-up is no job, and counts itself.
	release := p.holdSlot()
	p.cfg.Gate.Logger.Warn("a hung call keeps its slot, and holds up a stop, until the backend answers it or closes its connection: restart the backend to end it",
		"backend", p.cfg.Backend, "hung", p.hung.Load())
	go func() {
		err := <-done
		note.remove()
		ended()
		release()
		p.cfg.Gate.Logger.Info("a hung call has ended", "error", err)
	}()
}
