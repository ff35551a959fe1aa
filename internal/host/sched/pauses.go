package sched

import (
	"math"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// pauses notices when baseline is stuck behind a paused job, which keeps its locks. It then leaves
// idle the cores that the job was paused for. Such a stall ends the paused jobs. While stalls have met
// over one baseline call in callsPerStall, a job that loses its core is ended and not paused.
type pauses struct {
	cpu    func() time.Duration // nil if baseline always computes
	cores  int
	credit int64 // in baseline calls

	total span // since the start, but for its cpu
	// Decaying sums of the time that calls hold a core and do not compute, as when they wait for another server.
	usualIdle, usualCalls float64
	learned               span
	learnAt               mono.Time

	watching bool // a job is paused
	since    span
	checkAt  mono.Time
}

func newPauses(cfg Config) pauses {
	p := pauses{cpu: cfg.CPU, cores: cfg.Cores}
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

func (p *pauses) note(baseline, extra time.Duration, calls int64) {
	p.total.baseline += baseline
	p.total.extra += extra
	p.total.calls += calls
	p.credit = min(p.credit+calls, stallsSaved*callsPerStall)
}

func (p *pauses) read() span {
	s := p.total
	s.cpu = p.cpu()
	return s
}

// allowed reports whether a job that has lost its core may wait for it.
func (p *pauses) allowed(now mono.Time, inFlight int) bool {
	if p.watching && now >= p.checkAt {
		p.checkAt = now.Add(stallCheck)
		if p.stalled(cpuLag*time.Duration(p.cores), inFlight) {
			return false
		}
	}
	return p.credit >= 0
}

// gaveUp notes that a paused job has run out of time, or was cancelled. A stall may end so before it is certain.
func (p *pauses) gaveUp(inFlight int) {
	if p.watching && !p.stalled(leastStall, inFlight) {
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
	p.credit -= callsPerStall * int64(max(inFlight, 1))
	p.forget()
	return true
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
		p.since, p.checkAt = p.read(), now.Add(cpuLag+stallCheck)
	}
	if p.watching = paused; !paused {
		return Never
	}
	return p.checkAt
}
