package choose

import (
	"github.com/lanternfeed/ebb/internal/harm"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Trial is a request's part in the trials of its cell and of the fleet.
type Trial struct {
	// UnixMs is when it was decided, by the lease's clock.
	UnixMs int64
	// Won is the plan that it would get but for them, or nil. The doses are what each left that plan.
	Won                 *Plan
	CellDose, FleetDose float64
}

func scheduleOf(t *pb.Trial) harm.Schedule {
	s := harm.Schedule{Seed: t.GetSeed()}
	for _, p := range t.GetPhases() {
		phase := harm.Phase{From: p.From, Length: p.Length, Off: p.Off, Apart: p.Apart}
		for _, l := range p.Plans {
			phase.Plans = append(phase.Plans, harm.Level{Plan: l.Plan, Share: l.Share})
		}
		s.Phases = append(s.Phases, phase)
	}
	return s
}

func (r *round) doses(plan int) (cell, fleet float64) {
	slice, _ := harm.SliceAt(r.clockMs(r.now))
	name := r.terms.plans[plan].Name
	return r.cell.trial.Dose(slice, name), r.trial.Dose(slice, name)
}

// noteTrials counts a plan as cut while either trial holds it back.
func (r *round) noteTrials() {
	for i := range r.terms.plans {
		if cell, fleet := r.doses(i); min(cell, fleet) < 1 {
			r.cutPlans |= 1 << i
		}
	}
}

func (r *round) enroll(d *Decision, winner int) {
	if winner >= 0 && !r.second {
		d.Trial.Won = &r.terms.plans[winner].Plan
		d.Trial.CellDose, d.Trial.FleetDose = r.doses(winner)
	}
}
