package check

import (
	"time"

	"github.com/lanternfeed/ebb/lab/report"
)

// Unheld is a test of latency that is broken or inconclusive, with its window in the first pair that has it.
type Unheld struct {
	report.LatencyTest
	Begins, Ends time.Duration
}

// Unheld returns all those that the verdict rests on. A report has only the worst few.
func (j *Judge) Unheld() (all []Unheld) {
	tests, _ := j.runTests(j.latencies(), false)
	for _, t := range tests {
		for _, gate := range t.gates {
			if t.judged && gate.Status != report.Hold {
				all = append(all, Unheld{gate, t.parts[0].begins, t.parts[0].ends})
			}
		}
	}
	return all
}
