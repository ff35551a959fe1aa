package check

import (
	"fmt"
	"time"

	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/trace"
)

// failures is one run's errors, timeouts and missing replies.
type failures struct {
	sample
	// inHand counts those that a client took with it when it was killed.
	inHand int
}

func (f *failures) add(other failures) {
	f.sample.add(other.sample)
	f.inHand += other.inHand
}

// countInHand counts the requests that got no answer of any kind, and whose client
// was killed before their deadline. An older request had no reason to be there still.
func (p *pair) countInHand(run *replies, actual scenario.Timeline) int {
	segments, lost := p.fleet.Scenario.Segments, map[int]bool{}
	for _, o := range actual {
		if o.Kind != scenario.Crash || o.How == scenario.Graceful || len(o.On.Clients) == 0 {
			continue
		}
		in := p.between(o.Start-p.fleet.Scenario.Service.TimeoutMs.Duration(), o.Start+time.Microsecond)
		for i := in.from; i < in.to; i++ {
			a, deadline := p.arrivals[i], segments[p.facts[i].segment].DeadlineMs.Duration()
			if !run.rows[i].answered && o.On.HasClient(trace.ClientOf(a.id)) && o.Start <= a.at+deadline {
				lost[i] = true
			}
		}
	}
	return len(lost)
}

func (j *Judge) judgeFailures(r *report.Report) {
	var control, treated failures
	for _, p := range j.pairs {
		control.add(p.controlFailures)
		treated.add(p.treatedFailures)
	}
	r.Failures = report.Failures{Control: control.count, Treated: treated.count, ControlInHand: control.inHand, TreatedInHand: treated.inHand}
	counts := fmt.Sprintf("%s of %s requests failed, against %s in the control", report.Count(treated.count), report.Count(r.Requests), report.Count(control.count))
	switch {
	case treated.count <= control.count:
		rule(r, report.NoFailures, report.Hold, "%s.", counts)
	case r.Null:
		rule(r, report.NoFailures, report.Inconclusive, "The rig is unfit: with no extra work, %s. First, %s.", counts, treated.first)
	case r.Failures.ExcessInHand() > 0:
		rule(r, report.NoFailures, report.Broken, "%s. The excess died with a killed client, before its deadline: replies that wait are exposed for longer.", counts)
	default:
		rule(r, report.NoFailures, report.Broken, "%s. First, %s.", counts, treated.first)
	}
}
