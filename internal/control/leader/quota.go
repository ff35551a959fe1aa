package leader

import (
	"slices"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/ops/config"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// capsOfPlans is the most that any whole plan is configured to draw, by cap.
func capsOfPlans(cfg *config.Config) draws {
	most := draws{}
	for _, plan := range cfg.Plans {
		sum := draws{}
		for _, stage := range plan.Stages {
			for _, d := range stage.Draws {
				sum[d.Cap] += d.PerSize
				most[d.Cap] = max(most[d.Cap], sum[d.Cap])
			}
		}
	}
	return most
}

// allowRelay answers a relay's own claim. A share of 1 lets its dispatcher start the plans that work out
// of the gates' sight, and so makes a stop wait for it. It gets none while no such plan can exist.
func (l *Leader) allowRelay(now mono.Time, req *ebbv1.RelayRequest) *ebbv1.GateAllowance {
	if req.GetOwnClaim() == nil {
		return nil
	}
	a := &ebbv1.GateAllowance{Stopped: l.settings.Stopped}
	gateless := slices.ContainsFunc(l.settings.Config.Pools, func(p config.Pool) bool { return !p.Gated() })
	if !a.Stopped && (gateless || len(l.declared) > 0) {
		a.Share = 1
	}
	claim := claimOf(req.GetOwnClaim(), l.declared)
	claim.Gate, claim.Relay = ^req.GetRelay(), true // Inverted, so that small ids differ from gates' too.
	granted := l.book.Grant(now, l.serial, claim, a.Share > 0)
	a.Slices, a.ExtendOnly, a.Horizon = granted.Slices, granted.ExtendOnly, granted.Horizon.Proto()
	return a
}

// claimOf reads a claim, whose holder may draw on the given caps.
func claimOf(c *ebbv1.GateClaim, caps draws) lease.Claim {
	claim := lease.Claim{Gate: c.GetGate(), Applied: lease.Version{Epoch: c.GetAppliedEpoch(), Serial: c.GetAppliedSerial()}, Running: c.GetRunning()}
	if len(caps) > 0 {
		claim.Held, claim.Wants, claim.Draws, claim.CommonDraws, claim.Configured = draws{}, draws{}, draws{}, draws{}, caps
	}
	for name := range caps {
		claim.CommonDraws[name] = rate(c.GetCommonDraws()[name])
		claim.Held[name], claim.Wants[name], claim.Draws[name] = rate(c.GetHeld()[name]), rate(c.GetWants()[name]), rate(c.GetDraws()[name])
	}
	return claim
}
