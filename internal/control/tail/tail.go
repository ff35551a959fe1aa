// Package tail finds how long a reply may be held, from baseline's recent times. The leader
// applies it to the whole fleet, and each dispatcher to its own cell.
package tail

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

// Tail follows one endpoint's baseline completion times, to find a p99 that the next
// five seconds will not be under.
//
// It takes the calmest window of the last minute, and moves it as baseline has moved
// since: up by what the median has gained for a whole window, and down as soon as the
// latest requests are clearly quicker.
//
// The least of many windows allows for chance and for bursts, at any rate of traffic. A
// rise of the tail alone is followed only as old windows are forgotten, because clients
// could not see it end: a few requests show that the median fell, and hundreds that p99 did.
type Tail struct {
	// LeastWindow is the fewest requests of a whole window, if that is more than Samples.
	LeastWindow float64
	// Where hosts have a mean queue of n requests, n% of a window and not 1% count as over its p99, up to MostQueue.
	MostQueue float64

	open    tailBatch
	batches []tailBatch  // the present window, oldest first
	past    []pastWindow // oldest first
	// Seen is the time of the last report.
	Seen mono.Time
	// Known rises to 1 as the first windows pass.
	Known float64

	// Present and Wait, which is how long replies were held, are of the present window.
	Present Shape
	Wait    meter.Sketch
	// Low is what the cutoff comes from, or zero if there is nothing yet.
	Low        Shape
	calm       time.Duration // Low's p99, without the fall of the latest requests' body
	byChance   float64       // as in underByChance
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

// Shape sums up a window. body is a mean of its slower half, short of the tail.
type Shape struct{ P50, body, P99 time.Duration }

type pastWindow struct {
	Shape
	ended mono.Time
	floor time.Duration
	idle  float64
}

// Learn takes a report. busy is baseline's use of its busiest pool.
func (t *Tail) Learn(now mono.Time, r *pb.EndpointReport, busy float64) (measured bool) {
	t.Seen, t.open.idle = now, max(1-busy, leastIdle)
	t.open.baseline.MergeProto(r.Baseline)
	t.open.perSize.MergeProto(r.PerSize)
	t.open.wait.MergeProto(r.AddedWait)
	elapsed := pastEvery
	if len(t.batches) > 0 {
		elapsed = now.Sub(t.batches[len(t.batches)-1].closed)
	}
	if t.open.baseline.Count() < batchSamples || elapsed < batchSpan {
		return false
	}
	t.open.closed = now
	t.batches = slices.DeleteFunc(append(t.batches, t.open), func(b tailBatch) bool { return now.Sub(b.closed) > ForgetAfter })
	t.open = tailBatch{}
	t.measure(now, elapsed)
	return true
}

// Requests is how many the present window has.
func (t *Tail) Requests() float64 {
	n := t.open.baseline.Count()
	for i := range t.batches {
		n += t.batches[i].baseline.Count()
	}
	return n
}

func (t *Tail) measure(now mono.Time, elapsed time.Duration) {
	window, latest, whole := t.widen(now)
	length := max(now.Sub(t.batches[0].closed), Span)
	t.past = slices.DeleteFunc(t.past, func(w pastWindow) bool { return now.Sub(w.ended) > rememberedWindows*length })
	t.Present = Shape{window.Quantile(0.5), bodyOf(&window, 0), window.Quantile(0.99)}
	if window.Count() < Samples {
		if len(t.past) == 0 {
			t.Low = Shape{}
		}
		return
	}
	t.Known = min(t.Known+min(elapsed, length).Seconds()/(firstWindows*length.Seconds()), 1)
	newest := t.Present
	newest.P99 = t.cautiousP99(&window)
	t.floor = t.presentFloor()
	if whole && (len(t.past) == 0 || now.Sub(t.past[len(t.past)-1].ended) >= pastEvery) {
		t.past = append(t.past, pastWindow{newest, now, t.floor, t.idle()})
	}
	for _, w := range t.past {
		if now.Sub(w.ended) <= floorHolds {
			t.floor = max(t.floor, w.floor)
		}
	}
	calm, _ := t.calmest(now, newest)
	calm.P99 = min(calm.P99, scale(newest.P99, presentShare))
	t.byChance = t.underByChance(calm.P99, latest.P99, window.Count())
	t.calm = min(calm.P99, latest.P99)
	fall := min(fallBand*float64(latest.body)/float64(min(calm.body, newest.body)), 1)
	t.Low = Shape{
		P50: min(scale(calm.P50, fall), newest.P50), body: scale(calm.body, fall),
		P99: min(scale(calm.P99, math.Pow(fall, fallPower)), latest.P99),
	}
	t.paceMargin, t.quickest = choose.PaceMargin(window.Quantile), window.Quantile(quickestShare)
}

// underByChance is the share by which the least of many small windows may be raised, short of a bound.
// Chance alone puts that far under their usual p99.
func (t *Tail) underByChance(least, bound time.Duration, requests float64) float64 {
	if len(t.past) == 0 || requests >= fullWindow {
		return 0
	}
	p99s := make([]time.Duration, len(t.past))
	for i, w := range t.past {
		p99s[i] = w.P99
	}
	slices.Sort(p99s)
	bound = min(bound, scale(p99s[len(p99s)/2], usualShare))
	return max(min(chanceBack*min(2*(1-requests/fullWindow), 1), float64(bound)/float64(max(least, 1))-1), 0)
}

// cautiousP99 is a window's p99 as it would be if its later part had been quick. The promise's windows reach
// ahead of a reply, so a fall in load can put one over the limit after it has left. Only hosts with a queue can get much quicker.
func (t *Tail) cautiousP99(window *meter.Sketch) time.Duration {
	q, queue := 0.99-spareSlow/window.Count(), max(min(1/t.idle()-1, t.MostQueue), 1)
	return max(window.Quantile(q-0.01*(queue-1)), scale(window.Quantile(q), 1-mostUnseen))
}

// widen merges batches back from now until they make a whole window, and drops the rest.
// latest has upper bounds on the body and the p99 of the most recent requests.
func (t *Tail) widen(now mono.Time) (window meter.Sketch, latest Shape, whole bool) {
	t.Wait, latest.P99 = meter.Sketch{}, math.MaxInt64
	for i, batch := range slices.Backward(t.batches) {
		age := now.Sub(batch.closed)
		if latest.body == 0 && window.Count() >= latestSamples && age >= latestSpan {
			latest.body = bodyOf(&window, bodySigmas)
		}
		if window.Count() >= max(Samples, t.LeastWindow) && age >= Span {
			t.batches = slices.Delete(t.batches, 0, i)
			return window, latest, true
		}
		window.Merge(&batch.baseline)
		t.Wait.Merge(&batch.wait)
		if window.Count()/100 >= p99Sigmas*p99Sigmas { // or the bound would lie beyond the slowest request
			latest.P99 = min(latest.P99, quantileBound(&window, 0.99, p99Sigmas))
		}
	}
	if latest.body == 0 {
		latest.body = bodyOf(&window, bodySigmas)
	}
	return window, latest, false
}

// calmest returns the window with the least p99, once each is raised by what the median
// has gained since, and when it ended. A gain counts if it has lasted for lastingRise.
func (t *Tail) calmest(now mono.Time, newest Shape) (calm Shape, ended mono.Time) {
	median, idle := newest.P50, t.idle()
	for _, w := range t.past {
		if now.Sub(w.ended) <= lastingRise {
			median = min(median, w.P50)
		}
	}
	calm, ended = newest, now
	for _, w := range t.past {
		if raised := w.raisedTo(median, idle); raised.P99 < calm.P99 {
			calm, ended = raised, w.ended
		}
	}
	return calm, ended
}

// raisedTo returns the window as it would be with a longer median. A delay adds the same to every request. A fuller
// queue lengthens the tail more, but only baseline's own load counts for that, or the cutoff would follow plans' harm.
func (w pastWindow) raisedTo(median time.Duration, idle float64) Shape {
	rise, times, fuller := max(median-w.P50, 0), float64(median)/float64(max(w.P50, 1)), w.idle/(max(idle, leastIdle)*idleBand)
	return Shape{
		P50:  w.P50 + rise,
		body: max(w.body+rise, scale(w.body, min(times, fuller))),
		P99:  max(w.P99+rise, scale(w.P99, min(math.Pow(times, risePower), fuller))),
	}
}

// idle is what baseline left at the start or the end of the present window, whichever is more.
func (t *Tail) idle() float64 {
	if len(t.batches) == 0 {
		return 0
	}
	return max(t.batches[0].idle, t.batches[len(t.batches)-1].idle)
}

func (t *Tail) presentFloor() time.Duration {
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

// Save returns what a successor needs, or nil if there is no cutoff yet.
func (t *Tail) Save(now mono.Time, endpoint string) *pb.SavedTail {
	if t.Low.P99 == 0 {
		return nil
	}
	calm, ended := t.calmest(now, t.Present)
	return &pb.SavedTail{
		Endpoint: endpoint, AgeMs: now.Sub(ended).Milliseconds(), Unknown: 1 - t.Known,
		P50Us: calm.P50.Microseconds(), BodyUs: calm.body.Microseconds(), P99Us: calm.P99.Microseconds(),
	}
}

// Restore remembers a predecessor's calmest window. That can only shorten a cutoff,
// so it is safe at any age. median stands in where only a p99 was saved.
func Restore(now mono.Time, s *pb.SavedTail, median time.Duration) *Tail {
	us := func(n int64) time.Duration { return max(time.Duration(n)*time.Microsecond, 0) }
	p50 := cmp.Or(us(s.P50Us), median, us(s.P99Us))
	calm := Shape{p50, cmp.Or(us(s.BodyUs), p50), us(s.P99Us)}
	return &Tail{
		Seen: now, Known: 1 - s.Unknown, Present: calm,
		past: []pastWindow{{Shape: calm, ended: now.Add(-time.Duration(s.AgeMs) * time.Millisecond)}},
	}
}

// TrustRestored makes a predecessor's window the source of the cutoff, until there is a fresh one.
func (t *Tail) TrustRestored(paceMargin float64) {
	if t.Low.P99 == 0 && len(t.past) > 0 {
		t.Low, t.paceMargin = t.past[0].Shape, paceMargin
	}
}
