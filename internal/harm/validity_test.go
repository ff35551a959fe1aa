package harm

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
)

// A noise gives a slice's level. It may know all that the trial has done and will do, but for the tosses of the present turn and later ones.
type noise func(dice *rand.Rand, slice int64, t *Trial) float64

// noises are made afresh for each run.
func noises() map[string]noise {
	var walk, spike, mimic float64
	return map[string]noise{
		"heavy tails": func(d *rand.Rand, _ int64, _ *Trial) float64 { return clip(0.1*d.NormFloat64()/d.NormFloat64(), 3) },
		"a random walk": func(d *rand.Rand, _ int64, _ *Trial) float64 {
			walk = 0.995*walk + 0.1*d.NormFloat64()
			return walk
		},
		"a square wave": func(d *rand.Rand, slice int64, _ *Trial) float64 { return float64(slice/3%2) + 0.01*d.NormFloat64() },
		"spikes that end when the breaker opens": func(d *rand.Rand, slice int64, t *Trial) float64 {
			if slice%100 == 50 {
				spike = 2
			} else if t.schedule.At(slice).Off == 1 {
				spike = max(spike-0.7, 0)
			}
			return spike + 0.03*d.NormFloat64()
		},
		// This is harm in all but name: it follows the work that is expected, and fools any comparison of before and after.
		"one that follows the odds": func(d *rand.Rand, slice int64, t *Trial) float64 {
			p, size := t.schedule.At(slice), float64(slice/300%2)
			mimic = size * (1 - p.Off) * p.dose(allOn, "a")
			if d.Float64() < 0.3 {
				mimic = size * float64(d.IntN(2))
			}
			return mimic + 0.03*d.NormFloat64()
		},
	}
}

// endure returns the verdicts of some slices of noise, and the share of the work that was lost while no plan was convicted.
func endure(n noise, seed uint64, slices int64) (verdicts int, lost float64) {
	t, dice := New(Config{Seed: seed, Routine: 0.01, Breaker: true}), rand.New(rand.NewPCG(seed, 9))
	for slice := range slices {
		level := n(dice, slice, t)
		if cuts := t.Levels(); len(cuts) > 0 && cuts[0].Level == 1 {
			lost += (1 - t.schedule.Dose(slice, "a")) / float64(slices)
		}
		t.Observe(Reading{
			Slice: slice, Plans: []Use{{Plan: "a", Wanted: 1, Allowed: 1}},
			Endpoints: []Endpoint{{Name: "feed", Times: Times{{0.02 * math.Exp(level), 100}}, Sizes: 100}},
			Losses:    []Loss{{Name: "stolen time", Share: min(0.02*math.Exp(level), 1)}},
		}, slice+3)
	}
	return t.Verdicts(), lost
}

func TestNoNoiseBringsMoreVerdictsOrTestsThanTheirBounds(t *testing.T) {
	const slices = 600 * second
	runs := slowtest.Seeds(60)
	for name := range noises() {
		var verdicts, lost float64
		for seed := range runs {
			v, l := endure(noises()[name], seed, slices)
			verdicts, lost = verdicts+float64(v), lost+l/float64(runs)
		}
		bound, mostLost := float64(runs)*(mostPurse+slices*falseVerdicts), (mostCredit+mostOpen)/slices+creditRate+openRate
		t.Logf("%s: %g verdicts in %d runs of 10 minutes, with a bound of %.1f; %.1f%% of the work lost", name, verdicts, runs, bound, 100*lost)
		if verdicts > bound+3*math.Sqrt(bound) {
			t.Errorf("%s: %g verdicts, and at most %.1f were to be expected", name, verdicts, bound)
		}
		if lost > mostLost {
			t.Errorf("%s: tests lost %.3f of the work, and may lose %.3f", name, lost, mostLost)
		}
	}
}

// The bound on verdicts is this identity: whatever was observed, a bet is worth on average what it was before the toss.
func TestABetIsFairWhateverWasObserved(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for round := range 60 {
		var w work
		w.hear([]Use{{Plan: "a", Wanted: 1, Allowed: 1}, {Plan: "b", Wanted: 2, Allowed: 0.7}, {Plan: "c", Wanted: 0.3, Allowed: 1, Apart: true}}, true)
		p := &Phase{Length: int64(1 + round%5), Off: 0.1 + 0.5*dice.Float64(), Apart: 0.3 * float64(round%2), Plans: threePlans}
		s := newSignal("feed", kind(round%3))
		s.restart(&w)
		for range 10 {
			s.now = observation{level: dice.ExpFloat64(), noise: 1}
			s.observe(&w)
		}
		exposures := make([][][]float64, p.arms())
		s.open(&w)
		for range p.Length {
			s.bet.turn.observations = append(s.bet.turn.observations, observation{level: dice.ExpFloat64(), noise: 1})
			for a := range p.arms() {
				before := w.exposures
				if n := len(exposures[a]); n > 0 {
					before = exposures[a][n-1]
				}
				exposures[a] = append(exposures[a], w.expose(before, p, a))
			}
		}
		var mean, moved float64
		guess := s.bet.turn
		for a := range p.arms() {
			s.bet = bet{worth: 1, turn: guess}
			s.settle(p, a, exposures)
			mean, moved = mean+p.chance(a)*s.bet.worth, moved+math.Abs(s.bet.worth-1)
		}
		if math.Abs(mean-1) > 1e-9 || moved == 0 {
			t.Errorf("round %d: a bet of 1 is worth %g on average, and moved by %g", round, mean, moved)
		}
	}
}
