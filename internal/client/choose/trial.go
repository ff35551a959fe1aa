package choose

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/harm"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Trial is a request's part in the trials of its cell and of the fleet.
type Trial struct {
	// UnixMs is when it was decided, by the lease's clock.
	UnixMs int64
	// Won has the plan that it would get but for them and the cuts, and then the one that it would turn to: a second choice, or else a dark plan.
	Won [2]Claim
}

// Claim is a request's to one plan, which may be nil.
type Claim struct {
	Plan *Plan
	// These are the shares that all else but the cell's trial, or the fleet's, left the plan.
	BesideCell, BesideFleet float32
}

// clockMs reads the lease's clock, in Unix milliseconds.
func (v *view) clockMs(now mono.Time) int64 {
	return v.unixMs + int64(now.Sub(v.unixAt)/time.Millisecond)
}

func scheduleOf(t *pb.Trial) harm.Schedule {
	s := harm.Schedule{Seed: t.GetSeed()}
	for _, p := range t.GetPhases() {
		phase := harm.Phase{From: p.From, Length: p.Length, Off: p.Off, Apart: p.Apart}
		for _, l := range p.Plans {
			phase.Plans = append(phase.Plans, harm.Level{Plan: l.Plan, Share: l.Share, Idle: l.Idle})
		}
		s.Phases = append(s.Phases, phase)
	}
	return s
}

// noteTrials tosses both coins, and counts a plan as cut while either holds it back.
func (r *round) noteTrials() {
	slice, _ := harm.SliceAt(r.clockMs(r.now))
	r.cellTurn, r.fleetTurn = r.cell.trial.Turn(slice), r.trial.Turn(slice)
	for i := range r.terms.plans {
		if name := r.terms.plans[i].Name; !r.cellTurn.Explores(name) || !r.fleetTurn.Explores(name) {
			r.cutPlans |= 1 << i
		}
	}
}

// doses returns what each trial leaves a plan. One in shadow does no work, so they leave it alone.
func (r *round) doses(plan int) (cell, fleet float64) {
	p := &r.terms.plans[plan]
	if p.terms.Mode == pb.PlanMode_PLAN_MODE_SHADOW {
		return 1, 1
	}
	return r.cellTurn.Dose(p.Name), r.fleetTurn.Dose(p.Name)
}

// claim takes a plan, or -1.
func (r *round) claim(endpoint string, plan int) Claim {
	if plan < 0 || r.terms.plans[plan].terms.Mode == pb.PlanMode_PLAN_MODE_SHADOW {
		return Claim{}
	}
	cell, fleet := r.doses(plan)
	cut := r.cutsLeave(endpoint, plan)
	return Claim{&r.terms.plans[plan].Plan, float32(fleet * cut), float32(cell * cut)}
}
