package harm_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternfeed/ebb/internal/harm"
	"github.com/lanternfeed/ebb/internal/harm/harmtest"
)

// A bench shows a cell's trial one endpoint, whose level is whatever a test makes of the time and the dose.
type bench struct {
	*harm.Trial
	dice  *rand.Rand
	slice int64
}

// settledBench has had half a minute of harmless work.
func settledBench(seed uint64) *bench {
	b := &bench{Trial: harm.New(harm.Config{Seed: seed, Breaker: true}), dice: rand.New(rand.NewPCG(seed, 1))}
	b.run(30, func(float64) (float64, float64) { return 0, 0 })
	return b
}

// run returns each slice's dose.
func (b *bench) run(seconds int, does func(dose float64) (level, stolen float64)) (doses []float64) {
	for range seconds * harmtest.PerSecond {
		schedule := b.Schedule()
		dose := schedule.Dose(b.slice, "deep")
		level, stolen := does(dose)
		b.Observe(harm.Reading{
			Slice: b.slice, Plans: []harm.Use{{Plan: "deep", Wanted: 1, Allowed: 1}},
			Endpoints: []harm.Endpoint{{Name: "feed", Times: harm.Times{{Seconds: 0.02 * math.Exp(level+0.05*b.dice.NormFloat64()), Count: 240}}, Sizes: 240}},
			Losses:    []harm.Loss{{Name: "stolen time", Share: stolen, Peak: stolen}},
		}, b.slice+3)
		b.slice, doses = b.slice+1, append(doses, dose)
	}
	return doses
}

func steep(dose float64) (level, stolen float64) { return math.Log1p(8 * dose), 0 }

func TestGrossHarmIsConvictedWithHalfOfTheWorkAtMost(t *testing.T) {
	for seed := range uint64(10) {
		b := settledBench(seed)
		if later := b.run(10, steep)[harmtest.PerSecond:]; b.Verdicts() == 0 || slices.Max(later) > 0.5 {
			t.Errorf("seed %d: there were %d verdicts, and after the first second the doses were %.2f", seed, b.Verdicts(), later)
		}
	}
}

func TestASlowdownBesideAPauseOfTheMachineTripsNoBreaker(t *testing.T) {
	trips := func(stolen float64) (tripped bool) {
		b := settledBench(1)
		b.run(2, func(float64) (float64, float64) {
			tripped = tripped || slices.ContainsFunc(b.Schedule().Phases, func(p harm.Phase) bool { return p.Off == 1 })
			return 1.5, stolen
		})
		return tripped
	}
	if paused, unexplained := trips(0.1), trips(0); paused || !unexplained {
		t.Errorf("the breaker tripped: %v beside a pause, and %v with none", paused, unexplained)
	}
}

func TestATrialThatYieldsStopsNothingUntilItResumes(t *testing.T) {
	b := settledBench(1)
	b.SetRival(harm.RivalTesting)
	if doses := b.run(2, steep); slices.Min(doses) < 1 || !b.Testing() {
		t.Errorf("the doses were %.2f", doses)
	}
	b.SetRival(harm.NoRival)
	if b.run(10, steep); b.Verdicts() == 0 {
		t.Error("there is no verdict")
	}
}

func TestARivalThatNeverBeginsDelaysTheBreakerByTwoSeconds(t *testing.T) {
	b := settledBench(1)
	b.SetRival(harm.RivalReady)
	if doses := b.run(10, steep); slices.Min(doses[:2*harmtest.PerSecond]) < 1 || slices.Max(doses[3*harmtest.PerSecond:]) > 0.5 || b.Verdicts() == 0 {
		t.Errorf("there were %d verdicts, and the doses were %.2f", b.Verdicts(), doses)
	}
}

func TestHarmToTheLastOfManyEndpointsIsFoundAmongManyPlans(t *testing.T) {
	trial, dice := harm.New(harm.Config{Seed: 3, Breaker: true}), rand.New(rand.NewPCG(3, 1))
	const from = 30 * harmtest.PerSecond
	for slice := int64(0); trial.Verdicts() == 0; slice++ {
		if slice > from+10*harmtest.PerSecond {
			t.Fatal("there is no verdict after 10 s")
		}
		r, schedule, dose := harm.Reading{Slice: slice}, trial.Schedule(), 0.0
		for i := range 16 {
			name := string(rune('a' + i))
			r.Plans = append(r.Plans, harm.Use{Plan: name, Wanted: 1, Allowed: 1})
			r.Endpoints = append(r.Endpoints, harm.Endpoint{Name: name, Times: harm.Times{{Seconds: 0.02 * math.Exp(0.03*dice.NormFloat64()), Count: 100}}, Sizes: 100})
			dose += schedule.Dose(slice, name) / 16
		}
		if slice >= from {
			r.Endpoints[15].Times[0].Seconds *= 1 + 0.5*dose
		}
		if trial.Observe(r, slice+3); slice < from && trial.Verdicts() > 0 {
			t.Fatal("there is a verdict with no harm")
		}
	}
}

// A level grows only while its plan wins, and only exploration can show that it deserves to.
func TestAPlanThatStopsWinningDuringItsStartIsExplored(t *testing.T) {
	b := &bench{Trial: harm.New(harm.Config{Seed: 1, Breaker: true}), dice: rand.New(rand.NewPCG(1, 1))}
	explored := func() (share float64) {
		schedule := b.Schedule()
		for ahead := range int64(100) {
			if schedule.Turn(b.slice + 3 + ahead).Explores("deep") {
				share += 0.01
			}
		}
		return share
	}
	if b.run(1, func(float64) (float64, float64) { return 0, 0 }); explored() > 0 {
		t.Error("it is explored beside the share that its start allows")
	}
	for range 15 * harmtest.PerSecond {
		b.Observe(harm.Reading{Slice: b.slice, Endpoints: []harm.Endpoint{{Name: "feed", Times: harm.Times{{Seconds: 0.02, Count: 240}}, Sizes: 240}}}, b.slice+3)
		b.slice++
	}
	if share := explored(); share < 0.5 {
		t.Errorf("after 15 s with no request, it is explored in %.2f of the slices", share)
	}
}
