package policy

import (
	"math"
	"time"

	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// slowdownWatch compares baseline's latest times at the clients with those of an earlier moment, for each endpoint.
// It has many times the requests of a quiet period, and so is quick. But it cannot tell what caused a slowdown.
type slowdownWatch struct {
	steps     []stretch // oldest first
	reference stretch
	// seen counts steps. The first few all go into the reference.
	seen int
	// swell is how many percent slower baseline gets with each percent more requests.
	swell float64
	// wander is how much slower baseline has been seen to get by itself.
	wander bandLevels
}

// bandLevels has the logarithm of a ratio of times for each of periodBands.
type bandLevels [len(periodBands)]float64

func (l bandLevels) max(other bandLevels) bandLevels {
	for i := range l {
		l[i] = max(l[i], other[i])
	}
	return l
}

// A stretch is what clients reported in some steps.
type stretch struct {
	times map[string]*meter.Sketch // by endpoint
	volume
}

func (s *stretch) of(endpoint string) *meter.Sketch {
	if s.times == nil {
		s.times = map[string]*meter.Sketch{}
	}
	if s.times[endpoint] == nil {
		s.times[endpoint] = &meter.Sketch{}
	}
	return s.times[endpoint]
}

func (s *stretch) merge(other stretch) {
	s.volume = s.plus(other.volume)
	for name, times := range other.times {
		s.of(name).Merge(times)
	}
}

func stretchOf(r *pb.ClientReport) stretch {
	s := stretch{volume: volumeOf(r)}
	for _, e := range r.Endpoints {
		s.of(e.Name).MergeProto(e.Baseline)
	}
	return s
}

// add takes a step, which it never changes. busy is baseline's use of its busiest pool.
func (w *slowdownWatch) add(s stretch, busy float64) {
	w.steps, w.swell = keepLast(append(w.steps, s), referenceSteps), 1/(1-min(busy, mostBusy))
	if w.seen++; w.seen <= referenceSteps {
		w.rebase(referenceSteps)
	}
}

func (w *slowdownWatch) latest(steps int) (all stretch) {
	for _, s := range w.steps[max(len(w.steps)-steps, 0):] {
		all.merge(s)
	}
	return all
}

// rebase makes the latest steps the reference.
func (w *slowdownWatch) rebase(steps int) { w.reference = w.latest(steps) }

// extend adds the latest steps to the reference.
func (w *slowdownWatch) extend(steps int) { w.reference.merge(w.latest(steps)) }

// forget drops all but the recent steps.
func (w *slowdownWatch) forget() { w.steps = keepLast(w.steps, recentSteps) }

// slower reports whether some endpoint has clearly slowed. If none has, and one has clearly got
// quicker, as after a cold start, the reference is renewed, or harm could hide in the difference.
func (w *slowdownWatch) slower() bool {
	if w.over(w.worst(), slowerExcess) {
		return true
	}
	if w.over(w.slowdown(w.reference, w.latest(referenceSteps), slowerSigmas), slowerExcess) {
		w.rebase(referenceSteps)
	}
	return false
}

// mayBeSlowerThan reports whether the last step was clearly slower than another time, whatever
// the number of requests, or was largely of endpoints that had too few at that time to tell.
func (w *slowdownWatch) mayBeSlowerThan(other stretch) bool {
	last := w.latest(1)
	other.volume = last.volume
	var unknown float64
	for name, times := range last.times {
		if was := other.times[name]; was == nil || was.Count() < periodLeastSamples {
			unknown += times.Count()
		}
	}
	return unknown > mostUnknown*last.requests || w.over(w.slowdown(last, other, slowerSigmas), harmExcess)
}

// worst is the greatest slowdown over any span. Mild harm takes many steps to show. Gross harm shows in the
// body of the last one, whose tail is left out: one long queue on one host can fill that.
func (w *slowdownWatch) worst() bandLevels {
	return w.excess(referenceSteps).max(w.excess(recentSteps)).max(bandLevels{w.excess(1)[0]})
}

// excess is the slowdown of the latest steps.
func (w *slowdownWatch) excess(steps int) bandLevels {
	return w.slowdown(w.latest(steps), w.reference, slowerSigmas)
}

// ease is the share of its pace that growth may keep. It falls at the first hint of a slowdown: a queue that
// has begun to show is near its limit, and by the time that it is clear of chance, much more could have been added.
func (w *slowdownWatch) ease() float64 {
	hint := w.slowdown(w.latest(recentSteps), w.reference, 0)[0] - w.wander[0]
	return min(max(1-(hint-easeFrom)/easeOver, leastEase), 1)
}

// over reports whether some band's excess is more than baseline wanders by, by a margin.
func (w *slowdownWatch) over(excess bandLevels, margin float64) bool {
	for i, e := range excess {
		if e > w.wander[i]+margin {
			return true
		}
	}
	return false
}

// slowdown is the most that any endpoint is slower in s than in other, beyond what chance and more requests account for.
func (w *slowdownWatch) slowdown(s, other stretch, sigmas float64) (most bandLevels) {
	busier := max(ratio(s.rate(), other.rate()), 1)
	for name, times := range s.times {
		was := other.times[name]
		if was == nil || min(times.Count(), was.Count()) < periodLeastSamples {
			continue
		}
		// The difference of two samples is as noisy as one sample of this size.
		n := 1 / (1/times.Count() + 1/was.Count())
		for i, b := range periodBands {
			chance := sigmas * math.Sqrt(b.variance(was, n)) * min(w.swell/noisySwell, 1)
			most[i] = max(most[i], b.rise(times, was, jitters[i])-chance-w.swell*math.Log(busier))
		}
	}
	return most
}

// rise is the middle one of how far the band's quantiles rose, since any one may lie on a step.
// Where jitter is more than slowerExcess of the time, the difference is taken off.
func (b band) rise(times, was *meter.Sketch, jitter time.Duration) float64 {
	var rises []float64
	for _, q := range b.quantiles {
		from := float64(was.Quantile(q))
		rises = append(rises, math.Log(float64(times.Quantile(q))/from)-max(math.Log1p(float64(jitter)/from)-slowerExcess, 0))
	}
	return median(rises)
}
