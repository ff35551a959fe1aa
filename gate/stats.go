package gate

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/failure"
	"github.com/lanternfeed/ebb/internal/base/mono"
)

// Stats is a gate's state, and its counts since it started.
type Stats struct {
	// Cores is the number of cores, or of slots, or of workers once a server is seen to queue or batch its calls.
	Cores         int
	BaselineCalls int64
	// BaselineBusy is the core-time that baseline alone has used. Scale reserved
	// hosts on its rate, not on the process's CPU, which extra work fills.
	BaselineBusy time.Duration

	// Finished and Abandoned count the calls of extra work that started, and
	// Refused those that were turned away or given up.
	Finished, Abandoned, Refused int64
	// ExtraCPU is the core-time of all extra work, and WastedCPU that of abandoned calls.
	ExtraCPU, WastedCPU time.Duration

	// Share is how much of the spare CPU extra work may use now.
	Share float64
	// LeaseLeft is zero without a lease.
	LeaseLeft       time.Duration
	Reclaiming, Off bool
	// Stopped says that the last lease told of `ebb stop`.
	Stopped bool
}

// Failure is a struct with the fields Plan, Cause and N: how many calls of a plan failed for
// one cause. Causes are a fixed set of strings, which docs/metrics.md lists.
type Failure = failure.Count

// Failures counts the calls of extra work whose handler panicked, or returned an error while its answer was still wanted.
func (g *Gate) Failures() []Failure { return g.failures.Counts() }

// Stats reads the gate's state.
func (g *Gate) Stats() (s Stats) {
	g.census.settle()
	g.step(func(now mono.Time) {
		g.sched.Advance(now)
		t := g.sched.Totals()
		s = Stats{
			Cores: g.sched.Workers(), BaselineCalls: g.census.calls(), BaselineBusy: t.BaselineBusy,
			Finished: t.Finished, Abandoned: t.Abandoned, Refused: t.Refused, ExtraCPU: t.ExtraCPU, WastedCPU: t.WastedCPU,
			Share: g.sched.Share(now), LeaseLeft: max(0, g.expires.Sub(now)), Reclaiming: g.leaving, Off: g.off, Stopped: g.sched.Stopped(),
		}
	})
	return s
}
