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
	age     time.Duration
	// step is the latest step's report, which may be nil.
	step *pb.EndpointReport
	// times is baseline's in the latest step, and latest in the last moments.
	times, latest sample
	// requests is of the last moments, and reporters counts the seconds that clients reported.
	requests, reporters sample
	troubled            troubledShare
	// clients is the most that have had its requests of late.
	clients float64
	// stopped is baseline's time when its cells last probed all at once, and sinceStopped the time from then.
	stopped      sample
	sinceStopped time.Duration
	// unhandled is the time since many cells were dealing with its trouble, and unnoticed since any was.
	unhandled, unnoticed time.Duration
	// unwatched is the time since any of its requests was in a cell that would notice.
	unwatched time.Duration
	unused    time.Duration
}

func newEndpoint(name string) *endpoint {
	return &endpoint{name: name, unwatched: cellsVerdictLasts, unhandled: cellsVerdictLasts, unnoticed: cellsVerdictLasts, signals: [...]*signal{newSignal(latency, name), newSignal(failures, name)}}
}

// observe returns the step's samples, by kind. They leave out cells that are dealing with trouble of their own, unless many are.
func (e *endpoint) observe(step Step, lag time.Duration) [2]sample {
	elapsed, seconds := step.Elapsed, step.Covered.Seconds()
	times, failed := timesOf(e.step.GetBaseline(), seconds), float64(e.step.GetFailed())
	all := times.count + failed
	if e.unused += elapsed; all > 0 {
		e.unused = 0
	}
	e.requests = e.requests.then(sample{count: all, seconds: seconds}, lag)
	e.reporters = e.reporters.then(sample{count: e.step.GetClientSeconds(), seconds: seconds}, lag/3)
	e.clients = max(e.clients*fade(elapsed, liftAfter), e.reporters.rate())

	local, localFailed := timesOf(e.step.GetTroubled(), 0), min(float64(e.step.GetTroubledFailed()), failed)
	many := e.troubled.observe(shareSample(local.count+localFailed, all, elapsed.Seconds()), lag)
	if e.unnoticed += elapsed; local.count+localFailed > 0 {
		if e.unnoticed > lag && !many { // A cell tells of trouble only after it has seen some.
			for _, g := range e.signals {
				g.discard(min(e.unnoticed, cellsFirst))
			}
		}
		e.unnoticed = 0
	}
	if e.unwatched += elapsed; e.step.GetInCells() {
		e.unwatched = 0
	}
	if e.sinceStopped += elapsed; ratio(local.count+localFailed, all) >= allCells && e.throttled() >= mostWork {
		if e.sinceStopped > lag {
			e.stopped = sample{}
		}
		e.stopped, e.sinceStopped = e.stopped.then(times, lag), 0
	}
	if e.unhandled += elapsed; many {
		e.unhandled = 0
	} else if local.count <= times.count {
		times, failed = times.plus(local.times(-1)), failed-localFailed
	}
	e.age, e.times, e.latest = e.age+elapsed, times, e.latest.then(times, latestMemory)
	return [...]sample{times, shareSample(failed, times.count+failed, seconds)}
}

// troubledShare follows how many of an endpoint's requests are in cells that are dealing with trouble.
// One step says little of that, since it may have the reports of only one cell's clients.
type troubledShare struct{ last, recent sample }

// observe takes a step, and reports whether many are: for some time, or nearly all in two steps that have most of the usual requests.
func (t *troubledShare) observe(step sample, lag time.Duration) (many bool) {
	both := t.last.plus(step)
	t.last, t.recent = step, t.recent.then(step, lag)
	return t.recent.mean() > manyCells || both.mean() >= allCells && both.rate() > manyCells*t.recent.rate()
}

// throttled is the share of the latest step's winners that cuts kept from their plans.
func (e *endpoint) throttled() float64 {
	var kept, won float64
	for _, c := range e.step.GetPlans() {
		kept, won = kept+float64(c.Throttled), won+float64(c.Throttled)+float64(c.Attempts)
	}
	return ratio(kept, won)
}

// leftToCells reports whether a spell needs no probe of the whole fleet, since cells have seen it and probe by themselves.
// If it outlasts their probes, the cause may be something that they share, which no cell can relieve alone.
// So their word stands only on a mild slowdown, and only if that was also seen while they had all stopped.
func (e *endpoint) leftToCells(g *signal) bool {
	if e == nil || g.spell == nil {
		return false
	}
	if e.unhandled >= cellsVerdictLasts { // The spell may be of requests that began before their cell noticed.
		return e.unnoticed < cellsFirst && g.spell.lasted < cellsFirst || e.unwatched < cellsFirst && g.spell.lasted < cellsTell
	}
	if g.kind == failures || g.backlog(g.spell.peak) > 0 {
		return g.spell.lasted < cellsFirst
	}
	level, tried := g.window(g.spell.width, 0), e.unhandled > cellsFirst && g.spell.lasted > cellsFirst
	if e.stopped.count == 0 || e.sinceStopped > cellsVerdictLasts || g.excess(level, e.stopped, verdictSigmas) > 0 {
		return !tried && g.spell.lasted < cellsLongest
	}
	if tried {
		g.accept(level, *g.spell, false)
	}
	return true
}

func timesOf(s *pb.Sketch, seconds float64) sample {
	count, sum, squares := meter.LogSums(s)
	return sample{count, sum, squares, seconds}
}
