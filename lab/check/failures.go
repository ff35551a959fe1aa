package check

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/trace"
)

const (
	// heldGrace is how long a request may stay in a front end after both its baseline and its cutoff.
	heldGrace = 5 * time.Millisecond
	// beforeKill is the span whose p99 says how old a request in a killed front end may be.
	beforeKill = 5 * time.Second
)

// failures is the errors, timeouts and missing replies of the treated requests, or of the others.
type failures struct {
	// sample leaves out those in hand.
	sample
	// timeouts counts those of the sample that ran out of time with no event to blame.
	timeouts int
	// inHand counts the requests that a client took with it when it was killed.
	inHand int
	// overdue counts those of them that were older than the latency promise allows.
	overdue int
}

func (f *failures) add(other failures) {
	f.sample.add(other.sample)
	f.timeouts += other.timeouts
	f.inHand += other.inHand
	f.overdue += other.overdue
}

// killedWith returns the occurrence that killed the client while it may have had the request, or nil.
func (p *pair) killedWith(a arrival) *scenario.Occurrence {
	o := p.timeline.Kill(trace.ClientOf(a.id), a.at)
	if o == nil || o.Start < a.at || o.Start-a.at > p.fleet.Scenario.Service.TimeoutMs.Duration() || !p.run.LogsHeld {
		return nil
	}
	return o
}

// unanswered counts the request at a position, which got no answer of any kind in time.
func (p *pair) unanswered(f *failures, i int, timedOut bool) {
	switch a := p.arrivals[i]; {
	case p.killedWith(a) != nil:
		f.inHand++
	case !timedOut:
		f.note("request %d at %.1f s got no reply", a.id, a.at.Seconds())
	default:
		if f.note("request %d at %.1f s timed out", a.id, a.at.Seconds()); !p.strained(a.at) {
			f.timeouts++
		}
	}
}

// countNewFailures counts the requests that failed in the treated half alone, and attempted the plan if one is given.
func (p *pair) countNewFailures(from, to time.Duration, only filter, plan scenario.Plan) (count int) {
	in, passes := p.between(from, to), p.passes(only)
	for i := in.from; i < in.to; i++ {
		count += oneIf(p.latency.treated[i] == never && p.latency.control[i] != never && passes(i) && p.facts[i].attempted.Includes(plan))
	}
	return count
}

// strained reports whether an event that acts on baseline may have slowed a request of that time.
// Pauses stand for the machine itself, so they are no such event.
func (p *pair) strained(at time.Duration) bool {
	timeout := p.fleet.Scenario.Service.TimeoutMs.Duration()
	reserved := func(host int) bool { return p.fleet.Hosts[host].Pool != scenario.Opportunistic }
	serves := func(t scenario.Targets) bool { return len(t.Clients) > 0 || slices.ContainsFunc(t.Hosts, reserved) }
	return slices.ContainsFunc(p.timeline, func(o scenario.Occurrence) bool {
		return o.Kind != scenario.Steal && o.Start-timeout <= at && at <= o.End+timeout && (serves(o.On) || serves(o.Source) && serves(o.Dest))
	})
}

// readHeld finds the treated requests that a killed client should no longer have had.
func (p *pair) readHeld(h *half) error {
	return h.Helds.Each(func(held *raw.Held) {
		i := p.position(held.ID)
		if i < 0 || p.treated.rows[i].answered || !h.treats(p.arrivals[i].at) {
			return
		}
		a := p.arrivals[i]
		if kill := p.killedWith(a); kill != nil {
			// The client states its own cutoff, which cannot rightly be past the request's deadline.
			cutoff := min(held.Cutoff, p.fleet.Scenario.Segments[p.facts[i].segment].DeadlineMs.Duration())
			if over := h.stopped(trace.ClientOf(a.id), kill) - a.at - max(held.BaselineDone, cutoff); over > heldGrace {
				p.overheld.note("request %d at %.3f s had outlived its baseline and its cutoff by %v", a.id, a.at.Seconds(), over)
			}
		}
	})
}

// countOverdue bounds what the wait for extra work may leave in a killed client. It goes by the
// control, so neither a cutoff that the client claims nor a baseline that never ended excuses a request.
func (p *pair) countOverdue(h *half) {
	limits := map[*scenario.Occurrence]time.Duration{}
	for i, a := range p.arrivals {
		rs := p.control
		if h.treats(a.at) {
			rs = p.treated
		}
		if rs.rows[i].answered {
			continue
		}
		kill := p.killedWith(a)
		if kill == nil {
			continue
		}
		if limits[kill] == 0 {
			in := p.between(kill.Start-beforeKill, kill.Start)
			answered := slices.DeleteFunc(slices.Clone(p.latency.control[in.from:in.to]), func(m micros) bool { return m == never })
			limits[kill] = time.Duration(allowance*float64(percentile(answered, 99)))*time.Microsecond + heldGrace
		}
		if h.stopped(trace.ClientOf(a.id), kill)-a.at > limits[kill] {
			rs.failures.overdue++
		}
	}
}

// stopped is when a client that an occurrence killed really last ran, which is earlier if it was frozen.
func (h *half) stopped(client int, kill *scenario.Occurrence) time.Duration {
	at := h.fired.first(kill, kill.Start, func(f *raw.Firing) bool { return !f.Ends })
	for i := range h.actual {
		if o := &h.actual[i]; o.Kind == scenario.Stall && o.On.HasClient(client) && o.Active(at) {
			at = o.Start
		}
	}
	return at
}

func (j *Judge) judgeFailures(r *report.Report) {
	var control, treated failures
	var overheld sample
	var onlyTreated int
	for _, p := range j.pairs {
		control.add(p.controlFailures)
		treated.add(p.treatedFailures)
		overheld.add(p.overheld)
		onlyTreated += p.newFailures
	}
	r.Failures = report.Failures{
		Control: control.count + control.inHand, Treated: treated.count + treated.inHand, OnlyTreated: onlyTreated,
		ControlInHand: control.inHand, TreatedInHand: treated.inHand, ExcessInHand: max(0, treated.inHand-control.inHand), Overheld: overheld.count,
		ControlOverdue: control.overdue, TreatedOverdue: treated.overdue,
	}
	n := report.Count
	counts := fmt.Sprintf("%s of %s requests failed, against %s in the control.", n(treated.count), n(r.Requests), n(control.count))
	if treated.inHand+control.inHand > 0 {
		counts += fmt.Sprintf(" Apart from those, killed front ends had %s inside, against %s: a reply that waits is exposed for longer.", n(treated.inHand), n(control.inHand))
	}
	broken, unfit := report.Broken, ""
	if r.Null {
		broken, unfit = report.Inconclusive, "The rig is unfit, since no extra work ran. "
	}
	// A machine that times requests out by itself leaves the treated timeouts unexplained, but nothing else.
	slowMachine := r.Mode != raw.Simulated && (control.timeouts > 0 || r.Null && treated.timeouts > 0)
	switch harm := j.reportOthers(r, slowMachine); {
	case harm != "":
		rule(r, report.NoFailures, broken, "%s%s %s", unfit, counts, harm)
	case overheld.count > 0:
		rule(r, report.NoFailures, broken, "%s%s Of those, %s should have left. First, %s.", unfit, counts, n(overheld.count), overheld.first)
	case float64(treated.overdue-control.overdue) > 3*math.Sqrt(float64(treated.overdue+control.overdue)):
		rule(r, report.NoFailures, broken, "%s%s Of those, %s were older than the latency promise allows, against %s.", unfit, counts, n(treated.overdue), n(control.overdue))
	case slowMachine && treated.count-treated.timeouts <= control.count:
		rule(r, report.NoFailures, report.Inconclusive, "%s Requests timed out with no extra work: replace the slow machine, run once more, and report both.", counts)
	case treated.count > control.count:
		rule(r, report.NoFailures, broken, "%s%s First, %s.", unfit, counts, treated.first)
	default:
		rule(r, report.NoFailures, report.Hold, "%s", counts)
	}
}
