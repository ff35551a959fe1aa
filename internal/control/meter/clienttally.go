package meter

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/value/feature"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// clientTally is a client report in the making, in a client or in a relay.
type clientTally struct {
	seconds   float64
	backlog   float64
	requests  uint64
	failed    uint64
	endpoints table[string, endpointTally]
	endings   table[endingKey, endingTally]
	attempts  table[attemptKey, attemptTally]
	shards    table[string, shardTally]
	zones     table[string, zoneTally]
	offers    offerSample
	troubles  troubles
	cuts      cutTable
	slices    Slices
	inTrials  uint64
	// unixMs is when the latest request ended. Only the dispatcher is told.
	unixMs int64
	// cell is the terms that the client last had from its dispatcher, or nil.
	cell *pb.CellTerms
}

type (
	endingKey struct {
		segment, plan string
		reason        choose.Reason
	}
	endingTally struct {
		count uint64
		size  float64
	}
	attemptKey struct {
		plan  string
		class uint32
	}
	attemptTally struct{ finished, late, refused uint64 }
	shardTally   struct {
		requests, untimed uint64
		over              [len(choose.TailMarks)]uint64
	}
)

// count leaves out capped attempts. Taken as refusals, they would lower the cap's load as prices see it, and so bring more of themselves.
func (a *attemptTally) count(ending choose.Reason) {
	switch ending {
	case choose.Enhanced, choose.Dark:
		a.finished++
	case choose.Late, choose.Failed:
		a.late++
	case choose.Refused, choose.StoreBusy:
		a.refused++
	}
}

// merge adds r, leaving out whatever in it no honest client could have sent.
func (t *clientTally) merge(r *pb.ClientReport) {
	if r == nil || r.Requests > maxCount {
		return
	}
	t.seconds += amount(r.ClientSeconds)
	t.backlog += min(amount(r.BacklogSeconds), amount(r.ClientSeconds))
	t.requests += r.Requests
	t.failed += min(r.Failed, r.Requests)
	for _, e := range r.Endpoints {
		t.makeRoomFor(e)
		entry(&t.endpoints, e.Name, t.roomFor(e.Name)).merge(e, r.Requests, amount(r.ClientSeconds))
	}
	t.placeFailures(r)
	t.cuts.merge(r.Cuts)
	t.slices.Merge(r.Slices)
	t.inTrials += min(r.InTrials, r.Requests)
	for _, e := range r.Endings {
		if e.Reason < uint32(choose.Reasons) && e.Count <= r.Requests && len(e.Segment) <= MaxName && len(e.Plan) <= MaxName {
			into := findOrAdd(&t.endings, endingKey{e.Segment, e.Plan, choose.Reason(e.Reason)}, maxEndings)
			into.count += e.Count
			into.size += amount(e.Size)
		}
	}
	for _, a := range r.Attempts {
		if a.Class < choose.Classes && max(a.Finished, a.Late, a.Refused) <= r.Requests && len(a.Plan) <= MaxName {
			into := findOrAdd(&t.attempts, attemptKey{a.Plan, a.Class}, maxEntries)
			into.finished += a.Finished
			into.late += a.Late
			into.refused += a.Refused
		}
	}
	for _, s := range r.Shards {
		if s.Requests <= r.Requests {
			into := entry(&t.shards, s.Name, MaxShards)
			into.requests, into.untimed = into.requests+s.Requests, into.untimed+min(s.Untimed, r.Requests)
			for i := range min(len(s.Over), len(into.over)) {
				into.over[i] += min(s.Over[i], s.Requests)
			}
		}
	}
	for _, z := range r.Zones {
		entry(&t.zones, z.Name, MaxZones).merge(z, r)
	}
	t.troubles.merge(r.Troubles)
	for _, o := range r.Offers {
		if soundOffer(o) {
			t.offers.add(o)
		}
	}
}

// roomFor is the size of the table that has no room for a new name. Excluded requests have as many places again, of their own.
func (t *clientTally) roomFor(name string) int {
	if len(t.endpoints.keys) < MaxEndpoints || find(&t.endpoints, name) != nil {
		return MaxEndpoints
	}
	return MaxEndpoints + len(t.endpoints.keys) - len(t.rivalsOf(name))
}

// rivalsOf returns the tallies that take the same kind of place as a name.
func (t *clientTally) rivalsOf(name string) (rivals []*endpointTally) {
	for i, other := range t.endpoints.keys {
		if strings.HasSuffix(other, choose.ExcludedSuffix) == strings.HasSuffix(name, choose.ExcludedSuffix) {
			rivals = append(rivals, t.endpoints.values[i])
		}
	}
	return rivals
}

// makeRoomFor drops the endpoint with the fewest requests from a full table, if e has more.
// So one client's stray names cannot crowd out another's real ones.
func (t *clientTally) makeRoomFor(e *pb.EndpointReport) {
	if len(t.endpoints.keys) < t.roomFor(e.Name) || find(&t.endpoints, e.Name) != nil {
		return
	}
	var newcomer Sketch
	newcomer.MergeProto(e.Baseline)
	least := slices.MinFunc(t.rivalsOf(e.Name), func(a, b *endpointTally) int { return cmp.Compare(a.baseline.Count(), b.baseline.Count()) })
	if least.baseline.Count() < newcomer.Count() {
		remove(&t.endpoints, least)
	}
}

func soundOffer(o *pb.Offer) bool {
	return amount(float64(o.Weight)) > 0 && finite(o.Size) && max(len(o.Endpoint), len(o.Segment), len(o.Zone)) <= MaxName &&
		len(o.Plans) <= choose.MaxPlans && feature.Sound(o.Features) &&
		!slices.ContainsFunc(o.Plans, func(p *pb.OfferedPlan) bool { return len(p.Name) > MaxName || !finite(p.Hint) })
}

// report hands over t's memory, so t must not be used again.
func (t *clientTally) report() *pb.ClientReport {
	t.cuts.merge(t.cell.GetCuts())
	t.cuts.merge(t.cell.GetVerdicts())
	return &pb.ClientReport{
		ClientSeconds:  t.seconds,
		BacklogSeconds: t.backlog,
		Requests:       t.requests,
		Failed:         t.failed,
		Troubles:       t.troubles.report(),
		Offers:         t.offers.kept,
		Cuts:           t.cuts.report(),
		Slices:         t.slices.report(),
		InTrials:       t.inTrials,
		UnixMs:         t.unixMs,
		Endpoints:      list(&t.endpoints, reportEndpoint),
		Zones:          list(&t.zones, reportZone),
		Endings: list(&t.endings, func(k endingKey, e *endingTally) *pb.EndingCount {
			return &pb.EndingCount{Segment: k.segment, Plan: k.plan, Reason: uint32(k.reason), Count: e.count, Size: e.size}
		}),
		Attempts: list(&t.attempts, func(k attemptKey, a *attemptTally) *pb.AttemptCount {
			return &pb.AttemptCount{Plan: k.plan, Class: k.class, Finished: a.finished, Late: a.late, Refused: a.refused}
		}),
		Shards: list(&t.shards, func(name string, s *shardTally) *pb.ShardCount {
			return &pb.ShardCount{Name: name, Requests: s.requests, Over: s.over[:], Untimed: s.untimed}
		}),
	}
}

// offerSample is a bounded, weighted sample. When it fills, it keeps a random
// half at twice the weight, and takes later offers at half the rate.
type offerSample struct {
	random   rand.PCG
	halvings uint
	kept     []*pb.Offer
}

// draw decides whether to keep an offer that is surveyed at the given rate. It
// returns the offer's weight, or 0 to pass it over.
func (s *offerSample) draw(rate float64) float64 {
	rate = min(rate, 1) / float64(uint64(1)<<s.halvings)
	if float64(s.random.Uint64()>>11) < rate*(1<<53) {
		return 1 / rate
	}
	return 0
}

// add considers an offer from another sample, which it does not change.
func (s *offerSample) add(o *pb.Offer) {
	if factor := s.draw(1); factor > 0 {
		s.keep(reweigh(o, float32(factor)))
	}
}

func (s *offerSample) keep(o *pb.Offer) {
	if s.kept = append(s.kept, o); len(s.kept) < maxOffers {
		return
	}
	for i := range maxOffers / 2 {
		s.kept[i] = reweigh(s.kept[2*i+int(s.random.Uint64()&1)], 2)
	}
	s.kept = s.kept[:maxOffers/2]
	s.halvings++
}

func reweigh(o *pb.Offer, factor float32) *pb.Offer {
	if factor == 1 {
		return o
	}
	o = proto.CloneOf(o)
	o.Weight *= factor
	return o
}
