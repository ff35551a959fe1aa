package governor

import (
	"time"

	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// endpoint is what a scope knows of one endpoint.
type endpoint struct {
	name    string
	signals [2]*signal // by kind
	trend   trend
	// step is the latest step's report, which may be nil.
	step *pb.EndpointReport
	// requests is of the last moments, and reporters counts the seconds that clients reported.
	requests, reporters sample
	// clients is the most that have had its requests of late.
	clients float64
	// unhandled is the time since many cells were dealing with its trouble.
	unhandled time.Duration
	unused    time.Duration
}

func newEndpoint(name string) *endpoint {
	return &endpoint{name: name, unhandled: cellsVerdictLasts, signals: [...]*signal{newSignal(latency, name), newSignal(failures, name)}}
}

// observe returns the step's samples, by kind, and its number of requests. The samples leave out cells that are dealing with trouble of their own, unless many are.
func (e *endpoint) observe(elapsed time.Duration, seconds float64, lag time.Duration) (levels [2]sample, all float64) {
	times, failed := timesOf(e.step.GetBaseline(), seconds), float64(e.step.GetFailed())
	all = times.count + failed
	if e.unused += elapsed; all > 0 {
		e.unused = 0
	}
	e.requests = e.requests.then(sample{count: all, seconds: seconds}, lag)
	e.reporters = e.reporters.then(sample{count: e.step.GetClientSeconds(), seconds: seconds}, lag/3)
	e.clients = max(e.clients*fade(elapsed, liftAfter), e.reporters.rate())

	local, localFailed := timesOf(e.step.GetTroubled(), 0), min(float64(e.step.GetTroubledFailed()), failed)
	if e.unhandled += elapsed; local.count+localFailed > manyCells*all {
		e.unhandled = 0
	} else if local.count <= times.count {
		times, failed = times.plus(sample{-local.count, -local.sum, -local.squares, 0}), failed-localFailed
	}
	return [...]sample{times, shareSample(failed, times.count+failed, seconds)}, all
}

// leftToCells reports whether a spell needs no probe of the whole fleet, since many cells have seen it and probe by themselves.
// Their word on a mild slowdown stands. If failures or a backlog outlast their probes, the cause may be something that they all share.
func (e *endpoint) leftToCells(g *signal) bool {
	if e == nil || g.spell == nil || e.unhandled >= cellsVerdictLasts {
		return false
	}
	if g.kind == failures || g.backlog(g.spell.peak) > 0 {
		return g.spell.lasted < cellsFirst
	}
	if e.unhandled > cellsFirst && g.spell.lasted > cellsFirst {
		level := g.window(g.spell.width, 0)
		e.trend.refresh(level)
		g.accept(level, *g.spell, false)
	}
	return true
}

func timesOf(s *pb.Sketch, seconds float64) sample {
	count, sum, squares := meter.LogSums(s)
	return sample{count, sum, squares, seconds}
}
