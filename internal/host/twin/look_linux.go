package twin

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/owncpu"
	"github.com/lanternfeed/ebb/internal/host/sched"
)

const (
	// The sidecar looks every busyLook while the copy computes, every readyLook for readyFor after a job, and otherwise every idleLook.
	// Looking more often, to freeze or move the copy when it is in baseline's way, harms more than it helps: see journal/a-twin-on-several-cores.md.
	busyLook, readyLook, idleLook, readyFor = 4 * time.Millisecond, 8 * time.Millisecond, 100 * time.Millisecond, time.Second
	// Under a shared quota it looks every quotaLook while the copy computes.
	quotaLook = time.Millisecond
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
	// took is what a look costs.
	took time.Duration
	// These are for the next interval.
	waiting int
	before  time.Duration
	unasked bool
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
	case t.guard.held(now) != "":
		return t.guard.held(now)
	case t.quota.limit > 0 && t.quota.allowance(now) == 0:
		return Quota
	case t.pace.Cores() > fullShare*float64(t.cores):
		return Full
	}
	return ""
}

// barredLocked reports whether the copy must stay frozen for more than a moment.
func (t *Twin) barredLocked(now mono.Time) bool {
	return !t.licensed || t.noticed || t.heldLocked(now) != "" || t.guard.pauses(now)
}

// lookLocked reads both copies, and acts on what it finds.
func (t *Twin) lookLocked(now mono.Time) {
	took, couldRun := t.last.took, len(t.baseline.runnable) < t.cores && !t.quota.spent()
	iv := t.measureLocked(now)
	t.counts.Harm += iv.harm()
	t.pace.Observe(now, t.baseline.used)
	t.guard.observe(now, iv, t.pace.tail(t.cores))
	t.quota.observe(clocks{now, t.baseline.used, t.sight.Extra + t.last.sidecar})
	if couldRun {
		t.ageCallsLocked(iv.span)
	}
	// A look that was interrupted says nothing of what one costs.
	t.last.took = min(mono.Now().Sub(now), took+took/8+time.Microsecond)
	t.actLocked(now)
}

// actLocked freezes or thaws the copy, says what the gate is to see, and sets the alarm for the next look.
func (t *Twin) actLocked(now mono.Time) {
	barred, spent := t.barredLocked(now), t.quota.spent()
	t.sight.Baseline, t.sight.Calls = t.baseline.used, t.pace.Calls()
	t.sight.Taken, t.sight.Usable = max(len(t.baseline.runnable), t.cores-t.slots), min(float64(t.slots), t.quota.cores(now))
	if spent {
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
		if (barred || spent) && !c.frozen {
			t.counts.Freezes++
		}
		switch c.setFrozen(barred || spent); {
		case barred:
		case t.quota.limit > 0 && (t.last.computing || len(t.calls) > 0):
			next = quotaLook
		case t.last.computing || len(t.calls) > 0 || t.sight.Taken >= t.cores && now.Sub(t.workedAt) < readyFor:
			next = busyLook
		case now.Sub(t.workedAt) < readyFor:
			next = readyLook
		}
	}
	t.alarm.set(max(next, lookParts*t.last.took))
}

// measureLocked takes a new glance.
func (t *Twin) measureLocked(now mono.Time) interval {
	was := t.last
	t.last = glance{at: now, sidecar: owncpu.Used()}
	iv := interval{
		span: now.Sub(was.at), baseline: t.baseline.readClocks(), sidecar: t.last.sidecar - was.sidecar,
		unasked: was.unasked, before: was.before,
	}
	if c := t.copy; c != nil {
		iv.copy, iv.loading = c.readClocks(), !c.listens
		t.sight.Extra += iv.copy
		t.last.computing = iv.copy > 0
		t.last.unasked = c.served && len(t.calls) == 0 && now.Sub(t.calledAt) >= spinAfter
	}
	t.baseline.readThreads(now)
	t.last.waiting = waiting(t.baseline.runnable, ownCore())
	iv.waiting = [2]int{was.waiting, t.last.waiting}
	iv.waited, iv.lost = t.baseline.readWaits(now, iv.baseline)
	t.last.before = iv.copy + iv.sidecar
	if was.waiting > 0 { // It has been counted.
		t.last.before = 0
	}
	return iv
}

// waiting counts the runnable threads that share their core with another of them, or with the caller.
func waiting(runnable []*thread, own int) (n int) {
	var taken unix.CPUSet
	taken.Set(own)
	for _, t := range runnable {
		if taken.IsSet(t.core) {
			n++
		}
		taken.Set(t.core)
	}
	return n
}
