package twin

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/owncpu"
	"github.com/lanternfeed/ebb/internal/host/sched"
)

const (
	// The sidecar looks every busyLook while the copy computes, every readyLook for readyFor after a job, and otherwise every idleLook.
	busyLook, readyLook, idleLook, readyFor = 4 * time.Millisecond, 8 * time.Millisecond, 100 * time.Millisecond, time.Second
	// It looks every closeLook while it steers the copy, or that computes under a shared quota.
	closeLook = time.Millisecond
	// What a look has found is good for freshFor.
	freshFor = time.Millisecond
	// Timed looks take at most one part in lookParts of a core, however many threads there are.
	lookParts = 10
	// fullShare of its cores is what a baseline uses that leaves nothing.
	fullShare = 0.9
)

// glance is what the last look found.
type glance struct {
	at      mono.Time
	sidecar time.Duration
	// computing says that the copy has since the look before.
	computing bool
	// barred says that it had to stay frozen.
	barred bool
	// took is what a look costs.
	took time.Duration
	// unasked says that the copy had no reason to compute.
	unasked bool
	// spellFrom is baseline's core-time when the guard's spell began.
	spellFrom time.Duration
}

// watched is a Twin as its gate sees it.
type watched Twin

func (w *watched) Sight() sched.Sight {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now := mono.Now(); now.Sub(w.last.at) >= freshFor {
		(*Twin)(w).lookLocked(now)
	}
	return w.sight
}

func (w *watched) License(allowed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if allowed != w.licensed {
		w.licensed = allowed
		(*Twin)(w).lookLocked(mono.Now())
	}
}

func (t *Twin) heldLocked(now mono.Time) Reason {
	switch {
	case t.misplaced != nil:
		return Misplaced
	case t.guard.held() != "":
		return t.guard.held()
	case t.quota.limit > 0 && t.quota.allowance(now) == 0:
		return Quota
	case t.pace.Cores() > fullShare*float64(t.cores):
		return Full
	}
	return ""
}

// barredLocked reports whether the copy must stay frozen for more than a moment.
func (t *Twin) barredLocked(now mono.Time) bool {
	return !t.licensed || t.noticed || t.heldLocked(now) != "" || t.guard.resting
}

// waitsLocked reports whether it must for a moment, through which it keeps its calls.
func (t *Twin) waitsLocked() bool { return t.quota.spent() || t.guard.off }

// steersLocked reports whether the copy's threads are to be moved to free cores. That gains a tenth
// for a prompt sidecar, and nothing for one that waits its turn: see journal/a-twin-on-several-cores.md.
func (t *Twin) steersLocked() bool {
	return t.prompt && t.affinity.Count() > 1 && len(t.calls) > 0 && t.copy != nil && !t.copy.frozen
}

// lookLocked reads both copies, and acts on what it finds.
func (t *Twin) lookLocked(now mono.Time) {
	was, couldRun := t.last, len(t.baseline.runnable) < t.cores && !t.waitsLocked()
	t.last.at, t.last.sidecar = now, owncpu.Used()
	t.baseline.readClocks()
	t.baseline.readThreads(now)
	if c := t.copy; c != nil {
		used := c.readClocks()
		t.guard.observeCopy(now, now.Sub(was.at), used, was.unasked, !c.listens)
		if t.steersLocked() {
			c.readThreads(now)
			steer(c.runnable, t.baseline.runnable, t.affinity)
		}
		t.quota.unseen += c.unseen(now.Sub(was.at), used)
		t.sight.Extra, t.last.computing = t.sight.Extra+used, used > 0
		t.last.unasked = c.served && len(t.calls) == 0 && now.Sub(t.calledAt) >= spinAfter
	}
	if t.pace.Observe(now, t.baseline.used); now >= t.guard.spellEnds() {
		t.guard.endSpell(now, t.baseline.used-was.spellFrom, t.baseline.readWaits(now), t.pace.tail(t.cores))
		t.last.spellFrom = t.baseline.used
	}
	t.quota.observe(clocks{now, t.baseline.used, t.sight.Extra + t.quota.unseen + t.last.sidecar})
	if couldRun {
		t.ageCallsLocked(now.Sub(was.at))
	}
	// A look that was interrupted says nothing of what one costs.
	t.last.took = min(mono.Now().Sub(now), was.took+was.took/8+time.Microsecond)
	t.actLocked(now)
}

// actLocked freezes or thaws the copy, says what the gate is to see, and sets the alarm for the next look.
func (t *Twin) actLocked(now mono.Time) {
	barred, waits := t.barredLocked(now), t.waitsLocked()
	t.sight.Baseline, t.sight.Calls = t.baseline.used, t.pace.Calls()
	busy := len(t.baseline.runnable)
	t.sight.Taken = max(busy, min(busy+t.guard.free, t.cores), t.cores-t.slots)
	t.sight.Usable, t.sight.Held = min(float64(t.slots), t.quota.cores(now)), string(t.heldLocked(now))
	if waits {
		t.sight.Taken = max(t.sight.Taken, t.cores)
	}
	if barred || t.copy == nil {
		t.sight.Usable = 0
	}
	if barred {
		t.hangUpLocked()
	}

	next := idleLook
	if t.quota.limit > 0 {
		next = t.quota.period / 8
	}
	if c := t.copy; c != nil {
		if (barred || t.quota.spent()) && !c.frozen {
			t.counts.Freezes++
		}
		// One that was frozen could not show that it computes.
		t.last.computing = t.last.computing || c.frozen && !barred && !waits
		if c.setFrozen(barred || waits); barred && !t.last.barred {
			_ = c.gather(now) // What it has started since the last review stops too. The next one reports an error.
		}
		switch {
		case barred || t.guard.off:
		case t.steersLocked() || t.quota.limit > 0 && (t.last.computing || len(t.calls) > 0 || c.width > 0 && !c.frozen):
			next = closeLook
		case t.last.computing || len(t.calls) > 0 || t.sight.Taken >= t.cores && now.Sub(t.workedAt) < readyFor:
			next = busyLook
		case now.Sub(t.workedAt) < readyFor:
			next = readyLook
		}
	}
	t.last.barred = barred
	t.alarm.set(max(min(next, t.guard.spellEnds().Sub(now)), lookParts*t.last.took))
}
