package proxy

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/extra"
)

// hanging is a backend whose warm-up calls end only when it answers them. It tells of their contexts.
type hanging struct {
	backend
	calls  chan context.Context
	answer chan struct{}
}

func (h hanging) warm(ctx context.Context, _ Warmup) error {
	h.calls <- ctx
	<-h.answer
	return nil
}

func hangingProxy(t *testing.T, keepFree int, adjust ...func(*Config)) (*Proxy, hanging) {
	cfg := Config{
		Gate:    gate.Config{Pool: "model", Slots: 4, KeepFree: keepFree, Logger: slog.New(slog.DiscardHandler)},
		Backend: "http://127.0.0.1:1", Warmup: Warmup{Count: 1}, Timeout: time.Millisecond,
	}
	for _, f := range adjust {
		f(&cfg)
	}
	p, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = p.Close() })
	h := hanging{p.backend, make(chan context.Context, 1), make(chan struct{})}
	p.backend = h
	return p, h
}

func TestAHungCallKeepsItsSlotWhileBaselineSharesTheBackend(t *testing.T) {
	p, h := hangingProxy(t, 2)
	for i, call := range []func() error{
		func() error {
			return p.guard(t.Context(), 0, func(ctx context.Context) error { return h.warm(ctx, Warmup{}) })
		},
		func() error { return p.warmUp(t.Context()) },
	} {
		if err := call(); !errors.Is(err, errHung) || (<-h.calls).Err() != nil || p.room() != 1-i {
			t.Fatalf("hung call %d: %v, with room for %d", i, err, p.room())
		}
	}
	busy := p.gate.Stats().BaselineBusy
	eventually(t, "the gate to count the slots as taken", func() bool { return p.gate.Stats().BaselineBusy > busy })
	close(h.answer)
	eventually(t, "the slots", func() bool { return p.room() == 2 })
}

func TestAFirstWarmUpIsHungUpOnWhereThereIsNoBaseline(t *testing.T) {
	p, h := hangingProxy(t, 0)
	defer close(h.answer)
	if err := p.warmUp(t.Context()); !errors.Is(err, errHung) || (<-h.calls).Err() == nil || p.room() != 4 {
		t.Errorf("%v, with room for %d", err, p.room())
	}
}

func TestAHungCallCountsAgainstAStopUntilItEnds(t *testing.T) {
	p, h := hangingProxy(t, 2)
	var strays extra.Strays
	job := extra.With(t.Context(), extra.Mark{Strays: &strays})
	if err := p.guard(job, 0, func(ctx context.Context) error { return h.warm(ctx, Warmup{}) }); !errors.Is(err, errHung) || len(strays.Plans()) != 1 {
		t.Errorf("%v, with %d counted", err, len(strays.Plans()))
	}
	close(h.answer)
	eventually(t, "the count to fall", func() bool { return len(strays.Plans()) == 0 })
}

func TestAFirstWarmUpThatHangsCanBeTriedAgain(t *testing.T) {
	p, h := hangingProxy(t, 3, func(cfg *Config) { cfg.Baseline = "127.0.0.1:0" })
	defer close(h.answer)
	if err := p.warmUp(t.Context()); !errors.Is(err, errHung) || p.room() != 1 {
		t.Errorf("%v, with room for %d", err, p.room())
	}
}

func TestAFirstWarmUpThatHangsKeepsItsSlotOnceBaselineHasCome(t *testing.T) {
	p, h := hangingProxy(t, 3, func(cfg *Config) { cfg.Baseline = "127.0.0.1:0" })
	defer close(h.answer)
	p.gate.Baseline().End()
	if err := p.warmUp(t.Context()); !errors.Is(err, errHung) || p.room() != 0 {
		t.Errorf("%v, with room for %d", err, p.room())
	}
}

func TestBaselineIsNotKeptAwayByAWarmUpThatCannotRun(t *testing.T) {
	for name, block := range map[string]func(*Proxy){
		"hung calls have its slots": func(p *Proxy) { p.gate.Baseline().End(); _ = p.warmUp(t.Context()) },
		"the switch is off":         func(p *Proxy) { p.gate.SetOff(true) },
		"baseline needs every slot": func(p *Proxy) {
			for range 4 {
				p.headroom.Baseline(time.Now())
			}
		},
	} {
		p, h := hangingProxy(t, 3, func(cfg *Config) { cfg.Baseline = "127.0.0.1:0" })
		p.watcher.probe = finds(nil)
		block(p)
		ctx, cancel := context.WithCancel(t.Context())
		p.watcher.examine(ctx)
		if eventually(t, "readiness when "+name, p.Ready); p.watcher.offering() {
			t.Errorf("%s, and extra work is offered", name)
		}
		cancel()
		close(h.answer)
	}
}

func TestBaselineThatBypassesTheProxyIsNotKeptAwayByAHungWarmUp(t *testing.T) {
	p, h := hangingProxy(t, 3)
	defer close(h.answer)
	p.watcher.probe = finds(nil)
	if err := p.warmUp(t.Context()); !errors.Is(err, errHung) {
		t.Fatal(err)
	}
	p.watcher.examine(t.Context())
	if eventually(t, "readiness", p.Ready); p.watcher.offering() || p.room() != 0 {
		t.Errorf("extra work is offered: %v, with room for %d", p.watcher.offering(), p.room())
	}
}

func TestAReplicasWarmUpsMayBeDroppedAtEachStartOfItsBackend(t *testing.T) {
	p, h := hangingProxy(t, 0)
	defer close(h.answer)
	p.watcher.probe = finds(nil)
	p.watcher.warm = func(context.Context) error { return nil }
	p.watcher.examine(t.Context())
	eventually(t, "readiness", p.Ready)
	if err := p.warmUp(t.Context()); !errors.Is(err, errHeld) || (<-h.calls).Err() != nil {
		t.Errorf("in a warm backend: %v", err)
	}
	p.watcher.probe = finds(errDown)
	p.watcher.examine(t.Context())
	if err := p.warmUp(t.Context()); errors.Is(err, errHeld) || (<-h.calls).Err() == nil {
		t.Errorf("after a restart: %v", err)
	}
}
