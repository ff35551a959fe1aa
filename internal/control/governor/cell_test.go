package governor

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	ms, second = time.Millisecond, time.Second
	cellStep   = 250 * ms
	cellLag    = 450 * ms
	// wantedRate is how often each plan is attempted while nothing holds it back.
	wantedRate = 200
)

// cell closes the loop around a scope that steps as a dispatcher's does. Its endpoint
// "home" has 800 requests a second and two plans, and "other" has 80 and none.
type cell struct {
	*testing.T
	scope   *Scope
	random  *rand.Rand
	now     time.Duration
	version string
	// gone is how many of home's 200 requests in a step have gone elsewhere.
	gone int
	// closed says that the plans have no hosts, so that no request wins them.
	closed bool
	// tried says that a trial covers the requests.
	tried bool
	// share is how much of its wantedRate each plan had in the last step.
	share map[string]float64

	// Each of these may be nil. They give how many times slower an endpoint is, and the share of it that fails.
	slower, failing func(endpoint string) float64
	hosts           func() *Hosts
}

var plans = []string{"deep", "heavy"}

func newCell(t *testing.T, seed uint64) *cell {
	return &cell{T: t, scope: NewScope(cellLag), random: rand.New(rand.NewPCG(seed, 0)), share: map[string]float64{}}
}

// outcome has each plan's mean share, and the mean of both under "".
type outcome map[string]float64

func (c *cell) run(d time.Duration) outcome {
	steps, mean := d/cellStep, outcome{}
	for range steps {
		c.step()
		for _, plan := range plans {
			mean[plan] += c.share[plan] / float64(steps)
			mean[""] += c.share[plan] / float64(2*steps)
		}
	}
	return mean
}

func (c *cell) step() {
	s := Step{Elapsed: cellStep, Covered: cellStep, Tried: c.tried, Endpoints: []*pb.EndpointReport{c.report("home", 200-c.gone), c.report("other", 20)}}
	if c.hosts != nil {
		s.Hosts = c.hosts()
	}
	if s.Hosts != nil {
		s.Stolen = s.Hosts.Stolen
	}
	for _, plan := range plans {
		const wanted = wantedRate / 4
		attempts := uint64(c.share[plan]*wanted + c.random.Float64()*0.999)
		if !c.closed {
			s.Endpoints[0].Plans = append(s.Endpoints[0].Plans, &pb.PlanCount{Plan: plan, Version: c.version, Attempts: attempts, Throttled: wanted - attempts})
		}
		c.share[plan] = min(c.scope.Limit(plan)/wantedRate, 1) // Decisions take a step to show.
	}
	c.now += cellStep
	c.scope.Advance(s)
}

func (c *cell) report(endpoint string, requests int) *pb.EndpointReport {
	r, slower, failing := &pb.EndpointReport{Name: endpoint}, 1.0, 0.0
	if c.slower != nil {
		slower = c.slower(endpoint)
	}
	if c.failing != nil {
		failing = c.failing(endpoint)
	}
	var times meter.Sketch
	for range requests {
		if c.random.Float64() < failing {
			r.Failed++
		} else {
			times.Add(time.Duration(float64(20*ms) * slower * math.Exp(0.4*c.random.NormFloat64())))
		}
	}
	r.Baseline = times.Proto()
	return r
}

// timeOver lets time pass, and returns the share of it in which deep had over a share of its rate.
func (c *cell) timeOver(share float64, d time.Duration) (over float64) {
	for range d / cellStep {
		if c.step(); c.share["deep"] > share {
			over += float64(cellStep) / float64(d)
		}
	}
	return over
}

func (c *cell) within(what string, got, low, high float64) {
	c.Helper()
	c.Logf("%s: %.3g", what, got)
	if !(got >= low-1e-9 && got <= high+1e-9) {
		c.Errorf("%s is %.4g, want %.4g to %.4g", what, got, low, high)
	}
}

func (c *cell) cutOf(plan string) *pb.CutStatus {
	cuts := c.scope.Cuts()
	if i := slices.IndexFunc(cuts, func(cut *pb.CutStatus) bool { return cut.Plan == plan }); i >= 0 {
		return cuts[i]
	}
	return nil
}

// either is a if something holds, and otherwise b.
func either(holds bool, a, b float64) float64 {
	if holds {
		return a
	}
	return b
}
