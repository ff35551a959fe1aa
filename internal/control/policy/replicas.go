package policy

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/cells"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// drawCurves redraws the demand for one pool of replicas, if any is due. Plans count
// as fully grown, since they cannot grow without replicas, but the governor's cuts stand.
func (b *Brain) drawCurves(now mono.Time) {
	for i, p := range b.pools {
		if b.market != nil && p.Opportunistic && p.demand.Due(now) {
			var attempts []float64
			for _, plan := range b.plans {
				attempts = append(attempts, max(b.cutTo(plan), leastTolled))
			}
			p.demand.Draw(now, b.market, i, attempts)
			return
		}
	}
}

// needs says where each pool's replicas are wanted.
func (b *Brain) needs(t *pb.Terms) (needs []*cells.Need) {
	if b.market == nil || b.allowed() == 0 {
		return nil
	}
	var rate float64
	for _, z := range b.census.Zones() {
		rate += z.PerSecond()
	}
	for _, p := range b.pools {
		curve := p.demand.PerRequest()
		wanted := curve.Wanted()
		value := curve.Value(wanted)
		if !(value > 0) {
			continue
		}
		n := &cells.Need{
			Pool: p.Name, Demand: b.census.Spread(ratio(wanted*rate, p.spare(&p.resource)*b.allowed()), p.demand.Weights), Delays: b.census.Delays(p.Name),
			Values:    cells.Tabulate(func(fill float64) float64 { return curve.Value(fill*wanted) / value }),
			BytesCost: b.cfg.CrossZoneCostPerGB * b.census.Bytes(p.Name) / 1e9 / (value / wanted), Cutoff: time.Hour,
		}
		for _, e := range t.Endpoints {
			if p.demand.Weights[spelling.Key(e.Name)] > 0 {
				n.Cutoff = min(n.Cutoff, time.Duration(max(e.CutoffUs, 1))*time.Microsecond)
			}
		}
		needs = append(needs, n)
	}
	return needs
}
