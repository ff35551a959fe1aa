package sim

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/host/sched"
	realtwin "github.com/lanternfeed/ebb/internal/host/twin"
)

// twin models `ebb twin` and its copy of an unmodified server. Both are in the kernel's idle class, so they
// run only on cores that baseline leaves. The gate sees CPU clocks and runnable threads, and no call of baseline's.
type twin struct {
	*gate
	// begun holds the copy's calls in order of arrival. The first of them, one for each core that is left, are running.
	begun []*job
	// starved holds what came for the sidecar while baseline had every core.
	starved []pending
	pace    realtwin.Pace
	look    *alarm
	// workedAt is when the copy last had a call.
	born, workedAt mono.Time
}

func newTwin(g *gate) *twin {
	t := &twin{gate: g, born: g.now}
	t.look = g.newAlarm(func() {
		g.sched.Advance(g.now)
		g.rearm()
		t.lookAgain()
	})
	t.lookAgain()
	g.sidecar = t
	return t
}

func (t *twin) lookAgain() {
	every := twinIdleLook
	if len(t.begun) > 0 {
		every = twinBusyLook
	} else if t.now.Sub(t.workedAt) < time.Second {
		every = twinReadyLook
	}
	t.look.set(t.now.Add(every))
}

// left is how many cores baseline leaves.
func (t *twin) left() int { return max(0, t.cores.count-len(t.calls)) }

// sight is sched.Config.Sight.
func (t *twin) sight() sched.Sight {
	c := t.cores
	c.tallyAll()
	s := sched.Sight{Baseline: c.ran - c.forPlans, Extra: c.forPlans, Taken: c.count - t.left(), Usable: float64(c.count)}
	t.pace.Observe(t.now-t.born, s.Baseline)
	if s.Calls = t.pace.Calls(); t.pace.Cores() > twinFull*float64(c.count) {
		s.Usable = 0
	}
	return s
}

// twinOverhead is what the sidecar spends on a call.
func twinOverhead(bulk int) time.Duration { return twinCallCost + perByte(bulk, proxyByteCost) }

// add gives the copy a call, which nothing can take back.
func (t *twin) add(j *job) {
	j.left, j.start = (j.left+float64(twinOverhead(j.bulk)))/(1-twinLooks), 0
	j.finished = func() {
		t.begun, t.workedAt = slices.DeleteFunc(t.begun, func(other *job) bool { return other == j }), t.now
		j.cpu = time.Duration(float64(j.cpu)*(1-twinLooks)) - twinOverhead(j.bulk)
		t.share()
		t.end(j, false)
	}
	t.begun = append(t.begun, j)
	t.share()
	t.lookAgain()
}

// share gives the copy's calls the cores that baseline leaves now.
func (t *twin) share() {
	runs := min(t.left(), len(t.begun))
	for _, j := range t.begun[runs:] {
		t.cores.stop(&j.task)
	}
	for _, j := range t.begun[:runs] {
		if slices.Contains(t.cores.running, &j.task) {
			continue
		}
		if t.cores.start(&j.task); j.start == 0 {
			j.start = t.now
		}
	}
}

// baselineEnds lets the idle class run, if a core is now free of baseline.
func (t *twin) baselineEnds() {
	t.share()
	starved := t.starved
	t.starved = nil
	for _, e := range starved {
		e.to.deliver(e.do)
	}
}

// deliver handles a message or a timer of the sidecar's, at no cost to baseline.
func (t *twin) deliver(e pending) {
	if t.left() == 0 {
		t.starved = append(t.starved, e)
		return
	}
	e.do()
}
