package uplift

import (
	"math"
	"time"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Leaving out the requests that have no outcome is sound only if the plan has no say in which
// those are. This file looks for signs that it has.
const (
	// unevenSigmas is how clearly the arms must differ in how many outcomes they get. The running
	// estimate is looked at every second, so it asks for more.
	unevenSigmas, runningUnevenSigmas = 3, 4
	// Outcomes look like events if under rareShare of them are zero or less, and either they are
	// all equal or over silentShare of the requests have none.
	rareShare, silentShare = 0.001, 1.0 / 3
	// suspectSigmas is a difference between the arms that may yet turn out to be real.
	suspectSigmas   = 1
	answersHalfLife = 10 * time.Minute
)

// Cause words a bias for people. It is empty for none.
func Cause(b ebbv1.Bias) string {
	switch b {
	case ebbv1.Bias_BIAS_NONE:
		return ""
	case ebbv1.Bias_BIAS_EVENTS_ONLY:
		return "Outcomes are missing, and all those recorded are positive, as when only clicks are posted. " +
			"Set measure.missing_outcome: zero if silence means 0, or unknown if outcomes are lost at random."
	}
	return "The plan changes how many requests get an outcome, so leaving out those with a missing outcome would bias the estimate. " +
		"Set measure.missing_outcome: zero if silence means 0, or else record an outcome for every request."
}

const noOutcomes = "No outcome has been recorded."

// BiasOf is what keeps an estimate from being used. atRandom is the operator's word that outcomes go
// missing at random. That settles what silence means, but does not outweigh arms that differ.
func BiasOf(e *ebbv1.Estimate, atRandom bool) ebbv1.Bias { return excuse(e.GetBias(), atRandom) }

func excuse(b ebbv1.Bias, atRandom bool) ebbv1.Bias {
	if atRandom && b == ebbv1.Bias_BIAS_EVENTS_ONLY {
		return ebbv1.Bias_BIAS_NONE
	}
	return b
}

// answers describes the outcomes that a segment's requests get.
type answers struct {
	Requests, Outcomes, NotPositive float64
	Last                            float64
	Vary                            bool
	// An Estimator also keeps how many requests have come since the last outcome, and when it last faded the rest.
	Awaited float64
	Faded   time.Duration
}

func (a *answers) add(r *Record) {
	a.Requests += indicator(r.First)
	if r.HasOutcome {
		a.Vary = a.Vary || a.Outcomes > 0 && r.Outcome != a.Last
		a.Outcomes, a.NotPositive, a.Last = a.Outcomes+1, a.NotPositive+indicator(r.Outcome <= 0), r.Outcome
	}
}

// follow comes before add where records are in order of arrival. Requests since the last outcome
// are not taken for missing, since the next batch may answer them all.
func (a *answers) follow(now time.Duration, r *Record) {
	if !r.HasOutcome {
		a.Awaited += indicator(r.First)
		return
	}
	if now-a.Faded > answersHalfLife && a.Outcomes > curveMemory {
		a.Requests, a.Outcomes, a.NotPositive, a.Faded = (a.Requests+a.Awaited)/2, a.Outcomes/2, a.NotPositive/2, now
	}
	a.Awaited = 0
}

// bias gives the stronger of the two signs, given whether the arms are uneven.
func (a *answers) bias(uneven bool) ebbv1.Bias {
	requests := a.Requests - a.Awaited
	missing := requests - a.Outcomes
	switch {
	case uneven:
		return ebbv1.Bias_BIAS_UNEVEN
	case a.NotPositive < rareShare*a.Outcomes && (missing > silentShare*requests || missing > 0 && !a.Vary):
		return ebbv1.Bias_BIAS_EVENTS_ONLY
	}
	return ebbv1.Bias_BIAS_NONE
}

// turnout compares how many of two arms' requests get an outcome. Its figures are weighted.
type turnout [2]struct{ requests, outcomes, squares, heaviest float64 }

func (t *turnout) add(r *Record, secondArm bool, weight float64) {
	arm := &t[int(indicator(secondArm))]
	if r.First {
		arm.requests, arm.squares, arm.heaviest = arm.requests+weight, arm.squares+weight*weight, max(arm.heaviest, weight)
	}
	arm.outcomes += weight * indicator(r.HasOutcome)
}

// uneven forgives each arm one request, since a few missing outcomes are far from normally distributed.
func (t *turnout) uneven() bool {
	rate := (t[0].outcomes + t[1].outcomes) / (t[0].requests + t[1].requests)
	gap, variance := math.Abs(t[0].outcomes/t[0].requests-t[1].outcomes/t[1].requests), 0.0
	for _, arm := range t {
		gap -= arm.heaviest / arm.requests
		variance += rate * (1 - rate) * arm.squares / (arm.requests * arm.requests)
	}
	return gap > unevenSigmas*math.Sqrt(variance)
}
