package policy

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// tail follows one endpoint's baseline completion times, to find a p99 that the next
// five seconds will not be under.
//
// It takes the calmest window of the last minute, and moves it as baseline has moved
// since: up by what the median has gained for a whole window, and down as soon as the
// latest requests are clearly quicker.
//
// The least of many windows allows for chance and for bursts, at any rate of traffic. A
// rise of the tail alone is followed only as old windows are forgotten, because clients
// could not see it end: a few requests show that the median fell, and hundreds that p99 did.
type tail struct {
	open    tailBatch
	batches []tailBatch  // the present window, oldest first
	past    []pastWindow // oldest first
	seen    mono.Time
	// known rises to 1 as the first windows pass.
	known float64

	present shape
	wait    meter.Sketch
	// low is what the cutoff comes from, or zero if there is nothing yet.
	low        shape
	paceMargin float64
	floor      time.Duration
	quickest   time.Duration // of the present window, at quickestShare
}

type tailBatch struct {
	baseline, perSize, wait meter.Sketch
	closed                  mono.Time
	// idle is the share of its busiest pool that baseline leaves, or 0 if that is not known.
	idle float64
}

// shape sums up a window. body is a mean of its slower half, short of the tail.
type shape struct{ p50, body, p99 time.Duration }

type pastWindow struct {
	shape
	ended mono.Time
	floor time.Duration
	idle  float64
}

func (t *tail) learn(now mono.Time, r *pb.EndpointReport) (measured bool) {
	t.seen = now
	t.open.baseline.MergeProto(r.Baseline)
	t.open.perSize.MergeProto(r.PerSize)
	t.open.wait.MergeProto(r.AddedWait)
	elapsed := step
	if len(t.batches) > 0 {
		elapsed = now.Sub(t.batches[len(t.batches)-1].closed)
	}
	if t.open.baseline.Count() < batchSamples || elapsed < batchSpan {
		return false
	}
	t.open.closed = now
	t.batches = slices.DeleteFunc(append(t.batches, t.open), func(b tailBatch) bool { return now.Sub(b.closed) > forgetAfter })
	t.open = tailBatch{}
	t.measure(now, elapsed)
	return true
}

func (t *tail) measure(now mono.Time, elapsed time.Duration) {
	window, latest, whole := t.widen(now)
	length := max(now.Sub(t.batches[0].closed), windowSpan)
	t.past = slices.DeleteFunc(t.past, func(w pastWindow) bool { return now.Sub(w.ended) > rememberedWindows*length })
	t.present = shape{window.Quantile(0.5), bodyOf(&window, 0), window.Quantile(0.99)}
	if window.Count() < windowSamples {
		if len(t.past) == 0 {
			t.low = shape{}
		}
		return
	}
	t.known = min(t.known+min(elapsed, length).Seconds()/(firstWindows*length.Seconds()), 1)
	newest := t.present
	newest.p99 = window.Quantile(0.99 - spareSlow/window.Count())
	t.floor = t.presentFloor()
	if whole && (len(t.past) == 0 || now.Sub(t.past[len(t.past)-1].ended) >= step) {
		t.past = append(t.past, pastWindow{newest, now, t.floor, t.idle()})
	}
	for _, w := range t.past {
		if now.Sub(w.ended) <= floorHolds {
			t.floor = max(t.floor, w.floor)
		}
	}
	calm, _ := t.calmest(now, newest)
	calm.p99 = min(calm.p99, scale(newest.p99, presentShare))
	fall := min(fallBand*float64(latest.body)/float64(min(calm.body, newest.body)), 1)
	t.low = shape{
		p50: min(scale(calm.p50, fall), newest.p50), body: scale(calm.body, fall),
		p99: min(scale(calm.p99, math.Pow(fall, fallPower)), latest.p99),
	}
	t.paceMargin, t.quickest = choose.PaceMargin(window.Quantile), window.Quantile(quickestShare)
}

// widen merges batches back from now until they make a whole window, and drops the rest.
// latest has upper bounds on the body and the p99 of the most recent requests.
func (t *tail) widen(now mono.Time) (window meter.Sketch, latest shape, whole bool) {
	t.wait, latest.p99 = meter.Sketch{}, math.MaxInt64
	for i, batch := range slices.Backward(t.batches) {
		age := now.Sub(batch.closed)
		if latest.body == 0 && window.Count() >= latestSamples && age >= latestSpan {
			latest.body = bodyOf(&window, bodySigmas)
		}
		if window.Count() >= windowSamples && age >= windowSpan {
			t.batches = slices.Delete(t.batches, 0, i)
			return window, latest, true
		}
		window.Merge(&batch.baseline)
		t.wait.Merge(&batch.wait)
		if window.Count()/100 >= p99Sigmas*p99Sigmas { // or the bound would lie beyond the slowest request
			latest.p99 = min(latest.p99, quantileBound(&window, 0.99, p99Sigmas))
		}
	}
	if latest.body == 0 {
		latest.body = bodyOf(&window, bodySigmas)
	}
	return window, latest, false
}

// calmest returns the window with the least p99, once each is raised by what the median
// has gained since, and when it ended. A gain counts if it has lasted for lastingRise.
func (t *tail) calmest(now mono.Time, newest shape) (calm shape, ended mono.Time) {
	median, idle := newest.p50, t.idle()
	for _, w := range t.past {
		if now.Sub(w.ended) <= lastingRise {
			median = min(median, w.p50)
		}
	}
	calm, ended = newest, now
	for _, w := range t.past {
		if raised := w.raisedTo(median, idle); raised.p99 < calm.p99 {
			calm, ended = raised, w.ended
		}
	}
	return calm, ended
}

// raisedTo returns the window as it would be with a longer median. A delay adds the same to every request. A fuller
// queue lengthens the tail more, but only baseline's own load counts for that, or the cutoff would follow plans' harm.
func (w pastWindow) raisedTo(median time.Duration, idle float64) shape {
	rise, times, fuller := max(median-w.p50, 0), ratio(float64(median), float64(w.p50)), ratio(w.idle, idle*idleBand)
	return shape{
		p50:  w.p50 + rise,
		body: max(w.body+rise, scale(w.body, min(times, fuller))),
		p99:  max(w.p99+rise, scale(w.p99, min(math.Pow(times, risePower), fuller))),
	}
}

// idle is what baseline left at the start or the end of the present window, whichever is more.
func (t *tail) idle() float64 {
	if len(t.batches) == 0 {
		return 0
	}
	return max(t.batches[0].idle, t.batches[len(t.batches)-1].idle)
}

func (t *tail) presentFloor() time.Duration {
	var perSize meter.Sketch
	for i := range t.batches {
		perSize.Merge(&t.batches[i].perSize)
	}
	return perSize.Quantile(floorQuantile)
}

// bodyOf is the geometric mean of the times from the median to p90, moved by a number of
// standard errors. Unlike one quantile, it does not jump where baseline has two speeds.
func bodyOf(s *meter.Sketch, sigmas float64) time.Duration {
	const from, to, points = 0.5, 0.9, 20
	var logs float64
	for i := range points {
		logs += math.Log(float64(quantileBound(s, from+(to-from)*(float64(i)+0.5)/points, sigmas)))
	}
	return time.Duration(math.Exp(logs / points))
}

// quantileBound is a quantile moved by a number of its own standard errors.
func quantileBound(s *meter.Sketch, q, sigmas float64) time.Duration {
	return s.Quantile(q + sigmas*math.Sqrt(q*(1-q)/s.Count()))
}

func scale(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }

// save returns what a successor needs, or nil if there is no cutoff yet.
func (t *tail) save(now mono.Time, endpoint string) *pb.SavedTail {
	if t.low.p99 == 0 {
		return nil
	}
	calm, ended := t.calmest(now, t.present)
	return &pb.SavedTail{
		Endpoint: endpoint, AgeMs: now.Sub(ended).Milliseconds(), Unknown: 1 - t.known,
		P50Us: calm.p50.Microseconds(), BodyUs: calm.body.Microseconds(), P99Us: calm.p99.Microseconds(),
	}
}

// restoreTail remembers a predecessor's calmest window. That can only shorten a cutoff,
// so it is safe at any age. median stands in where only a p99 was saved.
func restoreTail(now mono.Time, s *pb.SavedTail, median time.Duration) *tail {
	us := func(n int64) time.Duration { return max(time.Duration(n)*time.Microsecond, 0) }
	p50 := cmp.Or(us(s.P50Us), median, us(s.P99Us))
	calm := shape{p50, cmp.Or(us(s.BodyUs), p50), us(s.P99Us)}
	return &tail{
		seen: now, known: 1 - s.Unknown, present: calm,
		past: []pastWindow{{shape: calm, ended: now.Add(-time.Duration(s.AgeMs) * time.Millisecond)}},
	}
}
