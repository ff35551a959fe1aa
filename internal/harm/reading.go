package harm

import (
	"math"
	"slices"
)

// Reading is what one slice showed. Nothing in it may depend on the trial's own coin, except through harm.
type Reading struct {
	Slice     int64
	Plans     []Use
	Endpoints []Endpoint
	Losses    []Loss
	// Alone says that no smaller scope has a trial of these requests.
	Alone bool
}

// Use is the demand for one plan.
type Use struct {
	Plan, Version string
	// Wanted is the share of the requests that won the plan, whether or not they got it, times its cost in any unit.
	Wanted float64
	// Allowed is the dose that other trials left it.
	Allowed float64
	// Apart says that it runs wholly on hosts that baseline does not use, which makes it a less likely cause.
	Apart bool
}

// Endpoint is the requests of one endpoint that began in the slice, after its washout.
type Endpoint struct {
	Name string
	// Times are baseline's. A reply that was held past the usual tail counts by its own time.
	Times  Times
	Failed float64
	// Sizes sums the requests' sizes, and LogSizes their logarithms. They explain some of the noise.
	Sizes, LogSizes float64
}

// Loss is the share of some machines' time in which they were kept from running.
type Loss struct {
	// Name says who lost it and to what, such as "the time that hypervisors take".
	Name  string
	Share float64
	// Peak is the most that any reading which covers the slice has shown.
	Peak float64
}

// Times is a histogram, in rising order.
type Times []Bin

// Bin counts the requests that took about as long.
type Bin struct{ Seconds, Count float64 }

func (t Times) count() (n float64) {
	for _, b := range t {
		n += b.Count
	}
	return n
}

// Quantile returns the time that a share q of the requests are under, or 0 if there are none. Bins are taken to be a 32nd of an octave wide.
func (t Times) Quantile(q float64) float64 {
	rank := q * t.count()
	for i, b := range t {
		if rank -= b.Count; rank <= 0 || i == len(t)-1 {
			return b.Seconds * math.Exp((rank/b.Count+0.5)/binsInE)
		}
	}
	return 0
}

// levels returns the mean logarithm of all times, and that of the slowest tailShare. A failure counts as failedLevel.
func (e *Endpoint) levels(failedLevel float64) (body, tail float64) {
	all := e.Times.count() + e.Failed
	top := max(tailShare*all, min(all, 1))
	left := top
	add := func(level, n float64) {
		taken := min(n, left)
		body, tail, left = body+level*n/all, tail+level*taken/top, left-taken
	}
	add(failedLevel, e.Failed)
	for i := len(e.Times) - 1; i >= 0; i-- {
		add(math.Log(e.Times[i].Seconds), e.Times[i].Count)
	}
	return body, tail
}

// read gives each signal its observation.
func (t *Trial) read(r *Reading) {
	t.signals = slices.DeleteFunc(t.signals, func(s *signal) bool { return s.unheard > forgetAfter })
	for _, s := range t.signals {
		s.now = observation{}
	}
	var paused bool
	for _, l := range r.Losses {
		if s := t.signal(l.Name, loss, maxLosses); s != nil {
			s.now = observation{level: l.Share / lossUnit, noise: 1}
			paused = paused || l.Peak/lossUnit > pausedBy*s.watch.usual+pausedOver
		}
	}
	for _, e := range r.Endpoints {
		n := e.Times.count() + e.Failed
		if n == 0 {
			continue
		}
		all := t.signal(e.Name, body, maxEndpoints)
		if all == nil || all.seen == 0 && n == e.Failed {
			continue
		}
		if n > e.Failed {
			level, _ := (&Endpoint{Times: e.Times}).levels(0)
			all.answered += max(0.01, 1/(all.seen+1)) * (level - all.answered)
		}
		all.requests += max(0.05, 1/(all.seen+1)) * (n - all.requests)
		noise, work := min(max(math.Sqrt(all.requests/n), 0.7), 3), max(e.Sizes, 1e-9)
		ofAll, ofTail := e.levels(all.answered + failedBy)
		all.now = observation{all.load.adjust(ofAll, work, e.LogSizes/n), noise, paused}
		if all.requests >= leastForTail {
			if slowest := t.signal(e.Name, tail, maxEndpoints); slowest != nil {
				slowest.now = observation{slowest.load.adjust(ofTail, work, e.LogSizes/n), noise, paused}
			}
		}
	}
	t.weighEndpoints()
}

// signal returns nil for one that there is no room for.
func (t *Trial) signal(name string, k kind, room int) *signal {
	for _, s := range t.signals {
		if s.kind == k {
			if room--; s.name == name {
				return s
			}
		}
	}
	if room <= 0 {
		return nil
	}
	s := newSignal(name, k)
	s.restart(&t.work)
	t.signals = append(t.signals, s)
	return s
}

// weighEndpoints keeps an endpoint with very few requests from stopping the work of a far busier one for troubles of its own.
func (t *Trial) weighEndpoints() {
	var busiest float64
	for _, s := range t.signals {
		busiest = max(busiest, s.requests)
	}
	for _, s := range t.signals {
		if s.kind == body {
			s.say = min(ratio(s.requests, min(busiest, fullSay)), 1)
		}
	}
}
