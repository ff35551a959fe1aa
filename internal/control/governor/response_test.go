package governor

import (
	"testing"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// start closes the loop around a leader whose two plans grow towards wantedRate, with no cell to probe them.
type start struct {
	*cell
	allowances map[string]*Allowance
}

func newStart(t *testing.T, seed uint64) *start {
	s := &start{newCell(t, seed), map[string]*Allowance{"deep": {}, "heavy": {}}}
	s.scope = NewScope(1500 * ms)
	return s
}

// run returns the plans' mean share of their rate.
func (s *start) run(d time.Duration) (share float64) {
	for range d / cellStep {
		r := s.report("home", 200)
		for _, plan := range plans {
			r.Plans = append(r.Plans, &pb.PlanCount{Plan: plan, Attempts: uint64(s.share[plan]*wantedRate/4 + s.random.Float64())})
		}
		s.scope.Advance(Step{Busy: 0.6, Elapsed: cellStep, Covered: cellStep, Endpoints: []*pb.EndpointReport{r}})
		s.now += cellStep
		for _, plan := range plans {
			a, rate := s.allowances[plan], s.share[plan]*wantedRate
			demand := Demand{Heard: s.now, Offered: 800, Part: 0.5, Priced: rate, Tolled: rate < wantedRate, Trying: rate, Running: rate}
			a.Advance(cellStep, demand, s.scope.Outlook(plan))
			s.share[plan] = min(a.Most(demand), s.scope.Limit(plan), wantedRate) / wantedRate
			share += s.share[plan] / float64(2*d/cellStep)
		}
	}
	return share
}

func TestGrowthThatSlowsBaselineIsGivenUpUntilTheHarmHasPassed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		s, harm := newStart(t, seed), 0.12
		s.slower = func(string) float64 { return 1 + harm*(s.share["deep"]+s.share["heavy"]) }
		s.run(15 * second)
		s.within("what the plans add", 2*harm*s.run(time.Minute), 0, 0.05)
		harm = 0
		s.run(4 * time.Minute)
		s.within("their share once the harm has passed", s.run(10*second), 1, 1)
	}
}

func TestASlowdownThatStaysWithoutThePlansDoesNotKeepThemDown(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		for _, slower := range []float64{1.15, 1.3, 2} {
			s := newStart(t, seed)
			s.slower = func(string) float64 { return either(s.now > 7*second, slower, 1) }
			s.run(30 * second)
			s.within("the plans' share", s.run(40*second), 0.9, 1)
		}
	}
}

func TestASlowdownThatOnceComesAndGoesWithGrowthCostsUnderAMinute(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		s, over := newStart(t, seed), false
		s.slower = func(string) float64 {
			over = over || s.allowances["deep"].Harms()
			return either(over, 1, 1+0.3*(s.share["deep"]+s.share["heavy"]))
		}
		if s.run(time.Minute); !over {
			t.Fatal("no growth was given up")
		}
		s.within("the plans' share", s.run(10*second), 1, 1)
	}
}

func TestCellsSupportNoVerdictWhereTheirHostsAreNearlyFull(t *testing.T) {
	t.Parallel()
	for busy, want := range map[float64]bool{0.6: true, 0.78: false} {
		s := newStart(t, 1)
		for range 4 * second / cellStep {
			r := s.report("home", 200)
			r.Troubled = r.Baseline
			s.scope.Advance(Step{Busy: busy, Elapsed: cellStep, Covered: cellStep, Endpoints: []*pb.EndpointReport{r}})
		}
		if got := s.scope.endpoints[0].response.cellsAgree; got != want {
			t.Errorf("on hosts that are %v busy, their trouble counts: %v", busy, got)
		}
	}
}
