package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/ops/chart"
	"github.com/lanternfeed/ebb/lab/oracle"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

const (
	grey, midGrey, lightGrey = "#4b5563", "#9199a5", "#c9ced6"
	blue, lightBlue          = "#0072b2", "#56b4e9"
	green, orange, red       = "#009e73", "#e69f00", "#d1392c"

	tallyBin    = 500 * time.Millisecond
	shownPrices = 8
)

var planColors = [scenario.NumPlans]string{scenario.Heavy: orange, scenario.Deep: green, scenario.DeepHeavy: blue}

func (j *Judge) timelines(tests []*pooled) report.Timelines {
	t := report.Timelines{Main: append([]chart.Chart{latencyChart(tests)}, j.harvestCharts()...), Resources: j.useCharts()}
	t.Resources = append(t.Resources, j.controllerCharts()...)
	return t
}

// line makes a series with a value for each point.
func line[T any](style chart.Series, points []T, value func(T) report.Number) chart.Series {
	style.Values = make([]report.Number, len(points))
	for i, p := range points {
		style.Values[i] = value(p)
	}
	return style
}

// middles is the middle of each of n bins, in seconds.
func middles(n int, bin time.Duration) []report.Number {
	x := make([]report.Number, n)
	for i := range x {
		x[i] = report.Number((float64(i) + 0.5) * bin.Seconds())
	}
	return x
}

// middle is that of a 5 s window, in seconds.
func (t *pooled) middle() report.Number { return report.Number((t.from + windowLength/2).Seconds()) }

func latencyChart(tests []*pooled) chart.Chart {
	windows := slices.DeleteFunc(slices.Clone(tests), func(t *pooled) bool { return t.kind != rolling })
	return chart.Chart{
		Title: "Latency", Caption: "In 5 s windows, over all pairs. The treated p99 must stay under the red line.", Unit: "ms", Height: 220,
		X: line(chart.Series{}, windows, (*pooled).middle).Values,
		Series: []chart.Series{
			line(chart.Series{Name: "limit", Color: red, Dashed: true}, windows, func(t *pooled) report.Number { return allowance * t.control.P99Ms }),
			line(chart.Series{Name: "p99 control", Color: midGrey}, windows, func(t *pooled) report.Number { return t.control.P99Ms }),
			line(chart.Series{Name: "p99 treated", Color: blue}, windows, func(t *pooled) report.Number { return t.treated.P99Ms }),
			line(chart.Series{Name: "median control", Color: lightGrey}, windows, func(t *pooled) report.Number { return t.control.P50Ms }),
			line(chart.Series{Name: "median treated", Color: lightBlue}, windows, func(t *pooled) report.Number { return t.treated.P50Ms }),
		},
	}
}

func (j *Judge) harvestCharts() []chart.Chart {
	const all = scenario.Baseline
	bins := make([]*tally, j.pairs[0].fleet.Scenario.DurationS.Duration()/tallyBin)
	for i := range bins {
		bins[i] = &tally{}
		for _, p := range j.pairs {
			bins[i].add(new(p.during(time.Duration(i)*tallyBin, time.Duration(i+1)*tallyBin)))
		}
	}
	x := middles(len(bins), tallyBin)
	coverage := chart.Chart{Title: "Coverage by plan", Caption: "The share of replies that were enhanced. The gap up to the dashed line was attempted and fell back to baseline.", Unit: "%", X: x}
	value := chart.Chart{Title: "Value per request", Caption: "The true value delivered, and what the oracle could deliver. Harvest is the one over the other.", X: x}
	for _, plan := range scenario.ExtraPlans {
		style := chart.Series{Name: plan.String(), Color: planColors[plan], Stacked: true}
		coverage.Series = append(coverage.Series, line(style, bins, func(t *tally) report.Number { return ratio(t.delivered[plan], t.requests) }))
	}
	coverage.Series = append(coverage.Series, line(chart.Series{Name: "attempted", Color: grey, Dashed: true}, bins, func(t *tally) report.Number { return ratio(t.attempts.of(all), t.requests) }))
	value.Series = []chart.Series{
		line(chart.Series{Name: "delivered", Color: lightBlue, Stacked: true}, bins, func(t *tally) report.Number { return ratio(t.value.of(all), t.requests) }),
		line(chart.Series{Name: "oracle", Color: grey, Dashed: true}, bins, func(t *tally) report.Number { return ratio(t.oracleValue.of(all), t.requests) }),
	}
	return []chart.Chart{coverage, value}
}

func (j *Judge) useCharts() (charts []chart.Chart) {
	f := j.pairs[0].fleet
	means := make([]*second, int(f.Scenario.DurationS))
	for n := range means {
		means[n] = &second{}
		for _, p := range j.pairs {
			means[n].add(&p.seconds[n], 1/float64(len(j.pairs)))
		}
	}
	cores, names := map[int]float64{}, oracle.ResourceNames(f)
	for i := range f.Hosts {
		cores[oracle.ResourcesOf(f).Of(&f.Hosts[i])] += float64(f.Shape.HostCores)
	}
	for _, resource := range j.shownResources(j.meanSecond()) {
		share := func(style chart.Series, amount func(*resourceSecond) float64) chart.Series {
			return line(style, means, func(s *second) report.Number { return ratio(amount(&s.resources[resource]), cores[resource]) })
		}
		charts = append(charts, chart.Chart{
			Title: "Use of " + names[resource], Unit: "%", X: middles(len(means), time.Second), Height: 150,
			Series: []chart.Series{
				share(chart.Series{Name: "baseline", Color: lightGrey, Stacked: true}, func(u *resourceSecond) float64 { return u.Baseline }),
				share(chart.Series{Name: "extra", Color: green, Stacked: true}, func(u *resourceSecond) float64 { return u.delivered }),
				share(chart.Series{Name: "wasted", Color: red, Stacked: true}, func(u *resourceSecond) float64 { return u.wasted }),
				share(chart.Series{Name: "capacity", Color: grey, Dashed: true}, func(u *resourceSecond) float64 { return u.Capacity }),
			},
		})
	}
	return charts
}

// controllerCharts shows the first pair, since the gaps in it mean something: no
// controller answered.
func (j *Judge) controllerCharts() []chart.Chart {
	first := j.pairs[0]
	samples, peak := map[string][]*raw.Resource{}, map[string]float64{}
	for i := range first.prices {
		r := &first.prices[i]
		if n := int(r.At.Round(time.Second) / time.Second); n >= 0 && n < len(first.seconds) {
			if samples[r.Name] == nil {
				samples[r.Name] = make([]*raw.Resource, len(first.seconds))
			}
			samples[r.Name][n], peak[r.Name] = r, max(peak[r.Name], r.Price)
		}
	}
	if len(samples) == 0 {
		return nil
	}
	names := slices.Sorted(maps.Keys(samples))
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(peak[b], peak[a]) })
	names = names[:min(len(names), shownPrices)]
	slices.Sort(names)
	draw := func(c chart.Chart, amount func(*raw.Resource) float64) chart.Chart {
		for n := range first.seconds {
			c.X = append(c.X, report.Number(n))
		}
		for _, name := range names {
			c.Series = append(c.Series, line(chart.Series{Name: name}, samples[name], func(r *raw.Resource) report.Number {
				if r == nil {
					return chart.None()
				}
				return report.Number(amount(r))
			}))
		}
		return c
	}
	return []chart.Chart{
		draw(chart.Chart{Title: "Prices", Caption: "Value per CPU-millisecond in the first pair, under the names in Ebb's configuration. In a gap, no controller answered."}, func(r *raw.Resource) float64 { return r.Price }),
		draw(chart.Chart{Title: "Use as the controller saw it", Caption: "Baseline and extra work together, in the first pair.", Unit: "%"}, func(r *raw.Resource) float64 { return r.Baseline + r.Extra }),
	}
}
