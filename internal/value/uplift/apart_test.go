package uplift_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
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

// This is expected to fail: journal/bugs/bug-other-services-erase-evidence-of-harm.md.
func TestEveryCellWithinTheLimitsKeepsItsEvidence(t *testing.T) {
	slowtest.Sweep(t)
	const cells = 3 * 16 * 128 // Of three services.
	e, random := uplift.New(false), rand.New(rand.NewPCG(1, 2))
	for i := range cells * 30 {
		a := token.Assignment{Segment: strconv.Itoa(i / 30 % 128), Plan: strconv.Itoa(i / 30 / 128), Probability: 0.5, Treated: i%2 == 0, Delivered: i%2 == 0, SampleRate: 1}
		e.Observe(time.Second, &uplift.Record{Assignment: a, First: true, HasOutcome: true, Outcome: random.NormFloat64()})
	}
	got := len(e.Estimates().Estimates)
	knownbug.Shows(t, got <= uplift.MaxCells, fmt.Sprintf("%d of %d cells have an estimate", got, cells))
}

// This is expected to fail: journal/bugs/bug-second-service-gets-estimate-withheld.md.
func TestTheStickyHoldoutIsOneServices(t *testing.T) {
	tally := uplift.NewTally(true)
	for i := range uint64(4000) {
		a := token.Assignment{ID: token.ID{Seq: i + 1}, User: i, Sticky: i%10 < 2, SampleRate: 1}
		// Extra work adds 1 to each request of one service. The other records no such outcome.
		_ = tally.Add(&uplift.Record{Assignment: a, First: true, HasOutcome: i%2 == 0 && !a.Sticky, Outcome: 1})
	}
	got := tally.Sticky()[0].Difference
	knownbug.Shows(t, got.High < 1, fmt.Sprintf("a gain of 1 shows as %+v", *got))
}
