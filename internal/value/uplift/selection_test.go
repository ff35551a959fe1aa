package uplift_test

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A crowd is some of a segment's requests, which get a plan with one chance and are all changed alike.
type crowd struct {
	plan                            string
	perSecond                       int
	chance, hint, base, gain, noise float64
	silent                          bool
}

type town struct {
	*uplift.Estimator
	tally  *uplift.Tally
	random *rand.Rand
	now    time.Duration
	seq    uint64
}

func newTown(missingIsZero bool) *town {
	return &town{Estimator: uplift.New(missingIsZero), tally: uplift.NewTally(missingIsZero), random: rand.New(rand.NewPCG(1, 2))}
}

// run calls look after every second.
func (w *town) run(seconds int, look func(), crowds ...crowd) {
	for range seconds {
		w.now += time.Second
		var records []uplift.Record
		for _, c := range crowds {
			for range c.perSecond {
				w.seq++
				a := token.Assignment{ID: token.ID{Seq: w.seq}, Issued: int64(w.now / time.Second), Plan: cmp.Or(c.plan, "p"), Probability: c.chance, Hint: c.hint, SampleRate: 1}
				y := c.base + cmp.Or(c.noise, 0.3)*w.random.NormFloat64()
				if w.random.Float64() < c.chance {
					a.Treated, a.Delivered, y = true, true, y+c.gain
				}
				records = append(records, uplift.Record{Assignment: a, First: true, HasOutcome: !c.silent, Outcome: y})
			}
		}
		for _, i := range w.random.Perm(len(records)) {
			w.Observe(w.now, &records[i])
			_ = w.tally.Add(&records[i])
		}
		look()
	}
}

func (w *town) estimate() *ebbv1.Estimate {
	for _, e := range w.Estimates().Estimates {
		if e.Plan == "p" {
			return e
		}
	}
	return &ebbv1.Estimate{}
}

func (w *town) condemned() bool { return uplift.Harms(w.estimate()) && !uplift.TooEarly(w.estimate()) }

func (w *town) acquitted() bool { return w.estimate().Low > 0 && !w.estimate().Unproven }

func (w *town) verdict(tolerated float64) *ebbv1.GuardrailVerdict {
	return append(w.Guardrails(map[string]float64{"p": tolerated}), nil)[0]
}

func TestAPlanIsNotCondemnedForRequestsThatItsHintsKeepItFrom(t *testing.T) {
	w := newTown(false)
	w.run(90, func() {
		if w.condemned() {
			t.Fatalf("after %v: %v", w.now, w.estimate())
		}
	}, crowd{perSecond: 150, chance: 0.98, hint: 1, base: 5, gain: 1}, crowd{perSecond: 1350, chance: 0.01, hint: -1, base: 5, gain: -1})
	if uplift.TooEarly(w.estimate()) {
		t.Errorf("the fitted line goes unused: %v", w.estimate())
	}
}

func TestHarmToTheServedIsNotOffsetByRequestsThatAreOnlyExplored(t *testing.T) {
	w := newTown(false)
	small, large := crowd{perSecond: 200, chance: 0.66, base: 5, gain: -0.5}, crowd{perSecond: 1300, chance: 0.01, base: 5, gain: 3}
	if w.run(40, func() {}, small, large); !w.condemned() || w.acquitted() {
		t.Fatalf("it is kept: %v", w.estimate())
	}
	small.chance = 0.01
	w.run(120, func() {
		if w.acquitted() {
			t.Fatalf("exploration brings it back after %v: %v", w.now, w.estimate())
		}
	}, small, large)
	small.gain, large.gain = 1, 4.5
	if w.run(120, func() {}, small, large); !w.acquitted() {
		t.Errorf("it does not return once it helps them all: %v", w.estimate())
	}
}

func TestAGuardrailBindsTheRepliesThatWereServed(t *testing.T) {
	w := newTown(true)
	top, rest := crowd{perSecond: 150, chance: 0.95, base: -1, gain: -0.5}, crowd{perSecond: 1650, chance: 0.01, base: -1}
	if w.run(60, func() {}, top, rest); !w.verdict(0.3).GetBroken() {
		t.Fatalf("a loss of 0.45 a reply: %v", w.verdict(0.3))
	}
	top.chance = 0.01
	w.run(120, func() {
		if w.verdict(0.3).GetKept() {
			t.Fatalf("exploration brings it back after %v", w.now)
		}
	}, top, rest)

	w = newTown(true)
	top.chance, top.gain, rest.gain = 0.95, 0, -1
	if w.run(60, func() {}, top, rest); !w.verdict(0.3).GetKept() {
		t.Errorf("a loss of 0.1 a reply: %v", w.verdict(0.3))
	}
}
