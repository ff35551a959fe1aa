package policy

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

func TestAHarmfulPlanIsWithdrawnFromMoreSegmentsThanTheTermsList(t *testing.T) {
	w, e := withModels(t, twoModels), uplift.New(false)
	w.hints, w.rate = nil, 3000
	w.segment = func() string { return fmt.Sprint(w.random.IntN(300)) }
	w.decided = func(d choose.Decision) {
		r := uplift.Record{Assignment: d.Assignment, First: true, HasOutcome: true, Outcome: 0.3 * w.random.NormFloat64()}
		if r.Delivered = d.Plan != nil; r.Delivered {
			r.Outcome--
		}
		if r.SampleRate > 0 {
			e.Observe(time.Duration(w.now), &r)
		}
	}
	for range 12 {
		w.run(3 * time.Second)
		w.brain.Estimates(w.now, e.Estimates())
	}
	w.within("the share that still gets it", w.run(2 * time.Second)["big"]/w.rate, 0, 0.07)
	w.notes("128 segments")
}
