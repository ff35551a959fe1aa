package check

import (
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

const (
	// Any capWindow may draw capAllowance's worth of the cap.
	capWindow    = 5 * time.Second
	capAllowance = 6 * time.Second
	capStep      = time.Millisecond
)

// draws holds the extra candidates generated in each capStep.
type draws []int64

func newDraws(s *scenario.Scenario) draws {
	return make(draws, (s.DurationS.Duration()+capWindow)/capStep)
}

func (d draws) observe(w *raw.Work) {
	if w.Stage == scenario.StageUpstream {
		d[min(max(int(w.Start/capStep), 0), len(d)-1)] += int64(w.Candidates)
	}
}

func (d draws) most() float64 {
	const width = int(capWindow / capStep)
	var sum, most int64
	for i, n := range d {
		if sum += n; i >= width {
			sum -= d[i-width]
		}
		most = max(most, sum)
	}
	return float64(most)
}

func (j *Judge) judgeCap(r *report.Report) {
	var most float64
	var unwitnessed int
	for _, p := range j.pairs {
		most, unwitnessed = max(most, p.mostDrawn), unwitnessed+p.unwitnessed
	}
	allowed := j.pairs[0].fleet.Cap() * ranking.PerSize * capAllowance.Seconds()
	r.CapUse = ratio(most, allowed)
	const drew = "The busiest 5 s drew %s extra candidates, of the %s allowed."
	switch {
	case most > allowed:
		rule(r, report.Cap, report.Broken, drew, report.Count(int(most)), report.Count(int(allowed)))
	case unwitnessed > 0:
		rule(r, report.Cap, report.Inconclusive, "The workers' logs are incomplete: they have nothing for %s enhanced replies.", report.Count(unwitnessed))
	case most == 0:
		rule(r, report.Cap, report.NotExercised, "No extra candidates were drawn.")
	default:
		rule(r, report.Cap, report.Hold, drew, report.Count(int(most)), report.Count(int(allowed)))
	}
}
