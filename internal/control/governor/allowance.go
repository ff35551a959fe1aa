package governor

import "time"

// Allowance is how many attempts a second one version of a plan has grown to in the whole fleet. Cuts correct harm,
// and this keeps new work from outrunning them. It counts attempts and not CPU, since a plan
// that is cheap at the gates may be dear to something that has none. The zero value has shown nothing.
type Allowance struct {
	allowed float64
	// settled is what was allowed when the plan last stopped growing.
	settled float64
	// reached is the most that was allowed before a slowdown turned growth back.
	reached float64
	// proven is how many attempts a second have really run.
	proven float64
	// calm is for how long the plan has not been near its allowance.
	calm time.Duration
	// rest is for how much longer it may not grow.
	rest time.Duration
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
}

func (d Demand) first() float64 { return max(leastFirst, firstShare*d.Offered) * d.Part }

// Thin reports whether there are too few requests for even gross harm to show while a plan grows. It then gets all that it asks for.
func (d Demand) Thin() bool { return d.Offered < leastWatched }

// RestoreAllowance takes what [Allowance.Shown] returned.
func RestoreAllowance(attempts, runs float64) Allowance {
	return Allowance{allowed: attempts, settled: attempts, proven: runs}
}

// Shown returns the attempts and the runs that a successor may start from. It leaves out the latest growth, whose harm may have yet to show.
func (a *Allowance) Shown() (attempts, runs float64) {
	return max(a.settled, a.allowed*shownShare), a.proven
}

// Most is the attempts that are allowed now.
func (a *Allowance) Most(d Demand) float64 { return max(a.allowed, d.first()) }

// Growing reports whether the plan has lately been near its allowance.
func (a *Allowance) Growing() bool { return a.calm < settleAfter }

// Advance lets time pass in which requests were reported. ease is from [Scope.Ease].
func (a *Allowance) Advance(elapsed time.Duration, d Demand, ease float64) {
	if a.rest = max(a.rest-elapsed, 0); a.rest > 0 {
		ease = min(ease, 0)
	}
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
		if a.calm = 0; a.proven > 0 || !d.Explored {
			a.allowed = max(most+pace*d.Part*ease*min(max(d.Running/(leastRunning*most), idlePace), 1), a.settled)
		}
	} else if !a.Growing() {
		a.settled = a.allowed
	}
	if a.reached = max(a.reached, a.allowed); ease >= 1 { // Any slowdown has gone, perhaps because growth turned back.
		a.reached = a.allowed
	}
}

// Retreat gives up growth that has not settled, and rests. It is for a slowdown that has gone when the plan stopped.
// Settled work gets a second test before it is cut, but new work has shown nothing that earns it one.
func (a *Allowance) Retreat() {
	if a.Growing() && a.rest == 0 {
		a.allowed, a.reached, a.rest = a.settled, a.settled, firstRest
	}
}

// Acquit gives back what the present slowdown has taken. It is for a plan that [Scope.Acquitted] names.
func (a *Allowance) Acquit() { a.allowed = max(a.allowed, a.reached) }
