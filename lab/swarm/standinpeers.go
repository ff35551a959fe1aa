package swarm

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/fanout"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/control/renew"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// A client that its relay has told to relax renews half as often.
	renewsEvery = 500 * time.Millisecond
	// A stand-in's dispatcher is asked for plansPerSecond plans on average. Together they want twice
	// the cap, and each one's part of that is drawn anew every demandShifts.
	plansPerSecond, demandShifts = 200, 3 * time.Second
)

// standInPeer is a gate or a client with a real lease, and no socket.
type standInPeer struct {
	hello   *ebbv1.PeerHello
	state   *fanout.Peer
	due     mono.Time
	gate    *renew.GateLease
	report  *ebbv1.GateReport
	client  lease.Holder
	relaxed bool
	traffic *traffic

	// These are read from outside: when its lease was last renewed, when that ends, and until when it may do extra work.
	renewed, expires, works atomic.Int64
	// cutOff keeps it from renewing and from hearing its relay.
	cutOff atomic.Bool
}

// traffic is the requests of one service's clients at one stand-in. Whichever of them renews next reports it all.
type traffic struct {
	*crowdService
	meter *meter.Client
	// Their last terms were these, whole or as a patch.
	whole    *byte
	patch    *ebbv1.TermsPatch
	covered  time.Duration // by the clients that have renewed since the last report
	reported mono.Time
}

// standInPeers is one stand-in's peers.
type standInPeers struct {
	crowd   *crowd
	rnd     *rand.Rand
	all     []*standInPeer
	byState map[*fanout.Peer]*standInPeer

	stepped, shifted mono.Time
	demand, owed     float64 // plans a second, and those that are due
}

func (ps *standInPeers) join(core *fanout.Relay) {
	ps.byState, ps.stepped = map[*fanout.Peer]*standInPeer{}, mono.Now()
	for _, p := range ps.all {
		if p.hello.Gate != nil {
			p.hello.Gate.Session++
		}
		p.state, _ = core.Join(proto.CloneOf(p.hello)) // Options.Validate leaves room for all.
		p.due, ps.byState[p.state] = ps.stepped.Add(time.Duration(ps.rnd.Int64N(int64(renewsEvery)))), p
	}
}

func (ps *standInPeers) step(now mono.Time, core *fanout.Relay) {
	for _, p := range ps.all {
		if now >= p.due && !p.cutOff.Load() {
			_ = core.Renew(now, p.state, ps.renewal(now, p)) // It is well formed.
			ps.tell(now, core, p)
		} else if p.gate != nil {
			core.Heartbeat(p.state)
		}
	}
	for _, state := range core.Due(now) {
		ps.tell(now, core, ps.byState[state])
	}
	ps.dispatch(now, core.Quota())
}

func (ps *standInPeers) renewal(now mono.Time, p *standInPeer) *ebbv1.Renewal {
	if p.gate != nil {
		m := p.gate.Renewal(now)
		m.GateReport, p.due = p.report, now.Add(renewsEvery)
		return m
	}
	m, t := &ebbv1.Renewal{Request: p.client.Ask(now)}, p.traffic
	every := renewsEvery
	if p.relaxed {
		every *= 2
	}
	p.due = now.Add(every - every/10 + time.Duration(ps.rnd.Int64N(int64(every/5))))
	if t.covered += every; now.Sub(t.reported) < 400*time.Millisecond {
		return m
	}
	if flood := t.flood.Load(); flood != nil {
		m.ClientReport, t.covered, t.reported = proto.CloneOf(flood), 0, now
		return m
	}
	var hints hints
	var attempts int64
	requests := int64(t.covered.Seconds()*ps.crowd.rate + ps.rnd.Float64())
	for range requests {
		in, took := t.request(ps.rnd, shards, &hints)
		d := t.chooser.Decide(now, &in, ps.rnd.Uint64())
		ending := d.Reason
		if d.Plan != nil {
			ending, attempts = choose.Enhanced, attempts+1
		}
		t.meter.Observe(&in, d, took, ending, 0)
	}
	ps.crowd.requests.Add(requests)
	if ps.crowd.attempts.Add(attempts); attempts > 0 {
		t.attempted.Store(int64(now))
	}
	m.ClientReport = t.meter.Drain(t.covered)
	m.ClientReport.BacklogSeconds, t.covered, t.reported = 0, 0, now
	return m
}

func (ps *standInPeers) tell(now mono.Time, core *fanout.Relay, p *standInPeer) {
	g := core.Grant(now, p.state)
	if p.cutOff.Load() {
		return
	}
	if p.gate != nil {
		renewed, urgent := p.gate.Apply(now, g)
		if renewed {
			p.note(now, p.gate.Expires(), p.gate.Grant().Share > 0)
		}
		if urgent {
			p.due = now
		}
		return
	}
	if p.relaxed = g.GetRelax(); p.client.Accept(now, lease.OfferFrom(g.GetOffer())) {
		p.note(now, p.client.Expires(), false)
	}
	if t, whole := p.traffic, g.GetTerms(); len(whole) > 0 && &whole[0] != t.whole {
		t.whole = &whole[0]
		t.take(now, g)
	} else if g.GetTermsPatch() != nil && g.GetTermsPatch() != t.patch {
		t.patch = g.GetTermsPatch()
		t.take(now, g)
	}
}

func (p *standInPeer) note(now, expires mono.Time, works bool) {
	p.renewed.Store(int64(now))
	if p.expires.Store(int64(expires)); !works {
		expires = 0
	}
	p.works.Store(int64(expires))
}

var drawing = []*ebbv1.OrderStage{{Draws: []*ebbv1.Draw{{Cap: capName, Amount: 1}}}}

// dispatch asks for the plans that have fallen due.
func (ps *standInPeers) dispatch(now mono.Time, quota *fanout.Quota) {
	if now.Sub(ps.shifted) >= demandShifts {
		ps.shifted, ps.demand = now, plansPerSecond*math.Exp(ps.rnd.NormFloat64()-0.5)
	}
	ps.owed, ps.stepped = ps.owed+ps.demand*min(now.Sub(ps.stepped).Seconds(), 1), now
	var drawn float64
	for ; ps.owed >= 1; ps.owed-- {
		o := &ebbv1.Order{Plan: "deep", Stages: drawing, Size: ps.crowd.draw * (0.5 + ps.rnd.Float64()), Cutoff: int64(now)}
		if quota.Begin(now, o) == ebbv1.Verdict_VERDICT_ADMITTED {
			quota.End(now, o)
			drawn += o.Size
		}
	}
	ps.crowd.drew(now, drawn)
}
