package policy

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/market"
	"github.com/lanternfeed/ebb/internal/control/tail"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// stateFormat is the version of PolicyState. A state of any other is ignored,
// which costs a cold start and nothing more.
const stateFormat = 1

// handover is the predecessor's state, whose terms stand until this leader has heard
// enough to make its own.
type handover struct {
	saved  *pb.PolicyState
	began  mono.Time
	recent bool // see InForce
}

// InForce says that a relay still holds a lease under the terms with that serial,
// from the leader that saved the state. No clock can tell a successor how old that
// state is, and p99 may have fallen since. So its p99s count only after this, and
// otherwise each endpoint waits for a fresh one.
func (b *Brain) InForce(now mono.Time, serial uint64) {
	h := b.handover
	if h == nil || h.recent || serial > h.saved.Terms.Serial+maxUnsavedTerms {
		return
	}
	h.recent = true
	for _, e := range h.saved.Terms.Endpoints {
		if t := b.endpoints[e.Name]; t != nil {
			t.TrustRestored(e.PaceMargin)
		}
	}
	b.command(now, false)
}

func (b *Brain) save(now mono.Time) *pb.PolicyState {
	s := &pb.PolicyState{
		Format: stateFormat, Terms: b.out.Terms, ConfigDigest: b.cfg.Digest, Limit: b.limit,
		Clients: b.traffic.clients, NextTickS: b.tickAt.Sub(now).Seconds(),
		Crowded: b.traffic.crowded,
	}
	for _, name := range slices.Sorted(maps.Keys(b.endpoints)) {
		if saved := b.endpoints[name].Save(now, name); saved != nil {
			s.Tails = append(s.Tails, saved)
		}
	}
	return WithBelongings(s, b.Belongings())
}

func (b *Brain) restore(now mono.Time, s *pb.PolicyState) {
	if s.GetFormat() != stateFormat || s.Terms == nil {
		return
	}
	b.handover = &handover{saved: s, began: now}
	b.tickAt = now.Add(min(max(time.Duration(s.NextTickS*float64(time.Second)), minHandover), tick))
	b.traffic.crowded = s.Crowded
	b.restrain(now, BelongingsIn(s))
	if s.Clients > 0 {
		// Enough to outvote the steps in which relays are still reconnecting.
		b.traffic.requests.Expect(s.Clients, maxHandover)
	}
	for _, p := range b.pools {
		if saved := named(s.Pools, p.Name); saved != nil {
			p.share, p.cut = min(max(saved.Share, minShare), 1), saved.Cut
		}
	}
	for _, saved := range s.Tails {
		if b.endpoints[saved.Endpoint] == nil { // Of several, the least comes first.
			median := time.Duration(named(s.Terms.Endpoints, saved.Endpoint).GetMedianUs()) * time.Microsecond
			b.endpoints[saved.Endpoint] = tail.Restore(now, saved, median)
		}
	}
	for _, p := range b.plans {
		if saved := named(s.Terms.Plans, p.Name); saved != nil && saved.Version == p.Version {
			p.restore(saved)
		}
	}
	b.traffic.features.Restore(now, s.Terms.Features)
	for _, segment := range s.Terms.Segments {
		// Segments keep their places, and so the use of their own estimates.
		if key := spelling.Key(segment.Name); key != "" && !b.traffic.configured[key] {
			b.traffic.segment(now, segment.Name)
		}
		for i, p := range s.Terms.Plans[:min(len(s.Terms.Plans), len(segment.Plans))] {
			b.values.restore(segment.Name, p, market.Unscaled(p, segment.Plans[i]))
		}
	}
}

// restore takes learned costs and chances from terms, as a modest amount of evidence.
func (p *plan) restore(t *pb.PlanTerms) {
	for i, stage := range p.Stages {
		if saved := named(t.GetStages(), stage.Name); saved.GetCostMs() > 0 {
			p.costs[i] = stageCost{measured: saved.CostMs / 1e3}
		}
	}
	p.forwarding.restore(t, p.stagesMs())
	if t.GetMode() == pb.PlanMode_PLAN_MODE_SHADOW {
		return // Its chances were assumed.
	}
	const evidence = 4 * chancePrior
	for i := range min(len(t.GetFinish()), len(t.GetServed()), len(p.classes)) {
		begun, finish := evidence*float64(t.Served[i]), float64(t.Finish[i])
		p.classes[i] = attempts{begun * finish, begun * (1 - finish), evidence - begun}
	}
}

// inherited returns the predecessor's terms while they still stand, and otherwise nil.
// Their cutoffs fall with what this leader has measured.
func (b *Brain) inherited(now mono.Time) *pb.Terms {
	h := b.handover
	if h == nil {
		return nil
	}
	if b.stopped || h.saved.Terms.Stopped || h.saved.ConfigDigest != b.cfg.Digest || h.saved.Limit != b.limit || len(h.saved.Terms.Endpoints) == 0 {
		b.handover = nil
		return nil
	}
	waited := now.Sub(h.began)
	if waited >= maxHandover || waited >= minHandover && len(b.traffic.sample) >= 2*minSample {
		return nil
	}
	terms := proto.CloneOf(h.saved.Terms)
	terms.Endpoints, terms.CellCuts = nil, b.keptCellCuts() // A new cut is saved at once, beside older terms.
	b.values.withdrawn.bind(terms)                          // So is an imported withdrawal.
	terms.Trial = b.schedule()                              // This leader reads the slices by its own coin.
	for _, e := range b.cutoffs() {
		if was := named(h.saved.Terms.Endpoints, e.Name); was != nil && was.CutoffUs < e.CutoffUs {
			e = was
		}
		terms.Endpoints = append(terms.Endpoints, e)
	}
	return terms
}
