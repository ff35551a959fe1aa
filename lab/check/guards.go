package check

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lanternfeed/ebb/internal/ops/chart"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
)

// hold is one guard at work on one plan in one place.
type hold struct{ guard, plan, where string }

// holding has the evidence for a hold in each second in which it was reported.
type holding map[int]string

func (p *pair) readGuards(rows raw.Rows[raw.Guard]) error {
	p.holds = map[hold]holding{}
	length := seconds(p.fleet.Scenario)
	return rows.Each(func(g *raw.Guard) {
		n := int(g.At / time.Second)
		if g.At < 0 || n >= length {
			return
		}
		h := p.holds[hold{g.Name, g.Plan, g.Where}]
		if h == nil {
			h = holding{}
			p.holds[hold{strings.Clone(g.Name), strings.Clone(g.Plan), strings.Clone(g.Where)}] = h
		}
		h[n] = strings.Clone(g.Evidence)
	})
}

// reportGuards lists every stretch for which a guard held work back, the longest first.
func (j *Judge) reportGuards(r *report.Report) {
	r.Guards, r.Timelines.Guards = []report.Guard{}, []chart.Chart{j.reasonsChart()}
	length := len(j.pairs[0].seconds)
	inForce := map[string][]report.Number{}
	for _, p := range j.pairs {
		for h, held := range p.holds {
			if inForce[h.guard] == nil {
				inForce[h.guard] = make([]report.Number, length)
			}
			for _, n := range slices.Sorted(maps.Keys(held)) {
				if _, goesOn := held[n-1]; !goesOn {
					r.Guards = append(r.Guards, report.Guard{Name: h.guard, Plan: h.plan, Where: h.where, Pair: p.run.Pair, FromS: n, Evidence: held[n]})
				}
				r.Guards[len(r.Guards)-1].ToS = n + 1
				inForce[h.guard][n] += 1 / report.Number(len(j.pairs))
			}
		}
	}
	slices.SortFunc(r.Guards, func(a, b report.Guard) int {
		return cmp.Or(cmp.Compare(b.ToS-b.FromS, a.ToS-a.FromS), cmp.Compare(a.Pair, b.Pair), cmp.Compare(a.FromS, b.FromS),
			cmp.Compare(a.Name, b.Name), cmp.Compare(a.Where, b.Where), cmp.Compare(a.Plan, b.Plan))
	})
	if len(inForce) == 0 {
		return
	}
	c := chart.Chart{Title: "Limits in force", Caption: "One for each plan and place that a guard was holding back, averaged over the pairs.", X: middles(length, time.Second), Height: 150}
	for _, name := range slices.Sorted(maps.Keys(inForce)) {
		c.Series = append(c.Series, chart.Series{Name: name, Stacked: true, Values: inForce[name]})
	}
	r.Timelines.Guards = append(r.Timelines.Guards, c)
}

func (j *Judge) reasonsChart() chart.Chart {
	length := len(j.pairs[0].seconds)
	shares := map[string][]report.Number{}
	for _, p := range j.pairs {
		for reason, counts := range p.untried {
			if shares[reason] == nil {
				shares[reason] = make([]report.Number, length)
			}
			for n, count := range counts {
				from := time.Duration(n) * time.Second
				shares[reason][n] += orZero(ratio(float64(count), p.during(from, from+time.Second).requests*float64(len(j.pairs))))
			}
		}
	}
	c := chart.Chart{Title: "Why no plan was attempted", Caption: "Shares of all requests, by the reason that the SDK gave.", Unit: "%", X: middles(length, time.Second), Height: 170}
	for _, reason := range slices.Sorted(maps.Keys(shares)) {
		c.Series = append(c.Series, chart.Series{Name: reason, Stacked: true, Values: shares[reason]})
	}
	return c
}
