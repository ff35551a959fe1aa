package cost

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const ms = 1e-3

// stage feeds a model with calls whose mean costs follow a law, and are spread by a fifth.
type stage struct {
	Model
	*testing.T
	random *rand.Rand
	law    func(size float64) float64
	// largest is the largest size that is let in.
	largest float64
}

func newStage(t *testing.T, law func(float64) float64) *stage {
	return &stage{T: t, random: rand.New(rand.NewPCG(1, 2)), law: law, largest: 8}
}

func (s *stage) draw() (size float64, took time.Duration) {
	for size = math.Inf(1); size > s.largest; {
		size = math.Exp(0.7 * s.random.NormFloat64())
	}
	return size, time.Duration(1e9 * s.law(size) * math.Exp(0.2*s.random.NormFloat64()-0.02))
}

func (s *stage) one(gap time.Duration, size float64, took time.Duration) {
	var latest Samples
	latest.Add(size, 1, took)
	s.Learn(gap, &latest)
}

func (s *stage) run(calls int, gap time.Duration) {
	for range calls {
		size, took := s.draw()
		s.one(gap, size, took)
	}
}

func (s *stage) expect(within float64, sizes ...float64) {
	s.Helper()
	for _, size := range sizes {
		if got, want := s.Curve(1).At(size), s.law(size); !(math.Abs(got/want-1) < within) {
			s.Errorf("size %v costs %.2f ms, want %.2f", size, got/ms, want/ms)
		}
	}
}

func line(size float64) float64 { return (3.5 + 7.5*size) * ms }

func TestAnyShapeIsLearned(t *testing.T) {
	for name, law := range map[string]func(float64) float64{
		"proportional": func(size float64) float64 { return 8 * ms * size },
		"a line":       line,
		"flat":         func(float64) float64 { return 8 * ms },
		"a square":     func(size float64) float64 { return (1 + 4*size*size) * ms },
		"a root":       func(size float64) float64 { return 8 * ms * math.Sqrt(size) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, law)
			s.run(2000, 10*time.Millisecond)
			if s.expect(0.15, 0.3, 0.5, 1, 1.5, 2, 3); s.Spread() < 0.17 || s.Spread() > 0.27 {
				t.Errorf("the spread is %.2f", s.Spread())
			}
		})
	}
}

func TestSmallCallsShowWhatLargeOnesWouldCost(t *testing.T) {
	s := newStage(t, line)
	s.largest = 0.8
	s.run(500, 10*time.Millisecond)
	s.expect(0.12, 1.25, 2.5)
}

func TestANewLevelIsFollowedWithinAFewCallsAtEverySize(t *testing.T) {
	s := newStage(t, line)
	s.run(2000, 10*time.Millisecond)
	for _, times := range []float64{100, 1, 0.1} {
		s.law, s.largest = func(size float64) float64 { return times * line(size) }, 0.5
		s.run(4, time.Second)
		s.expect(0.3, 0.4, 3)
	}
}

func TestAHiccupMovesLittle(t *testing.T) {
	s := newStage(t, line)
	s.run(500, 10*time.Millisecond)
	s.one(10*time.Millisecond, 1, 30*time.Second)
	s.run(1, 10*time.Millisecond)
	if s.expect(0.12, 0.5, 1, 2); s.Spread() > 0.27 {
		t.Errorf("the spread is %.2f", s.Spread())
	}
}

func TestANewSizeMovesNoOther(t *testing.T) {
	s := newStage(t, func(size float64) float64 { return 8 * ms * size })
	s.run(500, 10*time.Millisecond)
	for range 100 {
		s.one(10*time.Millisecond, 0.001, 8*time.Millisecond)
	}
	if s.expect(0.15, 1, 2); math.Abs(s.Curve(1).At(0.001)/(8*ms)-1) > 0.15 {
		t.Errorf("the new size costs %v", s.Curve(1).At(0.001))
	}
}

func TestSizesFarPastThoseSeenCostNoMoreThanStated(t *testing.T) {
	var s stage
	s.one(0, 0.001, 8*time.Millisecond)
	if got := s.Curve(10 * ms).At(1); got > 30*ms {
		t.Errorf("size 1 costs %v s", got)
	}
}

func TestCallsThatAreCutShortLeaveTheMeanAlone(t *testing.T) {
	s := newStage(t, func(float64) float64 { return 10 * ms })
	for range 3000 {
		size, took := s.draw()
		if cutoff := time.Duration((0.8 + 0.4*s.random.Float64()) * 1e7); took > cutoff {
			took = Whole(cutoff, time.Duration(1e9*s.Curve(1*ms).At(size)), s.Spread())
		}
		if took > 0 {
			s.one(10*time.Millisecond, size, took)
		}
	}
	s.expect(0.08, 1)
}

func TestPartsCountAsTheirRequests(t *testing.T) {
	var gate, leader Samples
	for range 4 {
		gate.Add(2, 0.25, 3*time.Millisecond)
	}
	leader.Merge(gate.Proto())
	var m Model
	if m.Learn(0, &leader); math.Abs(m.Curve(1).At(2)-12*ms) > 1e-6 {
		t.Errorf("the request costs %v", m.Curve(1).At(2))
	}
}

func TestNoSamplesMakeACostThatIsNoNumber(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	wild := func() float64 {
		return []float64{0, 1e-300, 1e-20, 1e-3, 1, 7, 1e20, 1e300, -1, math.NaN()}[random.IntN(10)]
	}
	for range 300 {
		var m Model
		for range 100 {
			var latest Samples
			latest.Add(wild(), min(wild(), 1), time.Duration(random.Int64N(1<<random.IntN(60))))
			n := func() float32 { return float32(wild()) }
			latest.Merge([]*pb.CostBand{{Count: n(), Size: n(), Seconds: n(), SizeSquared: n(), SizeSeconds: n(), SecondsSquared: n()}})
			m.Learn(time.Duration(random.Int64N(1<<random.IntN(50))), &latest)
			if got := m.Curve(1).At(1); !(got >= 0 && got < math.Inf(1) && m.Spread() > 0) || len(m.curve.points) > maxPoints {
				t.Fatalf("size 1 costs %v, by %+v", got, m)
			}
		}
	}
}

func TestACurveThatMakesNoSenseIsProportional(t *testing.T) {
	for _, m := range []*pb.CostCurve{nil, {Sizes: []float32{0, 1}, Costs: []float32{1}}, {Sizes: []float32{2, 1}, Costs: []float32{1, 1}}, {Sizes: []float32{1}, Costs: []float32{-1}}} {
		if got := CurveOf(m, 2).At(3); got != 6 {
			t.Errorf("%v gives %v", m, got)
		}
	}
}

func BenchmarkLearn(b *testing.B) {
	newStage(nil, line).run(b.N, 10*time.Millisecond)
}
