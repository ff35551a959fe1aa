package governor

import (
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Allowance is how many attempts a second one version of a plan has grown to in the whole fleet. Cuts correct harm,
// and this keeps new work from outrunning them. It counts attempts and not CPU, since a plan
// that is cheap at the gates may be dear to something that has none. The zero value has shown nothing.
type Allowance struct {
	allowed float64
	// settled is what was allowed when the plan last stopped growing.
	settled float64
	// reached is the most that was allowed before the plan was thought to do harm.
	reached float64
	// proven is how many attempts a second have really run.
	proven float64
	// calm is for how long the plan has not been near its allowance.
	calm time.Duration
	// harms is from the latest outlook.
	harms bool
}

// Demand is what a plan is doing, in attempts a second.
type Demand struct {
	// Offered is the requests that could have the plan, and Part its share of the growth among the plans that they could have.
	Offered, Part float64
	// Priced is what prices give it. Tolled says that the allowance holds that down.
	Priced float64
	Tolled bool
	// Trying is what clients attempt, and Running the part of it that begins work.
	Trying, Running float64
	// Explored says that exploration would find any request for which it can run.
	Explored bool
	// Heard is for how long the leader has heard of requests.
	Heard time.Duration
}

func (d Demand) first() float64 { return max(leastFirst, firstShare*d.Offered) * d.Part }

func (d Demand) early() bool { return d.Heard < firstMeasure }

// Thin reports whether there are too few requests for even gross harm to show while a plan grows. It then gets all that it asks for.
// The first reports understate the rate, so they never count as thin.
func (d Demand) Thin() bool { return d.Offered < leastWatched && d.Heard > partialStart }

// RestoreAllowance takes what [Allowance.Shown] returned.
func RestoreAllowance(attempts, runs float64) Allowance {
	return Allowance{allowed: attempts, settled: attempts, proven: runs}
}

// Shown returns the attempts and the runs that a successor may start from. It leaves out the latest growth, whose harm may have yet to show.
func (a *Allowance) Shown() (attempts, runs float64) {
	return max(a.settled, a.allowed*shownShare), a.proven
}

// Retreat describes the growth that the plan has given up and not regained, or is nil. [Allowance.Shown] would pass that off as a new plan's start.
func (a *Allowance) Retreat() *pb.SavedRetreat {
	if !a.harms && a.allowed >= a.reached {
		return nil
	}
	return &pb.SavedRetreat{Allowed: a.allowed, Settled: a.settled, Reached: a.reached, Harms: a.harms}
}

// RestoreRetreat takes what [Allowance.Retreat] returned.
func (a *Allowance) RestoreRetreat(r *pb.SavedRetreat) {
	if r != nil {
		a.allowed, a.settled, a.reached, a.harms = r.Allowed, r.Settled, r.Reached, r.Harms
	}
}

// Most is the attempts that are allowed now.
func (a *Allowance) Most(d Demand) float64 {
	if a.harms || d.early() || a.allowed < a.reached {
		return max(a.allowed, leastShare*d.first())
	}
	return max(a.allowed, d.first())
}

// Harms reports whether growth has been given up, since it slowed baseline.
func (a *Allowance) Harms() bool { return a.harms }

// Growing reports whether the plan has lately been near its allowance.
func (a *Allowance) Growing() bool { return a.calm < settleAfter }

// Advance lets time pass in which requests were reported.
func (a *Allowance) Advance(elapsed time.Duration, d Demand, o Outlook) {
	pace := max(leastGrowth, growthShare*d.Offered) * elapsed.Seconds()
	if d.Thin() {
		a.proven, a.allowed = max(a.proven, d.Running), max(a.allowed, d.Running)
	}
	// Attempts that were in vain have shown nothing, so what they earned is lost once they begin to run.
	if known := max(a.proven, d.first()); d.Running > leapRatio*known {
		a.allowed = min(a.allowed, leapRatio*known*d.Trying/d.Running)
		a.settled, a.reached = min(a.settled, a.allowed), min(a.reached, a.allowed)
	}
	a.proven = max(a.proven, min(d.Running, a.proven+pace))

	most := a.Most(d)
	if a.calm += elapsed; !d.Thin() && (d.Tolled || d.Priced*allowanceRoom > most) {
		// A plan that seldom runs shows little. It must still grow, or top bidders that cannot run would keep out those that can.
		if a.calm = 0; !d.early() && (a.proven > 0 || !d.Explored) {
			a.allowed = most + pace*d.Part*o.Pace*min(max(d.Running/(leastRunning*most), idlePace), 1)
		}
	}
	a.reached = max(a.reached, a.allowed)
	// Settled work is cut only by probes. New work has shown nothing that earns it such a test.
	if a.harms = o.Harms && a.Growing(); a.harms {
		a.allowed = a.settled
	} else if !a.Growing() {
		a.settled = a.allowed
	}
	a.allowed = max(a.allowed, min(a.reached, a.settled+o.Harmless))
}
