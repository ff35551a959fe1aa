package policy

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func bigIn(segment string, low, high float64) *pb.Estimate {
	return &pb.Estimate{Segment: segment, Plan: "big", B: (low + high) / 2, Uplift: (low + high) / 2, Low: low, High: high}
}

// hear gives the brain estimates, and lets a tick pass with no traffic.
func (w *world) hear(estimates ...*pb.Estimate) {
	w.brain.Estimates(w.now, &pb.Estimates{Estimates: estimates})
	for range 2 {
		w.pass(tick)
	}
}

func (w *world) pass(d time.Duration) {
	w.now = w.now.Add(d)
	if w.out = w.brain.Advance(w.now); w.out.Save != nil {
		w.saved = proto.CloneOf(w.out.Save)
	}
}

// failOver replaces the leader, and lets the terms that it inherits run out.
func (w *world) failOver() {
	w.pass(saveEvery)
	w.brain = New(w.cfg, w.saved, w.now, 2)
	w.brain.Gates(w.now, w.gates)
	w.pass(maxHandover)
}

func (w *world) apply(text string) {
	w.cfg = w.parse(text)
	w.brain.SetConfig(w.now, w.cfg)
	w.pass(saveEvery)
}

func (w *world) withdrawn(segment string) bool {
	i := slices.IndexFunc(w.out.Terms.Segments, func(s *pb.SegmentTerms) bool { return strings.EqualFold(s.Name, segment) })
	return i >= 0 && w.out.Terms.Segments[i].Plans[0].Ceiling == 0
}

func TestOnlyEvidenceOfAGainEndsAWithdrawal(t *testing.T) {
	with := func(e *pb.Estimate, change func(*pb.Estimate)) *pb.Estimate {
		change(e)
		return e
	}
	for name, event := range map[string]func(w *world){
		"a wide estimate":     func(w *world) { w.hear(bigIn("rich", -100, 300)) },
		"no effect":           func(w *world) { w.hear(bigIn("rich", 0, 0)) },
		"a new ledger":        func(w *world) { w.hear() },
		"a gain by the prior": func(w *world) { w.hear(with(bigIn("rich", 1, 2), func(e *pb.Estimate) { e.Unproven = true })) },
		"only events": func(w *world) {
			w.hear(with(bigIn("rich", 1, 2), func(e *pb.Estimate) { e.Bias = pb.Bias_BIAS_EVENTS_ONLY }))
		},
		"lopsided outcomes": func(w *world) {
			w.hear(with(bigIn("rich", 1, 2), func(e *pb.Estimate) { e.Bias = pb.Bias_BIAS_UNEVEN }))
		},
		"a long lull":      func(w *world) { w.pass(2 * forgetAfter); w.run(time.Second) },
		"a failover":       func(w *world) { w.failOver(); w.hear() },
		"another spelling": func(w *world) { w.apply(strings.Replace(twoModels, "big", "Big", 1)); w.failOver(); w.hear() },
		"a state of 48a21cb": func(w *world) {
			w.saved.Withdrawals = nil
			w.brain = New(w.cfg, w.saved, w.now, 2)
			w.hear()
		},
		"a rollback": func(w *world) {
			w.apply(strings.Replace(twoModels, "mode:", "version: v2, mode:", 1))
			if w.hear(); w.withdrawn("rich") {
				t.Error("a new version does not start afresh")
			}
			w.failOver()
			w.apply(twoModels)
		},
	} {
		w := withModels(t, twoModels)
		w.rate, w.segment = 100, func() string { return "poor" }
		w.hear(bigIn("RICH", -2, -1))
		if event(w); !w.withdrawn("rich") {
			t.Errorf("%s brings the plan back", name)
		}
		if w.hear(bigIn("Rich", 1, 2)); w.withdrawn("rich") {
			t.Errorf("after %s, a plan that recovers does not return", name)
		}
	}
}

func TestHarmThatOnlyLopsidedOutcomesShowedIsForgiven(t *testing.T) {
	for _, confirmed := range []bool{false, true} {
		w, e := withModels(t, twoModels), bigIn("rich", -2, -1)
		e.Suspect = true
		if w.hear(e); !w.withdrawn("rich") {
			t.Error("the plan is not withdrawn")
		}
		if confirmed {
			w.hear(bigIn("rich", -2, -1))
		}
		w.failOver()
		e.Bias = pb.Bias_BIAS_UNEVEN
		if w.hear(e); w.withdrawn("rich") != confirmed {
			t.Errorf("confirmed by whole data %v: withdrawn %v", confirmed, !confirmed)
		}
	}
}

func TestHarmOnAFewSecondsOfFewRepliesWithdrawsNothing(t *testing.T) {
	for _, c := range []struct {
		delivered uint64
		seconds   float64
		want      bool
	}{{300, 4, false}, {3000, 4, true}, {300, 16, true}} {
		w, e := newWorld(t, twoModels), bigIn("rich", -2, -1)
		w.run(time.Second)
		e.Delivered, e.WindowSeconds = c.delivered, c.seconds
		if w.hear(e); w.withdrawn("rich") != c.want {
			t.Errorf("%d replies in %v s: withdrawn is %v", c.delivered, c.seconds, !c.want)
		}
	}
}

func TestWhatLopsidedOutcomesCannotExplainIsActedOn(t *testing.T) {
	w, harm, gain := withModels(t, twoModels), bigIn("rich", -2, -1), bigIn("rich", 1, 2)
	harm.Bias, harm.Suspect, harm.HarmsAnyway = pb.Bias_BIAS_UNEVEN, true, true
	gain.Bias, gain.Suspect, gain.HelpsAnyway = pb.Bias_BIAS_UNEVEN, true, true
	if w.hear(harm); !w.withdrawn("rich") {
		t.Error("the plan is not withdrawn")
	}
	if w.hear(gain); w.withdrawn("rich") {
		t.Error("the plan does not return")
	}
}

func TestOnlyProvenHarmWithdrawsAPlan(t *testing.T) {
	for _, c := range []struct{ unproven, premature bool }{{true, false}, {false, true}, {false, false}} {
		w, e := withModels(t, twoModels), bigIn("rich", -2, -1)
		e.HarmUnproven, e.Premature = c.unproven, c.premature
		if w.hear(e); w.withdrawn("rich") == (c.unproven || c.premature) {
			t.Errorf("%+v: withdrawn is %v", c, w.withdrawn("rich"))
		}
	}
}

// This is expected to fail: journal/bugs/bug-withdrawals-past-5120-are-forgotten.md.
func TestAWithdrawalOutlastsAnyNumberOfEarlierOnes(t *testing.T) {
	outlasts := func(earlier int) bool {
		w := withModels(t, twoModels)
		w.rate = 200
		w.run(5 * time.Second)
		var gone []*pb.Estimate
		for i := range earlier {
			gone = append(gone, bigIn(fmt.Sprint("gone", i), -2, -1))
		}
		w.hear(gone...)
		w.hear(bigIn("rich", -2, -1))
		w.hear()
		w.run(5 * time.Second)
		return w.withdrawn("rich")
	}
	if !outlasts(uplift.MaxCells - 1) {
		t.Fatal("a withdrawal within the bound is lost")
	}
	knownbug.Shows(t, !outlasts(uplift.MaxCells), "the plan is back in a segment that it harms")
}
