// Package meter gathers what clients and gates see, and merges their reports.
// Every report is bounded, however much traffic or however many peers it covers.
package meter

import (
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/lanternfeed/ebb/internal/base/stripe"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/value/feature"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// longestGap is the most time between the reports of a client that is in touch.
const longestGap = 1500 * time.Millisecond

// Client meters one client's requests. It is safe for concurrent use.
type Client struct {
	seed     atomic.Uint64
	tallies  stripe.Set[clientTally]
	gateless gateless
	cell     cellMeter
}

// NewClient returns a meter whose sampling follows from seed.
func NewClient(seed uint64) *Client {
	c := &Client{}
	c.seed.Store(seed)
	c.cell.earned.Store(firstEarned)
	return c
}

// Observe counts one request. baselineTook runs from the request's start to
// baseline's own completion, and addedWait from there to the reply. It keeps
// nothing that in refers to.
func (c *Client) Observe(in *choose.Input, d choose.Decision, baselineTook time.Duration, ending choose.Reason, addedWait time.Duration) {
	s := stripe.Lock(&c.tallies)
	defer s.Unlock()
	t := &s.Value
	c.count(t, in, &d, ending)
	e := c.countBaseline(t, in, &d, ending, timing{took: baselineTook, held: addedWait})
	if d.Plan != nil {
		e.addedWait.Add(addedWait)
		outcome := ending
		if d.Book != nil && ending == choose.Refused {
			outcome = choose.Late // It was admitted, so there is no second choice: the value is lost.
		}
		findOrAdd(&t.attempts, attemptKey{d.Plan.Name, uint32(d.Class)}, maxEntries).count(outcome)
	}
	if d.Passed != nil {
		findOrAdd(&t.attempts, attemptKey{d.Passed.Name, uint32(d.PassedClass)}, maxEntries).count(choose.Refused)
	}
	d.Ended(ending, addedWait)
	if over, counted := d.BaselineTook(baselineTook); counted && in.Shard != "" {
		shard := entry(&t.shards, in.Shard, MaxShards)
		shard.requests++
		for i, passed := range over {
			if passed {
				shard.over[i]++
			}
		}
	} else if in.Shard != "" {
		entry(&t.shards, in.Shard, MaxShards).untimed++
	}
}

// Failed counts a request whose baseline failed. It is demand all the same, and its plan may be the cause.
func (c *Client) Failed(in *choose.Input, d choose.Decision, ending choose.Reason) {
	s := stripe.Lock(&c.tallies)
	defer s.Unlock()
	s.Value.failed++
	c.countBaseline(&s.Value, in, &d, ending, timing{failed: true})
	c.count(&s.Value, in, &d, ending)
}

func (c *Client) count(t *clientTally, in *choose.Input, d *choose.Decision, ending choose.Reason) {
	if t.requests++; t.requests == 1 {
		t.offers.random = *rand.NewPCG(c.seed.Add(1), 0)
	}
	n := find(&t.endings, endingKey{in.Segment, d.About, ending})
	if n == nil {
		n = findOrAdd(&t.endings, endingKey{ownName(in.Segment), ownName(d.About), ending}, maxEndings)
	}
	n.count++
	n.size += in.Units()
	if d.Terms != nil {
		terms := d.Terms.Terms()
		if weight := t.offers.draw(terms.SurveyRate); weight > 0 {
			t.offers.keep(describe(in, terms, weight, t.offers.random.Uint64()))
		}
	}
}

// Drain returns what was seen over the span since the last call, and forgets it.
func (c *Client) Drain(span time.Duration) *pb.ClientReport {
	return fit(c.gateless.drain(drain(&c.tallies, span)))
}

func drain(tallies *stripe.Set[clientTally], span time.Duration) *pb.ClientReport {
	var all *clientTally
	for t := range stripe.Drain(tallies) {
		if all == nil {
			all = t
		} else if t.requests > 0 || len(t.troubles.keys) > 0 {
			all.unixMs = max(all.unixMs, t.unixMs)
			all.merge(t.report())
		}
	}
	all.seconds, all.backlog = span.Seconds(), max(span-longestGap, 0).Seconds()
	for _, e := range all.endpoints.values {
		e.seconds = all.seconds
	}
	return all.report()
}

func entry[V any](t *table[string, V], name string, limit int) *V {
	if v := find(t, name); v != nil {
		return v
	}
	return findOrAdd(t, ownName(name), limit)
}

// BadName stands in for a name that cannot be sent. Terms never list it.
const BadName = "\uFFFD"

// ownName copies a caller's name, which may be part of a large buffer.
func ownName(name string) string {
	if len(name) > MaxName || !utf8.ValidString(name) {
		return BadName
	}
	return strings.Clone(name)
}

func describe(in *choose.Input, terms *pb.Terms, weight float64, rnd uint64) *pb.Offer {
	o := &pb.Offer{
		Weight: float32(weight), Endpoint: ownName(in.Endpoint), Segment: ownName(in.Segment),
		Size: float32(in.Units()), DeadlineUs: in.Deadline.Microseconds(), Cohort: uint32(in.Cohort(rnd)),
		Features: feature.Offer(in.Described()), Dithers: true,
	}
	for _, p := range terms.Plans {
		if !in.Exclude && (in.Has == nil || in.Has(p.Name)) {
			hint, hinted := in.HintFor(p.Name)
			o.Plans = append(o.Plans, &pb.OfferedPlan{Name: p.Name, Hinted: hinted, Hint: float32(hint)})
		}
	}
	return o
}
