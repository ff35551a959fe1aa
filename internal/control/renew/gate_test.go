package renew

import (
	"math"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/control/meter"
)

func TestAGateClaimsTheDrawThatMostOfItsDemandComesIn(t *testing.T) {
	var g GateLease
	m := meter.NewGate()
	for range 3 {
		m.Drawn("rows", 1000, 0)
		for range 100 {
			m.Drawn("rows", 1, 1)
		}
		g.Observe(time.Second, m.Drain(time.Second, 0, 0, 1))
	}
	g.Observe(time.Second, m.Drain(time.Second, 0, 0, 1))
	if got := g.Renewal(0).GetClaim().GetDraws()["rows"]; math.Abs(got-909) > 1 {
		t.Errorf("the usual draw is %v, want 909", got)
	}
	if got := g.Renewal(0).GetClaim().GetCommonDraws()["rows"]; math.Abs(got-1.07) > 0.01 {
		t.Errorf("the common draw is %v, want 1.07", got)
	}
}
