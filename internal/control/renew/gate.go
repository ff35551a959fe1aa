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
	wants map[string]float64
	draws map[string]float64 // the usual size of one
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
	wants := make(map[string]float64, len(g.wants)) // Earlier claims still refer to the old map.
	for name, rate := range g.wants {
		wants[name] = rate * keep
	}
	draws := make(map[string]float64, len(wants))
	maps.Copy(draws, g.draws)
	for _, draw := range report.GetDraws() {
		name, weight := draw.GetCap(), (1-keep)/span.Seconds()
		squares := draws[name]*wants[name] + weight*draw.GetSquares()
		if wants[name] += weight * draw.GetWanted(); wants[name] > 0 {
			draws[name] = squares / wants[name]
		}
	}
	maps.DeleteFunc(wants, func(_ string, rate float64) bool { return rate < 1e-6 })
	maps.DeleteFunc(draws, func(name string, _ float64) bool { return wants[name] == 0 })
	g.wants, g.draws = wants, draws
}

// Renewal returns the next renewal, which is about to be sent. Every grant that
// Apply has accepted must be in force by now, because the renewal says so.
func (g *GateLease) Renewal(now mono.Time) *ebbv1.Renewal {
	applied := g.Version()
	return &ebbv1.Renewal{
		Request:       g.Ask(now),
		Leased:        g.Left(now) > 0,
		Opportunistic: g.Grant().Opportunistic,
		Claim: &ebbv1.GateClaim{
			AppliedEpoch: applied.Epoch, AppliedSerial: applied.Serial,
			Held: g.Grant().Slices, Wants: g.wants, Draws: g.draws,
		},
	}
}

// Apply takes in a grant, and reports whether Grant has changed. urgent asks for
// a renewal at once: the gate has become usable, or has a stop to confirm.
func (g *GateLease) Apply(now mono.Time, m *ebbv1.PeerGrant) (renewed, urgent bool) {
	a := m.GetAllowance()
	if a == nil {
		return false, false
	}
	hadNone, worked := g.Left(now) == 0, g.Grant().Share > 0
	renewed = g.Accept(now, lease.OfferFrom(m.GetOffer()), lease.Allowance{
		Share: a.GetShare(), Opportunistic: a.GetOpportunistic(), Slices: a.GetSlices(), ExtendOnly: a.GetExtendOnly(),
		Horizon: lease.VersionFrom(a.GetHorizon()),
	})
	return renewed, renewed && (hadNone || worked && a.GetShare() == 0)
}
