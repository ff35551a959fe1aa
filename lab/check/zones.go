package check

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/ops/chart"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// zone sums up the requests that one zone served.
type zone struct {
	// whole and payload count from the end of the warm-up.
	whole   tally
	payload payload
	seconds []tally
}

func (p *pair) measureZones() {
	s := p.fleet.Scenario
	p.zones = make([]zone, len(s.Fleet.Zones))
	inParallel(len(p.zones), func(z int) {
		only := filter{zone: s.Fleet.Zones[z].Name}
		p.zones[z].whole = p.tally(s.WarmupS.Duration(), s.DurationS.Duration(), only)
		for n := range time.Duration(len(p.seconds)) {
			p.zones[z].seconds = append(p.zones[z].seconds, p.tally(n*time.Second, (n+1)*time.Second, only))
		}
	})
}

func (j *Judge) pooledZone(z int) zone {
	all := zone{seconds: make([]tally, len(j.pairs[0].seconds))}
	for _, p := range j.pairs {
		all.whole.add(&p.zones[z].whole)
		all.payload.add(p.zones[z].payload)
		for n := range all.seconds {
			all.seconds[n].add(&p.zones[z].seconds[n])
		}
	}
	return all
}

// reportZones gives each zone's figures and charts, in a scenario that names zones.
func (j *Judge) reportZones(r *report.Report, tests []*pooled) {
	const all, height = scenario.Baseline, 150
	first := j.pairs[0]
	if len(first.zones) == 0 {
		return
	}
	x := middles(len(first.seconds), time.Second)
	latency := chart.Chart{Title: "p99 by zone", Caption: "How far the treated p99 is above the control's, in 5 s windows.", Unit: "%", Height: height}
	load := chart.Chart{Title: "Requests by zone", Caption: "Requests a second, counted where they were served.", X: x, Height: height}
	coverage := chart.Chart{Title: "Coverage by zone", Caption: "The share of replies that were enhanced.", Unit: "%", X: x, Height: height}
	harvest := chart.Chart{Title: "Harvest by zone", Caption: "The value delivered, over what the oracle gives the zone's requests.", X: x, Height: height}
	for z, spec := range first.fleet.Scenario.Fleet.Zones {
		sums, own := j.pooledZone(z), testsOf(tests, first.latency.sliceOf(filter{zone: spec.Name}))
		row := report.Zone{
			Name: spec.Name, Requests: own[0].gates[0].Requests, Control: own[0].control, Treated: own[0].treated,
			P99Ratio: own[0].gates[0].Ratio, WorstWindow: worst(),
			Coverage: sums.whole.coverage(all), Harvest: sums.whole.harvest(all), CrossZoneShare: sums.payload.crossZoneShare(),
		}
		for _, t := range own {
			row.WorstWindow = worst(row.WorstWindow, t.gates[0].Ratio)
		}
		r.Zones = append(r.Zones, row)

		style, windows := chart.Series{Name: spec.Name}, slices.DeleteFunc(own, func(t *pooled) bool { return t.kind != rolling })
		latency.X = line(style, windows, (*pooled).middle).Values
		latency.Series = append(latency.Series, line(style, windows, func(t *pooled) report.Number { return t.gates[0].Ratio - 1 }))
		load.Series = append(load.Series, line(style, sums.seconds, func(t tally) report.Number { return ratio(t.requests, float64(len(j.pairs))) }))
		coverage.Series = append(coverage.Series, line(style, sums.seconds, func(t tally) report.Number { return t.coverage(all) }))
		harvest.Series = append(harvest.Series, line(style, sums.seconds, func(t tally) report.Number { return t.harvest(all) }))
	}
	latency.Series = append(latency.Series, chart.Series{Name: "limit", Color: red, Dashed: true, Values: slices.Repeat([]report.Number{allowance - 1}, len(latency.X))})
	r.Timelines.Zones = []chart.Chart{latency, load, coverage, harvest}
}
