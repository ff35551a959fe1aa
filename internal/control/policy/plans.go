package policy

import (
	"reflect"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/ops/config"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// plan is what the leader has learned about one version of a plan: what its
// stages cost, and its chances of being served and of finishing.
type plan struct {
	config.Plan
	users   choose.Ramp
	costs   []stageCost // by stage
	classes [choose.Classes]attempts

	forwarding forwarding
	use        use
	// onCores is the core-seconds, for each second of its latest work.
	onCores stageWork

	*account
	// inVain counts its attempts since one last ran.
	inVain float64
	// startsFor is how much longer its throttled requests are put down to its start.
	startsFor time.Duration
	hold      hold
	// offered is the requests a second that could have it.
	offered float64
	crest   crest // of offered
	// olderFor is how much longer some of its clients count as being of version 0.3.
	olderFor time.Duration
	recent   recentSpending
}

type attempts struct{ finished, late, refused float64 }

func newPlan(c config.Plan) *plan {
	p := &plan{Plan: c, costs: make([]stageCost, len(c.Stages))}
	for i, s := range c.Stages {
		p.costs[i] = stageCost{measured: s.Cost.Seconds()}
	}
	return p
}

func (p *plan) adopt(c config.Plan) bool {
	if !p.is(c.Name, c.Version) {
		return false
	}
	if !reflect.DeepEqual(c.Stages, p.Stages) {
		p.costs, p.forwarding, p.use = newPlan(c).costs, forwarding{}, use{}
	}
	if !slices.EqualFunc(c.Stages, p.Stages, func(a, b config.Stage) bool { return a.Pool == b.Pool && a.Or == b.Or }) {
		p.startAgain()
	}
	if c.Mode > p.Mode {
		p.users.Jump(0)
	}
	p.Plan = c
	return true
}

// attempted counts the plan's attempts, and those of them that ran. One that failed may have done none of its work.
func (p *plan) attempted(r *pb.ClientReport) (all, ran float64) {
	for _, e := range r.GetEndings() {
		if e.Plan != p.Name {
			continue
		}
		switch choose.Reason(e.Reason) {
		case choose.Enhanced, choose.Dark, choose.Late:
			ran += float64(e.Count)
			fallthrough
		case choose.Refused, choose.Failed, choose.ShardBusy, choose.StoreBusy, choose.Capped, choose.NoCapacity, choose.NoDispatcher:
			all += float64(e.Count)
		}
	}
	return all, ran
}

// stageOf returns the place of the stage that some work is of, or -1.
func (p *plan) stageOf(w *pb.StageWork) int {
	return slices.IndexFunc(p.Stages, func(s config.Stage) bool { return s.Name == w.Stage })
}

func (p *plan) runsOn(pool string) bool {
	return slices.ContainsFunc(p.Stages, func(s config.Stage) bool { return s.Pool == pool || s.Or == pool })
}

// learnChances leaves out attempts that an outage may have killed: those say
// nothing about the plan once capacity is back.
func (p *plan) learnChances(elapsed time.Duration, r *pb.ClientReport, outage bool) {
	for _, a := range r.GetAttempts() {
		if a.Plan == p.Name && !outage {
			c := &p.classes[a.Class]
			*c = attempts{c.finished + float64(a.Finished), c.late + float64(a.Late), c.refused + float64(a.Refused)}
		}
	}
	for i, c := range p.classes {
		keep := min(fade(elapsed, chanceMemory), chanceAttempts/(c.finished+c.late+c.refused))
		p.classes[i] = attempts{c.finished * keep, c.late * keep, c.refused * keep}
	}
}

// chances returns the tables for the terms. A class with few attempts leans on
// a prior from its tightness, and is taken to do no better than the looser one before it.
func (p *plan) chances() (finish, served []float32) {
	lastFinish, lastUptake := 1.0, 1.0
	for i, c := range p.classes {
		x := choose.Tightness(i) / evenTightness
		prior := min(max(1/(1+x*x), minPriorChance), lastFinish)
		begun := c.finished + c.late
		lastFinish = (c.finished + prior*chancePrior) / (begun + chancePrior)
		lastUptake = (begun + lastUptake*chancePrior) / (begun + c.refused + chancePrior)
		finish = append(finish, float32(lastFinish))
		served = append(served, float32(min(max(lastUptake, minServed), 1)))
	}
	return finish, served
}

func (p *plan) terms(users float64) *pb.PlanTerms {
	t := &pb.PlanTerms{Name: p.Name, Version: p.Version, Mode: p.Mode, Users: users, Charged: p.charged().Proto()}
	t.Finish, t.Served = p.chances()
	// Only running a plan shows whether it splits its work, so a forecast must not count on that.
	for i := range t.Finish {
		if p.Mode == pb.PlanMode_PLAN_MODE_SHADOW && choose.Tightness(i) >= 1 {
			t.Finish[i] = 0
		}
	}
	for i, s := range p.Stages {
		stage := &pb.StageTerms{Name: s.Name, Pool: s.Pool, Or: s.Or, CostMs: p.costMs(i)}
		for _, d := range s.Draws {
			stage.Draws = append(stage.Draws, &pb.DrawTerms{Cap: d.Cap, PerSize: d.PerSize})
		}
		t.Stages = append(t.Stages, stage)
	}
	return t
}
