package check

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
)

// leastPaid is the share of their true cost that enhanced replies must be seen to
// have used. It leaves room for work under way when a speed or a cost changes.
const leastPaid = 0.97

// muchStolen from one core is enough to put its queue over the latency limit. It changes no verdict.
const muchStolen = 50 * time.Millisecond

// pausesOff is how far the pauses that a real run made may be from those planned, before the report says so.
const pausesOff = 0.1

// reportNotes gives every pair's notes, and what would otherwise flatter the result unseen.
func (j *Judge) reportNotes(r *report.Report) {
	note := func(text string) {
		if !slices.Contains(r.Notes, text) {
			r.Notes = append(r.Notes, text)
		}
	}
	var paid, owed float64
	var overSplit int
	for _, p := range j.pairs {
		for _, text := range p.run.Notes {
			note(text)
		}
		for _, run := range []raw.Run{p.control, p.run} {
			if made := run.Pauses.Made.Seconds() / run.Pauses.Planned.Seconds(); math.Abs(made-1) > pausesOff {
				note(fmt.Sprintf("In pair %d, the %s run's pauses took %.0f%% of their planned time: the lab was too busy to keep them.", run.Pair, run.Arm, 100*made))
			}
			if s := run.Stolen; s.Worst >= muchStolen {
				note(fmt.Sprintf("In pair %d, the %s run's machine lost %.1f s of CPU to its hypervisor: at worst %d ms from %s in the second from %.0f s.",
					run.Pair, run.Arm, s.Total.Seconds(), s.Worst.Milliseconds(), s.Node, s.At.Seconds()))
			}
		}
		for _, o := range p.missed {
			note(fmt.Sprintf("In pair %d, the %s at %.1f s reached no node, so it tested nothing.", p.run.Pair, o.Kind, o.Start.Seconds()))
		}
		for _, s := range p.seconds {
			owed += s.owed
		}
		paid, overSplit = paid+p.paid, overSplit+p.overSplit
	}
	if r.PaidShare = ratio(paid, owed); r.PaidShare < leastPaid {
		note(fmt.Sprintf("Harvest is overstated: hosts that may run their stages logged only %.0f%% of the enhanced replies' true cost.", 100*r.PaidShare))
	}
	if overSplit > 0 {
		note(fmt.Sprintf("Harvest is overstated: %s enhanced replies had more parts than max_parallel_parts.", report.Count(overSplit)))
	}
}
