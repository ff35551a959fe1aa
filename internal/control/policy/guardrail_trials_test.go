package policy

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/ops/config"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

// A guardedOutcome gives a request's outcome, which is not posted if it is zero, and how many seconds late it comes.
type guardedOutcome func(r *rand.Rand, second int, treated bool) (outcome float64, delay int)

// A guardrailTrial joins an estimator to the withdrawals. The plan serves 85% of requests, or 5% while it is withdrawn.
type guardrailTrial struct {
	tolerated     float64
	missingIsZero bool
	outcome       guardedOutcome
	// turns is how often the plan should be withdrawn or return.
	turns int
}

const trialSeconds, trialRate = 300, 600

// run returns the seconds at which the plan was withdrawn or returned.
func (c guardrailTrial) run(seed uint64) (turns []int) {
	cfg := &config.Config{Plans: []config.Plan{{Name: "p", Guardrails: []config.Guardrail{{Outcome: "o", ToleratedLoss: c.tolerated}}}}}
	random, e, due, w := rand.New(rand.NewPCG(seed, 7)), uplift.New(c.missingIsZero), map[int][]uplift.Record{}, withdrawals{}
	for second := 1; second <= trialSeconds; second++ {
		now, chance := time.Duration(second)*time.Second, []float64{0.85, 0.05}[len(w)]
		for range trialRate {
			treated := random.Float64() < chance
			a := token.Assignment{Issued: int64(second), Plan: "p", Probability: chance, SampleRate: 1, Treated: treated, Delivered: treated}
			e.Observe(now, &uplift.Record{Assignment: a, First: true})
			if y, delay := c.outcome(random, second, treated); y != 0 {
				due[second+delay] = append(due[second+delay], uplift.Record{Assignment: a, HasOutcome: true, Name: "o", Outcome: y})
			}
		}
		for _, r := range due[second] {
			e.Observe(now, &r)
		}
		delete(due, second)
		verdicts := e.Guardrails(map[string]float64{"p": c.tolerated})
		for _, v := range verdicts {
			v.Outcome = "o"
		}
		if w.guard(cfg, verdicts); len(w) != len(turns)%2 {
			turns = append(turns, second)
		}
	}
	return turns
}

// complaints come to a share of requests. Between two times, the plan adds to it.
func complaints(share, added float64, from, until int) guardedOutcome {
	return func(r *rand.Rand, second int, treated bool) (float64, int) {
		if treated && second >= from && second <= until {
			return -math.Floor(r.Float64() + share + added), 0
		}
		return -math.Floor(r.Float64() + share), 0
	}
}

// views of about 10 s come to 30% of requests. The plan lengthens those, and adds a share of others with their own length.
func views(longer, added, length float64) guardedOutcome {
	return func(r *rand.Rand, _ int, treated bool) (float64, int) {
		switch u := r.Float64(); {
		case treated && u < 0.3:
			return 10 + longer + r.NormFloat64(), 0
		case u < 0.3:
			return 10 + r.NormFloat64(), 0
		case treated && u < 0.3+added:
			return length, 0
		}
		return 0, 0
	}
}

// then changes to another outcome at a time.
func (o guardedOutcome) then(from int, next guardedOutcome) guardedOutcome {
	return func(r *rand.Rand, second int, treated bool) (float64, int) {
		if second >= from {
			return next(r, second, treated)
		}
		return o(r, second, treated)
	}
}

// late delays a share of the outcomes from a time on.
func (o guardedOutcome) late(from int, share float64, by int) guardedOutcome {
	return o.then(from, func(r *rand.Rand, second int, treated bool) (float64, int) {
		y, _ := o(r, second, treated)
		return y, by * int(r.Float64()+share)
	})
}

func (o guardedOutcome) batched(every int) guardedOutcome {
	return func(r *rand.Rand, second int, treated bool) (float64, int) {
		y, _ := o(r, second, treated)
		return y, every - second%every
	}
}

func guardrailTrials() map[string]guardrailTrial {
	always := func(share, added float64) guardedOutcome { return complaints(share, added, 0, trialSeconds) }
	fewerClicks := guardedOutcome(func(r *rand.Rand, second int, treated bool) (float64, int) {
		y, _ := always(0.4, -0.2)(r, second, treated)
		return -y, 0
	})
	skewed := func(r *rand.Rand, _ int, treated bool) (float64, int) {
		seconds := 10 * math.Exp(r.NormFloat64()) * math.Floor(r.Float64()+0.3)
		if treated {
			seconds *= 0.7
		}
		return seconds, 0
	}
	return map[string]guardrailTrial{
		"none at baseline":             {0.001, true, always(0, 0.03), 1},
		"rare":                         {0.001, true, always(0.0005, 0.03), 1},
		"rare, near the limit":         {0.004, true, always(0.004, 0.014), 1},
		"frequent":                     {0.001, true, always(0.02, 0.2), 1},
		"batched":                      {0.001, true, always(0.02, 0.2).batched(30), 1},
		"batched, a wide limit":        {0.1, true, always(0.02, 0.2).batched(30), 1},
		"turn late":                    {0.001, true, always(0.02, 0.2).late(50, 1, 60), 1},
		"turn late, none at baseline":  {0.1, true, always(0, 0.2).late(50, 1, 60), 1},
		"recording stops":              {0.1, true, always(0.02, 0.2).late(50, 1, trialSeconds), 1},
		"most recording stops":         {0.1, true, always(0.05, 0.2).late(50, 0.8, trialSeconds), 1},
		"most clicks turn late":        {0.1, true, fewerClicks.late(80, 0.8, 100), 1},
		"harm after a good past":       {0.05, true, complaints(0.05, 0.2, 150, trialSeconds), 1},
		"the same, and then silence":   {0.05, true, complaints(0.05, 0.3, 150, trialSeconds).late(190, 1, trialSeconds), 1},
		"mended":                       {0.05, true, complaints(0.02, 0.2, 0, 60), 2},
		"mended, batched":              {0.05, true, complaints(0.02, 0.2, 0, 120).batched(30), 2},
		"mended, late":                 {0.05, true, complaints(0.02, 0.2, 0, 120).late(0, 1, 20), 2},
		"mended, and then silence":     {0.05, true, complaints(0.02, 0.5, 0, 100).late(230, 1, trialSeconds), 2},
		"at the limit, rare":           {0.001, true, always(0, 0.001), 0},
		"at the limit, frequent":       {0.05, true, always(0.1, 0.05), 0},
		"at the limit, batched":        {0.05, true, always(0.1, 0.05).batched(30), 0},
		"at the limit, turn late":      {0.05, true, always(0.1, 0.05).late(50, 0.5, 60), 0},
		"adds short views":             {0.5, false, views(0, 0.2, 4), 0},
		"adds short views, batched":    {0.5, false, views(0, 0.2, 4).batched(30), 0},
		"adds short views, late":       {0.5, false, views(0, 0.2, 4).late(0, 1, 20), 0},
		"adds a few short views":       {0.1, false, views(0, 0.03, 1), 0},
		"begins to add short views":    {0.5, false, views(0, 0, 0).then(200, views(0, 0.2, 4)), 0},
		"shortens views":               {0.5, false, views(-1, 0, 0), 1},
		"shortens views, turn late":    {0.5, false, views(-1, 0, 0).late(100, 1, 60), 1},
		"shortens views and adds some": {0.5, false, views(-6, 0.05, 4), 1},
		"added views hide the loss":    {0.5, false, views(-3, 0, 0).then(60, views(-3, 0.3, 13)), 1},
		"shortens skewed views":        {0.5, false, skewed, 1},
		"views are mended":             {1, false, views(-2, 0, 0).then(60, views(0, 0, 0)), 2},
	}
}

func TestAGuardrailWithdrawsAndRestoresOnlyOnEvidence(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for name, c := range guardrailTrials() {
		if turns := c.run(1); len(turns) != c.turns {
			t.Errorf("%s: the plan was withdrawn or returned at %v s, want %d such turns", name, turns, c.turns)
		}
	}
}

// BenchmarkGuardrails runs one seed in each iteration, and counts the runs with too many turns and too few.
func BenchmarkGuardrails(b *testing.B) {
	for name, c := range guardrailTrials() {
		b.Run(name, func(b *testing.B) {
			runs := map[string]float64{"false": 0, "missed": 0, "wrong-at-end": 0}
			var last []int
			for seed := uint64(100); b.Loop(); seed++ {
				turns := c.run(seed)
				runs["wrong-at-end"] += float64((len(turns) + c.turns) % 2)
				switch {
				case len(turns) > c.turns:
					runs["false"]++
				case len(turns) < c.turns:
					runs["missed"]++
				case c.turns > 0:
					last = append(last, turns[c.turns-1])
				}
			}
			if slices.Sort(last); len(last) > 0 {
				runs["median-s"] = float64(last[len(last)/2])
			}
			for unit, n := range runs {
				b.ReportMetric(n, unit)
			}
		})
	}
}
