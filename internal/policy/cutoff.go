package policy

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/config"
	"github.com/lanternfeed/ebb/internal/meter"
	"github.com/lanternfeed/ebb/internal/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// tail follows one endpoint's baseline completion times, to find a p99 that is
// low enough to be under the present one.
type tail struct {
	open    tailBatch
	batches []tailBatch // oldest first
	lows    []lowP99    // of long windows; ascending in both time and value
	recent  []lowP99    // the plain estimate of every long window
	seen    mono.Time

	// opening is the least estimate made before the first long window. One burst of
	// queueing can fill that window, so this stays a bound for tailMemory. It errs low,
	// so it is let up steadily, to double by then.
	opening time.Duration
	opened  mono.Time
	// first is when the first estimate was made with no earlier p99 to go by.
	first mono.Time

	// former is a predecessor's low p99, of any age. A first estimate that is no higher
	// does not come from a slow spell, and needs less caution.
	former time.Duration

	lately   time.Duration // the bound from the latest windows; 0 if there is none
	p50, p99 time.Duration
	body     time.Duration // at bodyQuantile
	wait     meter.Sketch
}

type tailBatch struct {
	baseline, wait meter.Sketch
	closed         mono.Time
}

type lowP99 struct {
	p99 time.Duration
	at  mono.Time
}

const (
	batchSamples = 50
	maxBatches   = 2 * longSamples / batchSamples
)

func (b *Brain) learnTails(now mono.Time, r *pb.ClientReport) {
	maps.DeleteFunc(b.endpoints, func(_ string, t *tail) bool { return now.Sub(t.seen) > forgetAfter })
	for _, e := range r.GetEndpoints() {
		if b.endpoints[e.Name] == nil {
			if len(b.endpoints) >= meter.MaxEndpoints || e.Name == meter.BadName {
				continue
			}
			b.endpoints[e.Name] = &tail{}
		}
		b.endpoints[e.Name].learn(now, e)
	}
}

func (t *tail) learn(now mono.Time, r *pb.EndpointReport) {
	t.seen = now
	t.open.baseline.MergeProto(r.Baseline)
	t.open.wait.MergeProto(r.AddedWait)
	if t.open.baseline.Count() < batchSamples {
		return
	}
	t.open.closed = now
	t.batches = keepLast(append(t.batches, t.open), maxBatches)
	t.batches = slices.DeleteFunc(t.batches, func(b tailBatch) bool { return now.Sub(b.closed) > forgetAfter })
	t.open = tailBatch{}
	t.measure(now)
}

// measure widens a window back from now until it is long. Every window on the way
// bounds the present p99 from above, the more loosely the fewer samples it has.
func (t *tail) measure(now mono.Time) {
	var window meter.Sketch
	t.lately, t.wait = math.MaxInt64, meter.Sketch{}
	long := false
	for i := len(t.batches) - 1; i >= 0 && !long; i-- {
		batch := &t.batches[i]
		window.Merge(&batch.baseline)
		t.wait.Merge(&batch.wait)
		if window.Count() >= bodySamples && t.body > 0 {
			t.lately = min(t.lately, time.Duration(bodyMargin*float64(window.Quantile(bodyQuantile))*float64(t.p99)/float64(t.body)))
		}
		if window.Count() >= shortSamples {
			t.lately = min(t.lately, p99Bound(&window, shortSigmas))
		}
		long = window.Count() >= longSamples && now.Sub(batch.closed)+step >= longSpan
	}
	t.p50, t.body, t.p99 = window.Quantile(0.5), window.Quantile(bodyQuantile), window.Quantile(0.99)
	old := func(l lowP99) bool { return now.Sub(l.at) > tailMemory }
	t.lows, t.recent = slices.DeleteFunc(t.lows, old), slices.DeleteFunc(t.recent, old)
	agreed := min(t.former, t.lately, p99Bound(&window, -agreedSigmas))
	switch {
	case long:
		low := p99Bound(&window, longSigmas)
		t.lows = append(slices.DeleteFunc(t.lows, func(l lowP99) bool { return l.p99 >= low }), lowP99{low, now})
		t.recent = append(t.recent, lowP99{t.p99, now})
	case window.Count() < minTailSamples:
		t.lately = 0
	case len(t.lows) == 0:
		// With little to go on, err towards a short cutoff.
		t.lately, t.first = min(t.lately, p99Bound(&window, -firstSigmas)), cmp.Or(t.first, now)
		if window.Count() >= shortSamples {
			t.opening, t.opened = min(cmp.Or(t.opening, t.lately), t.lately), cmp.Or(t.opened, now)
		}
	}
	if age := now.Sub(t.opened); t.opening > 0 && age < tailMemory {
		t.lately = min(t.lately, time.Duration(float64(t.opening)*(1+float64(age)/float64(tailMemory))))
	}
	if age := now.Sub(t.first); t.first != 0 && age < firstRamp {
		t.lately = time.Duration(float64(t.lately) * (firstTrust + (1-firstTrust)*float64(age)/float64(firstRamp)))
	}
	if t.lately > 0 {
		t.lately = max(t.lately, agreed)
	}
}

// p99Bound is the p99 moved by a number of its own standard errors.
func p99Bound(s *meter.Sketch, sigmas float64) time.Duration {
	over := s.Count() / 100
	return s.Quantile(1 - (over-sigmas*math.Sqrt(over))/s.Count())
}

// low returns the low recent p99, or 0 if it is not known.
func (t *tail) low() time.Duration {
	if len(t.lows) > 0 {
		return min(t.calm(), cmp.Or(t.lately, math.MaxInt64))
	}
	return t.lately
}

// calm is the mean p99 of the long windows that are near the least. Slow requests
// come in bursts, so the least alone is well under the p99 of even the calmest spell.
func (t *tail) calm() time.Duration {
	least := t.lows[0].p99
	var sum, n time.Duration
	for _, window := range t.recent {
		if float64(window.p99) <= calmBand*float64(least) {
			sum, n = sum+window.p99, n+1
		}
	}
	return max(least, sum/max(n, 1))
}

// terms returns nil if the endpoint has no cutoff, and so gets no extra work.
func (t *tail) terms(name string, e config.Endpoint) *pb.EndpointTerms {
	low := t.low()
	cutoffAt := func(share float64) time.Duration { return time.Duration(share*float64(low)) - timerSlack }
	safe := cutoffAt(config.SafeCutoffShare)
	cutoff := cmp.Or(e.Cutoff, cutoffAt(cmp.Or(e.CutoffShare, config.SafeCutoffShare)))
	if e.AllowSlowerP99 && cutoff > safe {
		safe = 0
	} else {
		cutoff = min(cutoff, safe)
	}
	if low == 0 || cutoff <= 0 {
		return nil
	}
	return &pb.EndpointTerms{
		Name: name, CutoffUs: cutoff.Microseconds(), SafeCutoffUs: safe.Microseconds(),
		MaxAddedWaitUs: e.MaxAddedWait.Microseconds(), MedianUs: t.p50.Microseconds(),
	}
}

func cutoffFell(old, terms *pb.Terms) bool {
	for _, was := range old.GetEndpoints() {
		if e := named(terms.Endpoints, was.Name); float64(e.GetCutoffUs()) < float64(was.CutoffUs)*(1-urgentCut) {
			return true
		}
	}
	return false
}

// named returns the message with the given name, or nil.
func named[M interface{ GetName() string }](list []M, name string) (found M) {
	if i := slices.IndexFunc(list, func(m M) bool { return m.GetName() == name }); i >= 0 {
		return list[i]
	}
	return found
}
