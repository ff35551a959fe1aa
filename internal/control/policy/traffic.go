package policy

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/binning"
	"github.com/lanternfeed/ebb/internal/control/census"
	"github.com/lanternfeed/ebb/internal/control/market"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/ops/config"
	"github.com/lanternfeed/ebb/internal/value/feature"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// traffic is what clients are being asked for, whatever they then do about it.
type traffic struct {
	random    *rand.PCG
	sample    []market.Offer // the latest, oldest first
	room      int            // for so many
	offered   offeredPlans   // by the latest
	sampledAt []mono.Time

	requests census.Rate
	clients  float64
	// sinceRequest is the time since the last request.
	sinceRequest time.Duration
	// sinceOn is the time since the last request of a client that was not switched off.
	sinceOn time.Duration

	segments   map[string]*segmentTraffic // by spelling.Key
	configured map[string]bool            // likewise
	// crowded says that segments have been decided together, for want of room.
	crowded  bool
	shards   map[string]*shardTraffic
	endings  map[ending]float64 // recent counts
	troubles troubles
	features *binning.Layouts
}

type segmentTraffic struct {
	name   string // as requests first spelt it
	seen   mono.Time
	hinted bool
	hints  hintPool
	// narrowUntil is a while after the last request from a client that cannot widen its dither.
	narrowUntil mono.Time
}

// dithersWidely reports whether choices may be left more to chance. Prices then count on that, so a client that
// ignored it would never pay them. s may be nil.
func (s *segmentTraffic) dithersWidely(now mono.Time) bool {
	return s == nil || !s.hinted && now >= s.narrowUntil
}

type shardTraffic struct {
	recent float64     // requests, over rateMemory
	tail   choose.Tail // over shardTailMemory
}

type ending struct {
	segment, plan string // The segment is a spelling.Key.
	reason        choose.Reason
}

func newTraffic(seed uint64) traffic {
	return traffic{
		room:     sampleSize,
		random:   rand.NewPCG(seed, 0),
		features: binning.New(seed),
		segments: map[string]*segmentTraffic{},
		shards:   map[string]*shardTraffic{},
		endings:  map[ending]float64{},
		troubles: troubles{causes: map[troubleKey]*trouble{}, ran: map[string]float64{}},
	}
}

// rate is the offered requests per second.
func (t *traffic) rate() float64 { return t.requests.PerSecond() }

// present reports whether any client has been heard from lately.
func (t *traffic) present() bool { return t.requests.Present() }

// idle reports whether requests have stopped coming.
func (t *traffic) idle() bool { return t.sinceRequest >= idleAfter }

// wantsNothing reports whether the clients are all gone, idle or switched off. Prices go on counting them, in case they return, but other services need not.
func (t *traffic) wantsNothing() bool { return t.sinceOn >= idleAfter }

func switchedOff(r *pb.ClientReport) (requests uint64) {
	for _, e := range r.GetEndings() {
		if choose.Reason(e.Reason) == choose.Off {
			requests += e.Count
		}
	}
	return requests
}

func (t *traffic) learn(now mono.Time, elapsed time.Duration, r *pb.ClientReport) {
	if t.sinceRequest += elapsed; r.GetRequests() > 0 {
		t.sinceRequest = 0
	}
	if t.sinceOn += elapsed; r.GetRequests() > switchedOff(r) {
		t.sinceOn = 0
	}
	t.requests.Learn(elapsed, r)
	t.clients = t.requests.Clients()
	t.learnEndings(elapsed, r)
	t.troubles.learn(elapsed, r)
	if r.GetClientSeconds() == 0 {
		return
	}
	maps.DeleteFunc(t.segments, func(_ string, s *segmentTraffic) bool { return now.Sub(s.seen) > forgetAfter })
	for _, o := range r.Offers {
		t.addOffer(now, o)
	}
	t.learnShards(elapsed, r.Shards)
}

func keepLast[T any](list []T, n int) []T { return slices.Delete(list, 0, max(len(list)-n, 0)) }

func (t *traffic) addOffer(now mono.Time, o *pb.Offer) {
	t.offered = t.offered.next(o.Plans)
	in := choose.Input{
		Endpoint: shared(o.Endpoint), Segment: shared(o.Segment), Size: float64(o.Size),
		Deadline: time.Duration(o.DeadlineUs) * time.Microsecond,
		Has:      t.offered.has,
	}
	for i, p := range o.Plans {
		if p.Hinted {
			in.Hints = append(in.Hints, choose.Hint{Plan: t.offered.names[i], Value: float64(p.Hint)})
		}
	}
	in.Features = feature.Offered(o.Features)
	t.features.Survey(now, o.Endpoint, in.Features)
	s := t.segment(now, o.Segment)
	if !o.Dithers {
		s.narrowUntil = now.Add(time.Minute)
	}
	if len(in.Hints) > 0 {
		s.hinted = true
		s.hints.learn(in.Hints)
	}
	const round = market.Round
	for len(t.sample) >= t.room || len(t.sample) >= thinSample+round && now.Sub(t.sampledAt[round]) > sampleAge {
		t.sample, t.sampledAt = t.sample[round:], t.sampledAt[round:]
	}
	t.sample = append(t.sample, market.Offer{Input: in, From: shared(o.Zone), Weight: float64(o.Weight), Cohort: uint16(o.Cohort), Rand: t.random.Uint64()})
	t.sampledAt = append(t.sampledAt, now)
}

// segment notes that a segment is in use. Past the limit it counts as the segment "", unless it is
// configured.
func (t *traffic) segment(now mono.Time, name string) *segmentTraffic {
	key := spelling.Key(name)
	t.crowded = t.crowded || len(t.segments) >= config.MaxSegments
	if key == "" || name == meter.BadName || t.segments[key] == nil && len(t.segments) >= config.MaxSegments && !t.configured[key] {
		key, name = "", ""
	}
	if t.segments[key] == nil {
		t.segments[key] = &segmentTraffic{name: name}
	}
	t.segments[key].seen = now
	return t.segments[key]
}

// configure notes which segments the configuration lists.
func (t *traffic) configure(segments []config.Segment) {
	t.configured = map[string]bool{}
	for _, s := range segments {
		t.configured[spelling.Key(s.Name)] = true
	}
}

// segmentNames lists the segments that get terms of their own, each once. The configuration's
// spelling comes first, since an SDK that matches exactly is bound only by that.
func (t *traffic) segmentNames(configured []config.Segment, withdrawn []string) []string {
	names := map[string]string{"": ""}
	for key, s := range t.segments {
		names[key] = s.name
	}
	for _, s := range configured {
		names[spelling.Key(s.Name)] = s.Name
	}
	most := len(names) + maxWithdrawnSegments
	for _, name := range withdrawn {
		if key := spelling.Key(name); names[key] == "" && len(names) < most {
			names[key] = name
		}
	}
	return slices.Sorted(maps.Values(names))
}

func (t *traffic) learnShards(elapsed time.Duration, counts []*pb.ShardCount) {
	fast, slow := fade(elapsed, rateMemory), fade(elapsed, shardTailMemory)
	for name, s := range t.shards {
		s.recent *= fast
		if s.tail.Fade(slow); max(s.tail.Requests, s.recent) < 0.01 {
			delete(t.shards, name)
		}
	}
	for _, c := range counts {
		requests := c.Requests + c.Untimed // The latter have no safe cutoff, but load the shard all the same.
		if requests == 0 {
			continue
		}
		s := t.shards[c.Name]
		if s == nil {
			if len(t.shards) >= meter.MaxShards {
				continue
			}
			s = &shardTraffic{}
			t.shards[c.Name] = s
		}
		s.recent += float64(requests)
		s.tail.Requests += float64(c.Requests)
		for i, n := range c.Over {
			s.tail.Over[i] += float64(n)
		}
	}
}

// shardWeight is proportional to a shard's share of requests. Shards with few
// requests count as equal.
func (t *traffic) shardWeight(name string) float64 {
	const prior = 5
	if s := t.shards[name]; s != nil {
		return s.recent + prior
	}
	return prior
}

func (t *traffic) cutoffTrim(shard string) float64 {
	if s := t.shards[shard]; s != nil {
		return s.tail.Trim()
	}
	return 0
}

func (t *traffic) learnEndings(elapsed time.Duration, r *pb.ClientReport) {
	const maxEndings = 1 << 14
	fadeCounts(t.endings, fade(elapsed, statusMemory))
	for _, e := range r.GetEndings() {
		if key := (ending{spelling.Key(e.Segment), e.Plan, choose.Reason(e.Reason)}); len(t.endings) < maxEndings || t.endings[key] > 0 {
			t.endings[key] += float64(e.Count)
		}
	}
}
