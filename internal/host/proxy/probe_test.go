package proxy

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/host/busy"
	"github.com/lanternfeed/ebb/internal/host/ration"
)

// checked is a backend of four slots on virtual time, with a watcher.
type checked struct {
	backend
	*watcher
	t     *testing.T
	proxy *Proxy
	// A check takes so long, as a time.Duration, and is refused if refuses is set.
	takes   atomic.Int64
	refuses atomic.Bool
	probes  atomic.Int64
}

type uncounted struct{}

func (uncounted) End()     {}
func (uncounted) Discard() {}

func (c *checked) probe(ctx context.Context) error {
	if c.probes.Add(1); !wait.Sleep(ctx, time.Duration(c.takes.Load())) {
		return ctx.Err()
	}
	if c.refuses.Load() {
		return unserved{errors.New("status 503"), ration.Refused}
	}
	return nil
}

func (*checked) warm(context.Context, Warmup) error { return nil }

func check(t *testing.T, takes time.Duration, queues bool, plot func(*checked)) {
	synctest.Test(t, func(t *testing.T) {
		c := &checked{t: t}
		c.takes.Store(int64(takes))
		c.proxy = &Proxy{
			cfg: Config{Gate: gate.Config{Slots: 4}, Timeout: 30 * time.Second}, backend: c, headroom: ration.NewHeadroom(4, queues),
			baseline: &baseline{calls: busy.NewCounter(func() busy.Slot { return uncounted{} }, 30*time.Second)},
		}
		c.watcher = newWatcher(new(story), (&prober{Proxy: c.proxy}).probe, func(context.Context) error { return nil }, slog.New(slog.DiscardHandler))
		c.proxy.watcher = c.watcher
		go c.run(t.Context())
		t.Cleanup(func() { time.Sleep(checkWait) }) // A caller may be waiting for its probe.
		plot(c)
	})
}

// call has callers make baseline calls of one length, back to back, until stop. They are answered unless the backend is frozen.
func (c *checked) call(callers int, takes time.Duration, frozen *atomic.Bool) (stop func()) {
	ctx, stop := context.WithCancel(c.t.Context())
	for range callers {
		go func() {
			for b, going := c.proxy.baseline, true; going; {
				call, ticket := b.calls.Begin(), c.proxy.headroom.Baseline(time.Now())
				call.Asked()
				going = wait.Sleep(ctx, takes)
				b.slowest.note(takes)
				if frozen != nil && frozen.Load() {
					ticket.End(time.Now(), ration.Unknown)
					call.Drop()
				} else {
					ticket.End(time.Now(), ration.Served)
					call.End()
				}
			}
		}()
	}
	return stop
}

// every does something at that pace until the test ends.
func (c *checked) every(period time.Duration, do func()) {
	go func() {
		for do(); wait.Sleep(c.t.Context(), period); {
			do()
		}
	}()
}

// balance has a load balancer ask for readiness each second.
func (c *checked) balance() { c.every(time.Second, c.ask) }

// workBeside has extra work go on, which keeps up the proxy's own probes.
func (c *checked) workBeside() { c.every(probeGap, func() { c.doubt.Store(true) }) }

// watch returns how many probes there were over a span, and for how much of it the backend was unfit for baseline.
func (c *checked) watch(span time.Duration) (probes int64, unready time.Duration) {
	const step = 100 * time.Millisecond
	before := c.probes.Load()
	for range span / step {
		if time.Sleep(step); !c.serving() {
			unready += step
		}
	}
	return c.probes.Load() - before, unready
}

func TestADearHealthCheckTakesLittleOfABackendsTime(t *testing.T) {
	for takes, most := range map[time.Duration]int64{time.Millisecond: 2400, 100 * time.Millisecond: 60, time.Second: 10, 20 * time.Second: 8} {
		check(t, takes, true, func(c *checked) {
			c.workBeside()
			time.Sleep(2 * time.Minute)
			if probes, unready := c.watch(10 * time.Minute); probes > most || probes < most*3/4 || unready > 0 || !c.offering() {
				t.Errorf("a check of %v was made %d times in 10 minutes, with %v unready", takes, probes, unready)
			}
		})
	}
}

func TestFailingCallsDoNotMakeADearHealthCheckRunAllTheTime(t *testing.T) {
	check(t, time.Second, true, func(c *checked) {
		for range 6000 {
			c.suspect()
			time.Sleep(10 * time.Millisecond)
		}
		if probes := c.probes.Load(); probes > 7 {
			t.Errorf("%d probes in a minute", probes)
		}
	})
}

func TestABusyBackendStaysFitForBaselineAndGetsNoExtraWork(t *testing.T) {
	for _, calls := range []time.Duration{time.Second, 10 * time.Second} {
		check(t, 0, true, func(c *checked) {
			time.Sleep(time.Second)
			stop := c.call(8, calls, nil)
			synctest.Wait()
			c.workBeside()
			c.takes.Store(int64(time.Hour)) // It waits in the queue.
			if probes, unready := c.watch(5 * time.Minute); unready > 0 || c.offering() || probes > 10 {
				t.Errorf("with calls of %v: %v unready, %d probes, and offered: %t", calls, unready, probes, c.offering())
			}
			stop()
			c.takes.Store(0)
			if time.Sleep(time.Minute + time.Second); !c.offering() {
				t.Error("it gets no extra work afterwards")
			}
		})
	}
}

func TestAFrozenBackendIsSoonUnfitForBaseline(t *testing.T) {
	for _, callers := range []int{0, 1, 4} {
		check(t, 0, false, func(c *checked) {
			var frozen atomic.Bool
			c.balance()
			c.call(callers, 50*time.Millisecond, &frozen)
			time.Sleep(5 * time.Second)
			frozen.Store(true)
			c.takes.Store(int64(time.Hour))
			if _, unready := c.watch(time.Minute); unready < time.Minute-5*time.Second {
				t.Errorf("with %d callers, it was unready for only %v", callers, unready)
			}
		})
	}
}

func TestABackendThatMayRefuseIsNotProbedWhileBaselineFillsIt(t *testing.T) {
	check(t, 0, false, func(c *checked) {
		time.Sleep(1100 * time.Millisecond)
		c.call(1, 20*time.Millisecond, nil)
		stop := c.call(3, 20*time.Millisecond, nil)
		c.refuses.Store(true)
		c.workBeside()
		if probes, unready := c.watch(time.Minute); probes > 0 || unready > 0 {
			t.Errorf("%d probes, and %v unready", probes, unready)
		}
		stop()
		if probes, _ := c.watch(30 * time.Second); probes > 0 {
			t.Errorf("%d probes in a lull, which may end at any moment", probes)
		}
		if c.proxy.Check() {
			t.Error("its failing check is not seen by a load balancer")
		}
	})
}

func TestAProbeThatExtraWorkMayHaveGotRefusedStopsOnlyThat(t *testing.T) {
	check(t, 0, false, func(c *checked) {
		time.Sleep(time.Second)
		c.call(3, 20*time.Second, nil)
		c.proxy.extra.Store(1)
		synctest.Wait()
		if c.refuses.Store(true); !c.proxy.Check() || c.offering() {
			t.Error("it is unready, or gets extra work")
		}
		if c.proxy.extra.Store(0); c.proxy.Check() {
			t.Error("a refusal with no extra work does not count")
		}
	})
}

func TestAFailingCheckIsSeenAtOnceHoweverBusyTheBackendIsOrWas(t *testing.T) {
	for _, queues := range []bool{false, true} {
		for _, callers := range []int{0, 4, 32} {
			check(t, 700*time.Millisecond, queues, func(c *checked) {
				c.call(callers, 50*time.Millisecond, nil)
				for range 6 {
					c.proxy.Check()
				}
				time.Sleep(time.Second)
				c.takes.Store(0)
				for _, sick := range []bool{true, false, true} {
					if c.refuses.Store(sick); c.proxy.Check() == sick {
						t.Errorf("with %d callers and a queue stated %t, readiness is %t", callers, queues, sick)
					}
				}
			})
		}
	}
}

func TestABackendWithBaselineAndNoExtraWorkIsProbedOnlyForCallers(t *testing.T) {
	for _, callers := range []int{0, 1, 4} {
		check(t, time.Second, false, func(c *checked) {
			time.Sleep(2 * time.Second)
			stop := c.call(callers, 50*time.Millisecond, nil)
			time.AfterFunc(time.Second, stop)
			if probes, unready := c.watch(10 * time.Minute); probes > 0 || unready > 0 {
				t.Errorf("after a burst of %d: %d probes, and %v unready", callers, probes, unready)
			}
			before := c.probes.Load()
			for range 10 {
				go c.ask()
			}
			if c.watch(time.Minute); c.probes.Load() != before+1 {
				t.Errorf("ten callers at once made %d probes", c.probes.Load()-before)
			}
		})
	}
}

func TestALoadBalancerDoesNotWaitInBaselinesQueue(t *testing.T) {
	check(t, 0, false, func(c *checked) {
		time.Sleep(time.Second)
		c.call(8, 3*time.Second, nil)
		synctest.Wait()
		c.takes.Store(int64(time.Hour))
		for range 600 {
			if began := time.Now(); !c.proxy.Check() || time.Since(began) >= time.Second {
				t.Fatalf("after %v, readiness is %t", time.Since(began), c.serving())
			}
		}
	})
}

func TestABackendThatFreezesBeforeItsFirstAnswerIsUnfitWithinTheTimeout(t *testing.T) {
	check(t, 0, false, func(c *checked) {
		var frozen atomic.Bool
		frozen.Store(true)
		time.Sleep(time.Second)
		c.takes.Store(int64(time.Hour))
		c.call(4, 20*time.Second, &frozen)
		synctest.Wait()
		c.balance()
		time.Sleep(c.proxy.cfg.Timeout)
		if _, unready := c.watch(2 * time.Minute); unready < 2*time.Minute {
			t.Errorf("it was unready for only %v", unready)
		}
	})
}

func TestABackendThatSaysItIsSickIsUnfitThoughItAnswers(t *testing.T) {
	check(t, 0, true, func(c *checked) {
		c.balance()
		c.call(8, 20*time.Millisecond, nil)
		time.Sleep(time.Second)
		c.refuses.Store(true)
		time.Sleep(time.Second)
		c.takes.Store(int64(time.Hour))
		if _, unready := c.watch(time.Minute); unready < time.Minute {
			t.Errorf("it was unready for only %v", unready)
		}
	})
}
