package lanternfeed

import (
	"context"
	"time"

	"github.com/lanternfeed/ebb/gate"
)

const (
	// slice is the longest that a call burns without offering its core to the gate.
	slice = 50 * time.Microsecond
	// gap is the longest time between two clock readings that counts as time on
	// the core. Readings are tens of nanoseconds apart unless something else ran.
	gap = 5 * time.Microsecond
	// These are several times what real computation takes. More was preemption.
	computePerCandidate = 40 * time.Nanosecond
	computePerKB        = 250 * time.Nanosecond
	// lookAhead bounds how far a timed call looks for time that a neighbor leaves it.
	lookAhead = 100 * time.Millisecond
	// maxOverrun tells a timer that fired late from a process that was frozen.
	maxOverrun = 2 * time.Millisecond
)

// task spends one call's cost. It counts time on the core and not iterations,
// whose speed drifts between runs by more than the latency promise allows.
type task struct {
	faults *Faults
	core   int
	yields bool                                   // the host has a gate
	poll   func()                                 // may be nil
	paused func() (stopped, asleep time.Duration) // may be nil
	left   time.Duration                          // at speed 1
	cpu    time.Duration
	// overrun is how long a virtual core was held past its call's end. A call that was
	// waiting for that core is credited with it, so that late timers cost no capacity.
	overrun time.Duration
}

func (t *task) spend(cpu time.Duration) {
	t.cpu += cpu
	t.left -= time.Duration(float64(cpu) * t.faults.now.Load().speed)
}

// needs returns the time on the core that is left at the present speed.
func (t *task) needs() time.Duration {
	return time.Duration(float64(t.left) / t.faults.now.Load().speed)
}

// computed counts real computation toward the cost.
func (t *task) computed(took time.Duration, candidates, bytes int) {
	t.spend(min(took, gap+time.Duration(candidates)*computePerCandidate+time.Duration(bytes>>10)*computePerKB))
}

// pauses returns the machine's pauses so far.
func (t *task) pauses() (stopped, asleep time.Duration) {
	if t.paused == nil {
		return 0, 0
	}
	return t.paused()
}

func (t *task) yield(ctx context.Context) error {
	if t.yields {
		if err := gate.Yield(ctx); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// burn keeps a real core busy until the cost is spent.
func (t *task) burn(ctx context.Context) error {
	for needs := t.needs(); needs > time.Microsecond; needs = t.needs() {
		if err := t.yield(ctx); err != nil {
			return err
		}
		if t.poll != nil {
			t.poll()
		}
		start := time.Now()
		_, before := t.pauses()
		on := spin(min(needs, slice), func() time.Duration { return time.Since(start) })
		_, asleep := t.pauses()
		t.spend(max(on, min(on+asleep-before, needs)))
	}
	return nil
}

// spin reads the clock until it has been on the core for d, and returns that time.
func spin(d time.Duration, clock func() time.Duration) (on time.Duration) {
	for last := clock(); on < d; {
		now := clock()
		if step := now - last; step < gap {
			on += step
		}
		last = now
	}
	return on
}

// hold keeps a virtual core until the cost is spent, giving way when the gate asks.
func (t *task) hold(ctx context.Context) error {
	t.spend(t.overrun)
	for needs := t.needs(); needs > time.Microsecond; needs = t.needs() {
		if err := t.yield(ctx); err != nil {
			return err
		}
		start := time.Now()
		before, _ := t.pauses()
		lasts, _ := t.beside(start, needs+lookAhead, needs)
		sleep(ctx, lasts, gate.Preempted(ctx))
		stopped, _ := t.pauses()
		_, held := t.beside(start, time.Since(start)-(stopped-before), needs+maxOverrun)
		t.spend(held)
	}
	t.overrun = max(0, -t.needs())
	t.cpu -= t.overrun
	return nil
}

// beside follows a virtual core from a time, until mostPassed has passed or its neighbor has left it mostHeld.
func (t *task) beside(from time.Time, mostPassed, mostHeld time.Duration) (passed, held time.Duration) {
	neighbor := t.faults.now.Load().neighbor
	for passed < mostPassed && held < mostHeld {
		taken, lasts := neighbor(t.core, from.Add(passed))
		if lasts = min(lasts, mostPassed-passed); !taken {
			lasts = min(lasts, mostHeld-held)
			held += lasts
		}
		passed += lasts
	}
	return passed, held
}

// sleep returns after d, or sooner if ctx ends or interrupt is ready.
func sleep(ctx context.Context, d time.Duration, interrupt <-chan struct{}) {
	timer := time.NewTimer(d)
	defer timer.Stop()
	defer wakeRuntime(d)()
	select {
	case <-timer.C:
	case <-interrupt:
	case <-ctx.Done():
	}
}
