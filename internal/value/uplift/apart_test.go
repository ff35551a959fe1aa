package uplift_test

import (
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAnotherServicesLargerOutcomesHideNoHarm(t *testing.T) {
	w := newTown(false)
	w.run(40, func() {}, crowd{perSecond: 300, chance: 0.85, base: 0.3, gain: -0.2}, crowd{plan: "video", perSecond: 600, chance: 0.85, base: 120, noise: 40})
	if e := w.estimate(); !w.condemned() || math.Abs(e.Uplift+0.2) > 0.05 {
		t.Errorf("a loss of 0.2 reads as %v", e)
	}
}

func TestAnotherServicesSilenceWithholdsNoEstimate(t *testing.T) {
	w := newTown(false)
	w.run(20, func() {}, crowd{perSecond: 300, chance: 0.85, base: 120, gain: -20}, crowd{plan: "search", perSecond: 600, chance: 0.85, silent: true})
	if e := w.estimate(); e.Bias != ebbv1.Bias_BIAS_NONE || !w.condemned() {
		t.Errorf("the controller is told %v", e)
	}
	if v := w.tally.Plans()[0]; v.Uplift == nil || math.Abs(v.Uplift.Estimate+20) > 1 {
		t.Errorf("the report has %+v", v)
	}
}

func TestOtherServicesSegmentsEraseNoEvidence(t *testing.T) {
	slowtest.Sweep(t)
	w := newTown(false)
	const bursts, burst = 8, 80
	for range bursts {
		w.run(1, func() {}, crowd{perSecond: burst, chance: 0.5, base: 5, gain: -1})
		w.now += 6 * time.Second
		for i := range uplift.MaxCells + 1000 {
			a := token.Assignment{Issued: int64(w.now / time.Second), Segment: strconv.Itoa(i % 128), Plan: strconv.Itoa(i / 128), Probability: 0.5, Treated: true, SampleRate: 1}
			w.Observe(w.now, &uplift.Record{Assignment: a, First: true})
		}
	}
	if e := w.estimate(); !w.condemned() || e.Treated+e.Untreated < (bursts-1)*burst {
		t.Errorf("%d requests read as %v", bursts*burst, e)
	}
}
