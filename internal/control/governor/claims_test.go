package governor

import (
	"testing"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A cell tells of trouble only after it has seen some.
func TestFailuresFromJustBeforeACellNoticedThemAreNotTheFleets(t *testing.T) {
	t.Parallel()
	c := newCell(t, 1)
	c.scope = NewScope(1500 * ms)
	for i := range 600 {
		r := c.report("home", 200)
		r.Plans = []*pb.PlanCount{{Plan: "deep", Attempts: 50}}
		// Every 10 s, one cell fails some requests before it notices and stops its plans.
		if since := i % 40; i >= 120 && since < 2 {
			r.Failed = 30 * uint64(since)
		} else if i >= 120 && since < 20 {
			r.Troubled = c.report("home", 60).Baseline
		}
		if c.scope.Advance(Step{Elapsed: cellStep, Covered: cellStep, Endpoints: []*pb.EndpointReport{r}}) {
			t.Fatal("one cell's failures brought a probe of every cell")
		}
	}
}

func TestTheLeaderWaitsForWordFromACellWhoseRequestsAreSlow(t *testing.T) {
	t.Parallel()
	for _, wordComes := range []bool{true, false} {
		c, probed := newCell(t, 1), false
		c.scope = NewScope(1500 * ms)
		for i := range 140 {
			r := c.report("home", 200)
			r.InCells, r.Plans = true, []*pb.PlanCount{{Plan: "deep", Attempts: 50}}
			if i >= 120 {
				r.Failed = 50
			}
			if i >= 128 && wordComes {
				r.TroubledFailed = 50
			}
			probed = c.scope.Advance(Step{Elapsed: cellStep, Covered: cellStep, Endpoints: []*pb.EndpointReport{r}}) || probed
		}
		if probed == wordComes {
			t.Errorf("word comes: %v; a probe of every cell: %v", wordComes, probed)
		}
	}
}

func TestAStepWithOnlyOneCellsReportIsNotTheFleet(t *testing.T) {
	t.Parallel()
	c := newCell(t, 1)
	c.scope = NewScope(1500 * ms)
	for i := range 120 { // Two clients report in turn, and the one with a third of the requests is in trouble.
		r := c.report("home", 300-150*(i%2))
		if r.Plans = []*pb.PlanCount{{Plan: "deep", Attempts: 50}}; i > 60 && i%2 == 1 {
			r.Troubled, r.Failed, r.TroubledFailed = r.Baseline, 20, 20
		}
		if c.scope.Advance(Step{Elapsed: 500 * ms, Covered: 500 * ms, Endpoints: []*pb.EndpointReport{r}}) {
			t.Fatal("one cell's failures brought a probe of every cell")
		}
	}
}
