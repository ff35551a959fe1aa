package report

import (
	"cmp"
	"fmt"
)

// Zone is the figures of the requests that one zone served.
type Zone struct {
	Name        string    `json:"name"`
	Requests    int       `json:"requests"`
	Control     Quantiles `json:"control"`
	Treated     Quantiles `json:"treated"`
	P99Ratio    Number    `json:"p99_ratio"`
	WorstWindow Number    `json:"worst_window"`
	// These count from the warm-up's end. Harvest is before any gate.
	Coverage       Number `json:"coverage"`
	Harvest        Number `json:"harvest"`
	CrossZoneShare Number `json:"cross_zone_share"`
}

// Other is the figures of another service's endpoint.
type Other struct {
	Name     string    `json:"name"`
	Requests int       `json:"requests"`
	Control  Quantiles `json:"control"`
	Treated  Quantiles `json:"treated"`
	// Injected counts the requests that the scenario makes fail. The two counts after it leave them out.
	Injected        int `json:"injected"`
	ControlFailures int `json:"control_failures"`
	TreatedFailures int `json:"treated_failures"`
}

// Guard is a stretch of one pair in which the controller said that a guard held extra work back.
type Guard struct {
	Name string `json:"guard"`
	// Plan is empty for every plan, and Where for the whole fleet.
	Plan  string `json:"plan"`
	Where string `json:"where"`
	Pair  int    `json:"pair"`
	FromS int    `json:"from_s"`
	ToS   int    `json:"to_s"`
	// Evidence is what the controller first gave as its reason.
	Evidence string `json:"evidence"`
}

// Scope says what was held back, and where.
func (g Guard) Scope() string {
	return cmp.Or(g.Plan, "every plan") + " in " + cmp.Or(g.Where, "the whole fleet")
}

// LongestGuards is at most n of Guards.
func (r *Report) LongestGuards(n int) []Guard { return r.Guards[:min(n, len(r.Guards))] }

func (r *Report) writeFleet(row func(...string)) {
	const shownGuards = 5
	p99s := func(treated, control Quantiles) string {
		return Show("%.1f", treated.P99Ms) + " / " + Show("%.1f ms", control.P99Ms)
	}
	if len(r.Zones) > 0 {
		row()
		row("zone", "requests", "p99 / control", "worst window", "coverage", "harvest", "bytes across zones")
	}
	for _, z := range r.Zones {
		row(z.Name, Count(z.Requests), p99s(z.Treated, z.Control), Show("%.3f", z.WorstWindow), percent(z.Coverage), Show("%.3f", z.Harvest), percent(z.CrossZoneShare))
	}
	if len(r.Others) > 0 {
		row()
		row("other endpoint", "requests", "p99 / control", "injected failures", "other failures / control")
	}
	for _, o := range r.Others {
		row(o.Name, Count(o.Requests), p99s(o.Treated, o.Control), Count(o.Injected), Count(o.TreatedFailures)+" / "+Count(o.ControlFailures))
	}
	if len(r.Guards) > 0 {
		row()
		row("guard", "held back", fmt.Sprintf("the longest of %s stretches", Count(len(r.Guards))))
	}
	for _, g := range r.LongestGuards(shownGuards) {
		row(g.Name, g.Scope(), fmt.Sprintf("%d to %d s of pair %d", g.FromS, g.ToS, g.Pair))
	}
}
