package sched

import (
	"math"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// pauses notices when baseline is stuck behind a paused job, which keeps its locks. Such a stall ends
// the paused jobs. While stalls have met over one baseline call in callsPerStall, or nothing is known of
// baseline, a job that loses its core is ended and not paused.
//
// There are two signs. The cores that the job was paused for are idle, which shows soon, but not if
// other goroutines use them. Or a call that saw a paused job end is late, which nothing hides.
type pauses struct {
	cpu    func() time.Duration // nil if baseline always computes
	cores  int
	timed  bool
	credit int64 // in baseline calls

	total span // since the start, but for its cpu
	// Decaying sums of the time that calls hold a core and do not compute, as when they wait for another server.
	usualIdle, usualCalls float64
	learned               span
	learnAt               mono.Time

	own tail
	// The last times at which a job was paused, a paused one was ended with no stall charged, and baseline was seen not to be stuck.
	pausedAt, gaveUpAt, movedAt mono.Time

	watching bool // a job is paused
	since    span
	checkAt  mono.Time
}

func newPauses(cfg Config) pauses {
	p := pauses{cpu: cfg.CPU, cores: cfg.Cores, timed: cfg.Timed}
	if p.cpu != nil {
		p.learned = p.read()
	}
	return p
}

// span is what happened in some time. Its durations are core-time.
type span struct {
	baseline, extra, cpu time.Duration
	calls                int64
}

// idleSince is the core-time that baseline held and did not compute in.
func (s span) idleSince(from span) time.Duration {
	return s.baseline - from.baseline - max(0, s.cpu-from.cpu-(s.extra-from.extra))
}

// note takes the core-time since the last note, and how many whole calls have ever ended.
func (p *pauses) note(now mono.Time, baseline, extra time.Duration, ended int64) {
	calls := max(0, ended-p.total.calls)
	p.total.baseline += baseline
	p.total.extra += extra
	p.total.calls += calls
	p.credit = min(p.credit+calls, stallsSaved*callsPerStall)
	if p.watching {
		p.pausedAt = now
	}
	if p.own.count(calls); calls > 0 {
		p.movedAt = now
	}
}

// judge learns from a long call that met no pause, and charges a late one that saw a paused job end.
func (p *pauses) judge(call interval) {
	took := call.ended.Sub(call.began)
	if !p.watching && p.pausedAt < call.began {
		p.own.add(took)
		return
	}
	p.own.count(-1)
	if p.gaveUpAt >= call.began && took > p.own.limit() {
		p.credit -= callsPerStall
	}
}

func (p *pauses) read() span {
	s := p.total
	s.cpu = p.cpu()
	return s
}

// allowed reports whether a job that has lost its core may wait for it.
func (p *pauses) allowed(now mono.Time, inFlight int) bool {
	if inFlight == 0 { // A job may also lose its core to another.
		p.movedAt = now
	}
	if p.watching && now >= p.checkAt {
		p.checkAt = now.Add(stallCheck)
		if p.stalled(cpuLag*time.Duration(p.cores), inFlight) {
			return false
		}
		if p.timed && now.Sub(p.movedAt) > max(cpuLag, stuckAfter*p.own.limit()) {
			p.charge(inFlight)
			return false
		}
	}
	return p.credit >= 0 && (!p.timed || p.own.known() || inFlight == 0)
}

// gaveUp notes that a paused job has run out of time, or was cancelled. A stall may end so before it is certain.
func (p *pauses) gaveUp(now mono.Time, inFlight int) {
	if p.watching && !p.stalled(leastStall+cpuLag*time.Duration(p.cores-1), inFlight) {
		p.gaveUpAt = now
		p.forget()
	}
}

// stalled judges the pause so far, and charges it if baseline was idle for longer than it is by itself.
func (p *pauses) stalled(slack time.Duration, inFlight int) bool {
	now := p.read()
	held, idle, calls := now.baseline-p.since.baseline, now.idleSince(p.since), float64(now.calls-p.since.calls)
	if idle <= held/4 && held > 4*cpuLag*time.Duration(p.cores) {
		p.since = now // A long pause that did no harm must not hide a stall that follows.
	}
	usual := max(p.usualIdle, 0) / max(p.usualCalls, 1)
	if now.calls == 0 || idle <= slack+held/4 || float64(idle) <= usual*(calls+stallSpread*math.Sqrt(1+calls)) {
		return false
	}
	p.charge(inFlight)
	return true
}

func (p *pauses) charge(inFlight int) {
	p.credit -= callsPerStall * int64(max(inFlight, 1))
	p.forget()
}

// forget ends the watch, and keeps what may have been a stall from being learned as usual.
func (p *pauses) forget() {
	p.learned.baseline += max(0, p.read().idleSince(p.since))
	p.watching = false
}

// watch is told whether any job is paused, and returns when allowed is next due.
func (p *pauses) watch(now mono.Time, paused bool) mono.Time {
	if p.cpu == nil {
		return Never
	}
	if calls := float64(p.total.calls - p.learned.calls); !p.watching && calls > 0 && now >= p.learnAt {
		upTo, keep := p.read(), idleMemory/(idleMemory+calls)
		p.usualIdle, p.usualCalls = p.usualIdle*keep+float64(upTo.idleSince(p.learned)), p.usualCalls*keep+calls
		p.learned, p.learnAt = upTo, now.Add(idleEvery)
	}
	if paused && !p.watching {
		p.since, p.checkAt, p.movedAt = p.read(), now.Add(cpuLag+stallCheck), now
	}
	if p.watching = paused; !paused {
		return Never
	}
	return p.checkAt
}
