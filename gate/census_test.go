package gate

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/host/sched"
)

func TestARushKeepsItsCoreUntilItIsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls, each = 100, 10 * time.Microsecond
		var told atomic.Int32
		now := mono.Time(time.Second)
		s := sched.New(now, sched.Config{Cores: 4, KeepFree: 1}, nil, meter.NewGate())
		c := newCensus(s.Load(), func() { told.Add(1) })
		for i := range calls {
			if matters := c.begin(now); matters != (i <= rushAfter) || s.Load().InFlight() != 1 {
				t.Fatalf("call %d matters: %v, with %d in flight", i, matters, s.Load().InFlight())
			}
			now = now.Add(each)
			c.end(now, 1)
		}
		time.Sleep(settleAfter)
		synctest.Wait()
		s.Advance(now.Add(time.Second))
		if n, busy := s.Load().InFlight(), s.Totals().BaselineBusy; n != 0 || told.Load() != 1 || busy != calls*each || c.calls() != calls {
			t.Errorf("%d in flight, told %d times, busy for %v, %d calls", n, told.Load(), busy, c.calls())
		}
	})
}

func TestAPauseAfterARushIsNotCountedAsWork(t *testing.T) {
	now := mono.Time(time.Second)
	s := sched.New(now, sched.Config{Cores: 4, KeepFree: 1}, nil, meter.NewGate())
	c := newCensus(s.Load(), func() {})
	for range 2 * rushAfter {
		c.begin(now)
		c.end(now, 1)
	}
	now = now.Add(rushGap)
	c.begin(now)
	c.end(now, 1)
	s.Advance(now)
	if n, busy := s.Load().InFlight(), s.Totals().BaselineBusy; n != 0 || busy != 0 {
		t.Errorf("%d in flight, busy for %v", n, busy)
	}
}

func TestTheLoadIsNeverTooLow(t *testing.T) {
	const callers, rounds, burst = 8, 50, 100
	load := new(sched.Load)
	c := newCensus(load, func() {})
	for range rounds {
		var running sync.WaitGroup
		for range callers {
			running.Go(func() {
				for range burst {
					if c.begin(1); load.InFlight() < 1 {
						t.Error("a call in flight is not counted")
					}
					c.end(1, 1)
				}
				c.begin(1)
			})
		}
		c.settle()
		if running.Wait(); load.InFlight() < callers {
			t.Fatalf("%d of %d calls are counted", load.InFlight(), callers)
		}
		for range callers {
			c.end(1, 1)
		}
	}
	if c.settle(); load.InFlight() != 0 || c.calls() != callers*rounds*(burst+1) {
		t.Errorf("%d in flight after %d calls", load.InFlight(), c.calls())
	}
}
