package check

import (
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/trace"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// purity counts the treated replies that were verified, and those of either run
// that are not what their label says.
type purity struct {
	baseline, enhanced int
	impure             sample
}

func (p *purity) add(other purity) {
	p.baseline += other.baseline
	p.enhanced += other.enhanced
	p.impure.add(other.impure)
}

// verify returns the plan that the treated reply is proved to have delivered.
func (p *purity) verify(r *trace.Request, control, treated *reply, run *raw.Run, service *scenario.Service) scenario.Plan {
	asked := ranking.Request{ID: r.ID, User: r.User, Size: r.Size, CandidateBytes: service.CandidateBytes}
	var baseline uint64
	is := func(reply *reply, plan scenario.Plan) bool {
		if run.Mode == raw.Simulated {
			return true
		}
		if plan != scenario.Baseline {
			return reply.digest == digest(asked, plan)
		}
		if baseline == 0 {
			baseline = digest(asked, plan)
		}
		return reply.digest == baseline
	}
	offend := func(what string) { p.impure.note("request %d at %.1f s %s", r.ID, r.At.Seconds(), what) }

	switch {
	case control.plan != scenario.Baseline || run.Null && treated.plan != scenario.Baseline:
		offend("attempted extra work in a run that had it off")
	case control.took != never && (!control.baseline || !is(control, scenario.Baseline)):
		offend("did not get the baseline ranking in the control")
	}
	switch {
	case treated.took == never:
	case treated.baseline && is(treated, scenario.Baseline):
		p.baseline++
	case treated.baseline:
		offend("is labeled baseline and has another ranking")
	case !treated.enhanced || treated.plan == scenario.Baseline:
		offend("is labeled neither baseline nor enhanced with a plan")
	case !is(treated, treated.plan):
		offend("is labeled enhanced and is not the whole ranking of " + treated.plan.String())
	case !treated.hasParts || treated.lastPart > toMicros(r.Deadline):
		offend("is labeled enhanced, and its parts had not all arrived by the deadline")
	default:
		p.enhanced++
		return treated.plan
	}
	return scenario.Baseline
}

func digest(r ranking.Request, plan scenario.Plan) uint64 {
	same, _ := ranking.ParsePlan(plan.String()) // both have the same plans
	return rank(r, same)
}

// rank is a variable so that a test that judges one trace many times can remember its results.
var rank = func(r ranking.Request, plan ranking.Plan) uint64 { return ranking.Rank(r, plan).Digest() }

func (j *Judge) judgePurity(r *report.Report) {
	var all purity
	for _, p := range j.pairs {
		all.add(p.purity)
	}
	switch {
	case all.impure.count > 0:
		rule(r, report.Purity, report.Broken, "Impure replies: %s. First, %s.", report.Count(all.impure.count), all.impure.first)
	case r.Mode == raw.Simulated:
		rule(r, report.Purity, report.NotExercised, "A simulation has no rankings to compute again. All parts of %s enhanced replies arrived by the deadline.", report.Count(all.enhanced))
	default:
		rule(r, report.Purity, report.Hold, "%s enhanced and %s baseline rankings were computed again and match, with every part on time.", report.Count(all.enhanced), report.Count(all.baseline))
	}
}
