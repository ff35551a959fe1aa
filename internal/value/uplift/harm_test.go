package uplift_test

import (
	"hash/maphash"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
)

// clicks come to 5% of requests, and from a time on to another share of the treated.
func clicks(perSecond, segments int, length, from time.Duration, share float64) upliftest.Vigil {
	return upliftest.Vigil{
		PerSecond: perSecond, Segments: segments, Holdout: 0.15, MissingIsZero: true, Length: length, LookEvery: max(4*time.Second, length/1440),
		Outcome: func(r *rand.Rand, now time.Duration, treated bool) (float64, float64) {
			if treated && now >= from {
				return math.Floor(r.Float64() + share), 2
			}
			return math.Floor(r.Float64() + 0.05), 2
		},
	}
}

// watching is posted when it ends, after about 30 s. The plan multiplies its worth and its length.
func watching(missingIsZero bool, worth, length float64) upliftest.Vigil {
	return upliftest.Vigil{
		PerSecond: 300, Segments: 1, Holdout: 0.15, MissingIsZero: missingIsZero, Length: 8 * time.Minute, LookEvery: 4 * time.Second,
		Outcome: func(r *rand.Rand, _ time.Duration, treated bool) (float64, float64) {
			seconds := 30 * math.Exp(r.NormFloat64()/2)
			if treated {
				return worth * seconds, length * seconds
			}
			return seconds, seconds
		},
	}
}

// recordedLate keeps only a share of the outcomes of the first 100 s of requests.
func recordedLate(v upliftest.Vigil, share float64) upliftest.Vigil {
	outcome := v.Outcome
	v.PerSecond, v.Length = 900, 5*time.Minute
	v.Outcome = func(r *rand.Rand, now time.Duration, treated bool) (float64, float64) {
		if now < 100*time.Second && r.Float64() >= share {
			return 0, 0
		}
		return outcome(r, now, treated)
	}
	return v
}

// refunds of 1 come to a share of requests after about 20 s, and purchases to 5% at once. The plan brings refunds in 3 s.
func refunds(untreatedShare, treatedShare float64) upliftest.Vigil {
	return upliftest.Vigil{
		PerSecond: 2000, Segments: 1, Holdout: 0.15, MissingIsZero: true, Length: 2 * time.Minute, LookEvery: 2 * time.Second,
		Outcome: func(r *rand.Rand, _ time.Duration, treated bool) (float64, float64) {
			switch spread := math.Exp(r.NormFloat64() / 2); {
			case r.IntN(20) == 0:
				return 1, 0
			case treated:
				return -math.Floor(r.Float64() + treatedShare), 3 * spread
			default:
				return -math.Floor(r.Float64() + untreatedShare), 20 * spread
			}
		},
	}
}

// rolledOut is watching for about 12 s. After two minutes, a new model multiplies it.
func rolledOut(factor float64) upliftest.Vigil {
	return upliftest.Vigil{
		PerSecond: 1500, Segments: 1, Holdout: 0.15, MissingIsZero: true, Length: 200 * time.Second, LookEvery: time.Second,
		Outcome: func(r *rand.Rand, now time.Duration, treated bool) (float64, float64) {
			seconds := 12 * math.Exp(0.3*r.NormFloat64())
			if treated && now >= 2*time.Minute {
				seconds *= factor
			}
			return seconds, seconds
		},
	}
}

// baskets gives every request an outcome: zero at once, or for 4% a purchase later. The plan multiplies purchases, and they take twice as long.
func baskets(factor float64) upliftest.Vigil {
	return upliftest.Vigil{
		PerSecond: 2000, Segments: 1, Holdout: 0.15, Length: 4 * time.Minute, LookEvery: 2 * time.Second,
		Outcome: func(r *rand.Rand, _ time.Duration, treated bool) (float64, float64) {
			switch delay := 10 * math.Exp(r.NormFloat64()/2); {
			case r.IntN(25) > 0:
				return 0, 0
			case treated:
				return 10 * factor, 2 * delay
			default:
				return 10, delay
			}
		},
	}
}

// deferred clicks come at once, but for a fifth that take about 30 s. The plan changes only that share.
func deferred(share float64) upliftest.Vigil {
	return upliftest.Vigil{
		PerSecond: 800, Segments: 1, Holdout: 0.15, MissingIsZero: true, Length: 3 * time.Minute, LookEvery: 2 * time.Second,
		Outcome: func(r *rand.Rand, _ time.Duration, treated bool) (float64, float64) {
			slow := 0.2
			if treated {
				slow = share
			}
			return math.Floor(r.Float64() + 0.3), math.Floor(r.Float64()+slow) * 30 * r.ExpFloat64()
		},
	}
}

func TestOnlyRealHarmIsProven(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for name, c := range map[string]struct {
		upliftest.Vigil
		harms bool
	}{
		"no effect in 16 segments":                 {clicks(640, 16, 5*time.Minute, 0, 0.05), false},
		"longer watching":                          {watching(true, 1.5, 1.5), false},
		"longer watching, missing is unknown":      {watching(false, 1.2, 1.2), false},
		"the same outcomes, later":                 {watching(true, 1, 2), false},
		"longer watching, none recorded at first":  {recordedLate(watching(true, 1.5, 1.5), 0), false},
		"longer watching, few recorded at first":   {recordedLate(watching(true, 1.5, 1.5), 0.002), false},
		"shorter watching, none recorded at first": {recordedLate(watching(true, 0.8, 0.8), 0), true},
		"the same refunds, sooner":                 {refunds(0.5, 0.5), false},
		"more refunds, sooner":                     {refunds(0.5, 0.6), true},
		"a new model doubles watching":             {rolledOut(2), false},
		"a new model halves watching":              {rolledOut(0.5), true},
		"smaller baskets, later":                   {baskets(0.5), true},
		"the same clicks, more of them slow":       {deferred(0.5), false},
		"shorter watching":                         {watching(true, 0.8, 0.8), true},
		"shorter watching, missing is unknown":     {watching(false, 0.8, 1), true},
		"worse and later":                          {watching(true, 0.8, 1.5), true},
		"clicks halve":                             {clicks(1500, 1, 5*time.Minute, 2*time.Minute, 0.025), true},
	} {
		for seed := range uint64(2) {
			if _, at := c.Run(seed); (at > 0) != c.harms {
				t.Errorf("%s, seed %d: harm proven at %v", name, seed, at)
			}
		}
		c.Crowd = uplift.MaxNamedCells
		if _, at := c.Run(2); (at > 0) != c.harms {
			t.Errorf("%s, with the least detail: harm proven at %v", name, at)
		}
	}
}

func TestQuickZerosDoNotVouchForSlowPurchases(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	v := baskets(1.2)
	v.PerSecond, v.Length = 800, 40*time.Second
	for seed := range uint64(10) {
		if _, at := v.Run(seed); at > 0 {
			t.Errorf("seed %d: harm proven at %v", seed, at)
		}
	}
}

// uploaded has a plan halve clicks after five minutes. Just then, a share of all earlier clicks is uploaded.
func uploaded(share float64) upliftest.Vigil {
	const turn = 5 * time.Minute
	return upliftest.Vigil{
		PerSecond: 500, Segments: 1, Holdout: 0.15, MissingIsZero: true, Length: turn + 2*time.Minute, LookEvery: 4 * time.Second,
		Outcome: func(r *rand.Rand, now time.Duration, treated bool) (float64, float64) {
			if treated && now >= turn {
				return math.Floor(r.Float64() + 0.2), 0
			}
			return math.Floor(r.Float64() + 0.4), math.Floor(r.Float64()+share) * max(turn-now, 0).Seconds()
		},
	}
}

func TestALateUploadHidesNoHarmThatItCouldNotUndo(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for seed := range uint64(3) {
		if _, at := uploaded(0.25).Run(seed); at < 5*time.Minute {
			t.Errorf("seed %d: harm proven at %v", seed, at)
		}
	}
}

// Until the next upload, a plan that halves clicks gives the very records of one that moves half of them into
// that upload. So no rule can withdraw the first sooner and spare the second.
func TestAfterALargeLateUploadOnlyWaitingTellsHarmFromDelay(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	const turn, next = 5 * time.Minute, 8 * time.Minute
	run := func(harmless bool) (digest uint64, proven time.Duration) {
		v := uploaded(0.6)
		before := v.Outcome
		v.Length, v.Outcome = 2*turn, func(r *rand.Rand, now time.Duration, treated bool) (float64, float64) {
			if !treated || now < turn {
				return before(r, now, treated)
			}
			u := r.Float64()
			if harmless && u < 0.2 {
				return 1, (next - turn - (now-turn)%(next-turn)).Seconds()
			}
			return math.Floor(u + 0.2), 0
		}
		v.Saw = func(now time.Duration, r *uplift.Record) {
			if now < next {
				digest = 31*digest + uint64(now) + maphash.Comparable(digestSeed, *r)
			}
		}
		_, proven = v.Run(1)
		return digest, proven
	}
	harmful, withdrawn := run(false)
	harmless, wronged := run(true)
	if harmful != harmless {
		t.Error("the records differ before the next upload")
	}
	if withdrawn < next || wronged != 0 {
		t.Errorf("the harmful plan was withdrawn at %v, and the harmless one at %v", withdrawn, wronged)
	}
}

var digestSeed = maphash.MakeSeed()

func TestHarmThatHasEndedIsNoProof(t *testing.T) {
	s := newStream(1, false, -1)
	if s.run(120); s.estimate(t).HarmUnproven {
		t.Fatal(s.estimate(t))
	}
	s.gain = 1
	if s.run(30); !s.estimate(t).HarmUnproven {
		t.Error(s.estimate(t))
	}
}

// BenchmarkWithdrawals runs one seed in each iteration, and compares the 95% interval with the bound.
func BenchmarkWithdrawals(b *testing.B) {
	for name, v := range map[string]upliftest.Vigil{
		"helpful-hour":  clicks(1500, 1, time.Hour, 0, 0.0515),
		"harmless-day":  clicks(40, 4, 24*time.Hour, 0, 0.05),
		"loses-a-fifth": clicks(1500, 1, time.Hour, 0, 0.04),
		"skewed-day": {PerSecond: 20, Segments: 1, Holdout: 0.02, Length: 24 * time.Hour, LookEvery: time.Minute,
			Outcome: func(r *rand.Rand, _ time.Duration, _ bool) (float64, float64) {
				return math.Exp(1.5 * r.NormFloat64()), 60 * r.ExpFloat64()
			}},
		"loses-later": clicks(1500, 1, time.Hour, 10*time.Minute, 0.04),
	} {
		measure := func(b *testing.B) {
			times := map[string][]time.Duration{}
			for seed := uint64(100); b.Loop(); seed++ {
				interval, proven := v.Run(seed)
				times["interval"], times["bound"] = append(times["interval"], interval), append(times["bound"], proven)
			}
			for rule, all := range times {
				all = slices.DeleteFunc(all, func(at time.Duration) bool { return at == 0 })
				b.ReportMetric(float64(len(all)), rule+"-runs")
				if slices.Sort(all); len(all) > 0 {
					b.ReportMetric(all[len(all)/2].Seconds(), rule+"-median-s")
				}
			}
		}
		b.Run(name, measure)
		v.Crowd = uplift.MaxNamedCells
		b.Run("crowded-"+name, measure)
	}
}
