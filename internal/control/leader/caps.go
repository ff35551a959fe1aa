package leader

import (
	"cmp"
	"slices"

	"github.com/lanternfeed/ebb/internal/ops/config"
)

// draws is an amount for each of some caps.
type draws = map[string]float64

// with raises one amount to at least x.
func with(d draws, name string, x float64) draws {
	if d == nil {
		d = draws{}
	}
	d[name] = max(d[name], x)
	return d
}

// capSizes is what a configuration says of the caps.
type capSizes struct {
	totals draws // per second
	// The most that any whole plan is configured to draw, and any stage on each pool.
	byPlans draws
	byPool  map[string]draws
	// gateless says that some pool has no gates, so that only dispatchers see its work.
	gateless bool
}

func capsOf(cfg *config.Config) capSizes {
	c := capSizes{byPool: map[string]draws{}, gateless: slices.ContainsFunc(cfg.Pools, func(p config.Pool) bool { return !p.Gated() })}
	for _, k := range cfg.Caps {
		c.totals = with(c.totals, k.Name, k.PerSecond)
	}
	for _, plan := range cfg.Plans {
		sum := draws{}
		for _, stage := range plan.Stages {
			for _, d := range stage.Draws {
				sum[d.Cap] += d.PerSize
				c.byPlans = with(c.byPlans, d.Cap, sum[d.Cap])
				for _, pool := range []string{stage.Pool, cmp.Or(stage.Or, stage.Pool)} {
					c.byPool[pool] = with(c.byPool[pool], d.Cap, d.PerSize)
				}
			}
		}
	}
	return c
}
