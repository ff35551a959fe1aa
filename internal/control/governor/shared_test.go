package governor

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// thinFleet is a leader over cells of 80 requests a second, which share something that has no gate.
type thinFleet struct {
	*cell
	leader *Scope
	cells  []*Scope
	merger *meter.Merger
	// work is the plan's share of its rate in the whole fleet.
	work float64
}

func newThinFleet(t *testing.T, seed uint64, cells int) *thinFleet {
	f := &thinFleet{cell: newCell(t, seed), leader: NewScope(1500 * ms), merger: meter.NewMerger(seed)}
	for range cells {
		f.cells = append(f.cells, NewScope(cellLag))
	}
	return f
}

// run returns the seconds in which the plan had over a share of its rate.
func (f *thinFleet) run(d time.Duration, share float64) (seconds float64) {
	const requests = 20
	for range d / cellStep {
		each, work := f.leader.Limit("deep")/float64(len(f.cells)), 0.0
		for _, s := range f.cells {
			attempts := uint64(min(min(each, s.Limit("deep"))*cellStep.Seconds()+f.random.Float64()*0.999, requests))
			r := f.report("home", requests)
			r.Plans, r.InCells = []*pb.PlanCount{{Plan: "deep", Attempts: attempts, Throttled: requests - attempts}}, true
			if slices.Contains(s.Troubled(), "home") {
				r.Troubled, r.TroubledFailed = r.Baseline, r.Failed
			}
			f.merger.AddClient(&pb.ClientReport{Requests: requests, Endpoints: []*pb.EndpointReport{r}})
			s.Advance(Step{Elapsed: cellStep, Covered: cellStep, Endpoints: []*pb.EndpointReport{r}})
			work += float64(attempts) / requests / float64(len(f.cells))
		}
		if f.now += cellStep; f.now%(2*cellStep) == 0 {
			f.leader.Advance(Step{Elapsed: 2 * cellStep, Covered: 2 * cellStep, Endpoints: f.merger.Drain().GetClients().GetEndpoints()})
		}
		f.work = work
		seconds += either(work > share, cellStep.Seconds(), 0)
	}
	return seconds
}

// harmed returns the seconds of each of some spans in which a plan slows a fleet of six cells, as it does with over 0.4 of its rate.
func harmed(t *testing.T, seed uint64, slower float64, spans ...time.Duration) (seconds []float64) {
	f := newThinFleet(t, seed, 6)
	f.run(30*second, 0)
	f.slower = func(string) float64 { return either(f.work > 0.4, slower, 1) }
	for _, span := range spans {
		seconds = append(seconds, f.run(span, 0.4))
	}
	return seconds
}

func TestASlowdownOfAFifthThatThinCellsShareIsCut(t *testing.T) {
	t.Parallel()
	for seed := range slowtest.Seeds(8) {
		if seconds := harmed(t, seed, 1.2, 40*second, 80*second); seconds[0] > 30 || seconds[1] > 16 {
			t.Errorf("with seed %d, harm lasted %v s of the first 40 and the next 80", seed, seconds)
		}
	}
}

// This test is expected to fail: journal/bugs/bug-harm-that-cells-cannot-test.md.
func TestAMildSlowdownThatThinCellsShareIsCut(t *testing.T) {
	t.Parallel()
	seconds := harmed(t, 1, 1.12, 40*second, 80*second)
	knownbug.Shows(t, seconds[0] > 30 || seconds[1] > 16, fmt.Sprintf("baseline was 12%% slower for %v s of the first 40 and the next 80", seconds))
}

// This test is expected to fail: journal/bugs/bug-one-cells-failures-cut-every-cell.md. A cell can tell of no trouble until it has a first level.
func TestANewCellsFirstFailuresStopNoOtherCell(t *testing.T) {
	t.Parallel()
	f := newThinFleet(t, 1, 2)
	f.run(30*second, 0)
	f.cells = append(f.cells, NewScope(cellLag))
	reports := 0
	f.failing = func(string) float64 { reports++; return either(reports%len(f.cells) == 0, 0.5, 0) }
	working := f.run(10*second, 0.5)
	knownbug.Shows(t, working < 10, fmt.Sprintf("the healthy cells had their work for %v s of 10", working))
}
