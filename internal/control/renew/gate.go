package renew

import (
	"maps"
	"math"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// HeartbeatEvery is how often an opportunistic gate shows that it is running.
const HeartbeatEvery = 20 * time.Millisecond

// demandMemory is the time constant of the demand that a gate claims slices for.
const demandMemory = 4 * time.Second

// GateLease is a gate's lease, and the demand that it claims slices for. The
// zero value has neither.
type GateLease struct {
	lease.Holding
	demand map[string]demand
}

// GateHello greets a relay. notice says that the gate is being reclaimed.
func GateHello(record *ebbv1.GateRecord, notice bool) *ebbv1.PeerHello {
	return &ebbv1.PeerHello{Protocol: peerwire.Protocol, Gate: record, Notice: notice}
}

// Observe folds in a report that covers span.
func (g *GateLease) Observe(span time.Duration, report *ebbv1.GateReport) {
	if span <= 0 {
		return
	}
	keep := math.Exp(-span.Seconds() / demandMemory.Seconds())
	for name, d := range g.demand {
		g.demand[name] = demand{d.wanted * keep, d.squares * keep, d.calls * keep, d.logs * keep}
	}
	if g.demand == nil {
		g.demand = map[string]demand{}
	}
	weight := (1 - keep) / span.Seconds()
	for _, m := range report.GetDraws() {
		d := g.demand[m.GetCap()]
		g.demand[m.GetCap()] = demand{d.wanted + weight*m.GetWanted(), d.squares + weight*m.GetSquares(), d.calls + weight*m.GetCalls(), d.logs + weight*m.GetLogs()}
	}
	maps.DeleteFunc(g.demand, func(_ string, d demand) bool { return d.wanted < 1e-6 })
}

// demand is the draws wanted on one cap, as sums per second.
type demand struct{ wanted, squares, calls, logs float64 }

func (g *GateLease) claim() *ebbv1.GateClaim {
	applied := g.Version()
	c := &ebbv1.GateClaim{
		AppliedEpoch: applied.Epoch, AppliedSerial: applied.Serial, Held: g.Grant().Slices,
		Wants: map[string]float64{}, Draws: map[string]float64{}, CommonDraws: map[string]float64{},
	}
	for name, d := range g.demand {
		if c.Wants[name] = d.wanted; d.calls > 0 {
			c.Draws[name], c.CommonDraws[name] = d.squares/d.wanted, math.Exp(d.logs/d.calls)
		}
	}
	return c
}

// Renewal returns the next renewal, which is about to be sent. Every grant that
// Apply has accepted must be in force by now, because the renewal says so.
func (g *GateLease) Renewal(now mono.Time) *ebbv1.Renewal {
	return &ebbv1.Renewal{
		Request:       g.Ask(now),
		Leased:        g.Left(now) > 0,
		Opportunistic: g.Grant().Opportunistic,
		Claim:         g.claim(),
	}
}

// Apply takes in a grant, and reports whether Grant has changed. urgent asks for
// a renewal at once: the gate has become usable, or has a stop to confirm.
func (g *GateLease) Apply(now mono.Time, m *ebbv1.PeerGrant) (renewed, urgent bool) {
	a := m.GetAllowance()
	if a == nil {
		return false, false
	}
	hadNone, worked, stopped := g.Left(now) == 0, g.Grant().Share > 0, g.Grant().Stopped
	renewed = g.Accept(now, lease.OfferFrom(m.GetOffer()), lease.AllowanceFrom(a))
	return renewed, renewed && (hadNone || worked && a.GetShare() == 0 || !stopped && a.GetStopped())
}
