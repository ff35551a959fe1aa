package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

const (
	swingBin     = 2 * time.Second
	overshootBin = time.Second
)

// measure is one pair's part in a check. Most metrics pool tallies; those of
// which the median run counts have a value for each pair.
type measure struct {
	window, other tally
	value         report.Number
	payload       payload
	newFailures   int
}

// clip cuts a span of a check off at the end of the run.
func clip(s scenario.Span, run *scenario.Scenario) (from, to time.Duration) {
	return s.From(), min(s.To(), run.DurationS.Duration())
}

func (p *pair) measureCheck(c *scenario.Check) (m measure) {
	only := filterOf(c)
	from, to := clip(c.WindowS, p.fleet.Scenario)
	m.window = p.tally(from, to, only)
	switch c.Metric {
	case scenario.CoverageRatio:
		m.other = p.tally(from, to, filter{c.Versus, c.Group, c.Zone})
	case scenario.Failures:
		m.newFailures = p.countNewFailures(from, to, only, c.Plan)
	case scenario.AttemptRatio:
		m.other = p.tally(c.ReferenceS.From(), c.ReferenceS.To(), only)
	case scenario.CoverageSwing:
		m.value = swing(p.shares(from, to, swingBin, only, func(t *tally) float64 { return t.delivered.of(c.Plan) }))
	case scenario.Overshoot:
		attempts := func(t *tally) float64 { return t.began[c.Plan] }
		reference := p.tally(c.ReferenceS.From(), c.ReferenceS.To(), only)
		highest := slices.Max(append(p.shares(from, to, overshootBin, only, attempts), 0))
		m.value = ratio(highest*reference.requests, attempts(&reference))
	}
	return m
}

// shares is a count's share of the requests in each whole bin that has any. A
// window that is shorter than a bin is one bin.
func (p *pair) shares(from, to, bin time.Duration, only filter, count func(*tally) float64) (shares []float64) {
	for bin = min(bin, to-from); bin > 0 && from+bin <= to; from += bin {
		if t := p.tally(from, from+bin, only); t.requests > 0 {
			shares = append(shares, count(&t)/t.requests)
		}
	}
	return shares
}

func swing(coverage []float64) report.Number {
	if len(coverage) == 0 {
		return worst()
	}
	slices.Sort(coverage)
	var sum float64
	for _, c := range coverage {
		sum += c
	}
	return ratio(interpolated(coverage, 0.9)-interpolated(coverage, 0.1), sum/float64(len(coverage)))
}

func (t *tally) harvest(plan scenario.Plan) report.Number {
	return ratio(t.value.of(plan), t.oracleValue.of(plan))
}

func (t *tally) coverage(plan scenario.Plan) report.Number {
	return ratio(t.delivered.of(plan), t.requests)
}

func (t *tally) wastedShare(plan scenario.Plan) report.Number {
	return ratio(t.wasted.of(plan), t.cpu.of(plan))
}

func (j *Judge) judgeCheck(index int, c *scenario.Check, harvestCounts bool, tests []*pooled) report.Check {
	var window, other tally
	var byPair []report.Number
	var bytes payload
	var newFailures int
	for _, p := range j.pairs {
		m := &p.checks[index]
		window.add(&m.window)
		other.add(&m.other)
		bytes.add(m.payload)
		newFailures += m.newFailures
		byPair = append(byPair, m.value)
	}
	var value report.Number
	switch c.Metric {
	case scenario.Harvest:
		if harvestCounts {
			value = window.harvest(c.Plan)
		}
	case scenario.Attempts:
		value = report.Number(window.began[c.Plan])
	case scenario.AttemptRatio:
		rate := func(t *tally, s scenario.Span) float64 {
			from, to := clip(s, j.pairs[0].fleet.Scenario)
			return t.began[c.Plan] / (to - from).Seconds()
		}
		value = ratio(rate(&window, c.WindowS), rate(&other, c.ReferenceS))
	case scenario.Coverage:
		value = window.coverage(c.Plan)
	case scenario.CoverageRatio:
		value = window.coverage(c.Plan) / other.coverage(c.Plan) // infinite if only versus has none
	case scenario.CoverageSwing, scenario.Overshoot:
		value = median(byPair)
	case scenario.WastedShare:
		value = window.wastedShare(c.Plan)
	case scenario.BrokenS:
		value = report.Number(j.brokenSeconds(tests, c.WindowS.From(), c.WindowS.To(), filterOf(c)))
	case scenario.Failures:
		value = report.Number(newFailures)
	case scenario.CrossZoneShare:
		value = bytes.crossZoneShare()
	case scenario.RelayBytesShare:
		value = bytes.relayedShare()
	}
	ok := value.Known() && (c.Min == nil || float64(value) >= *c.Min) && (c.Max == nil || float64(value) <= *c.Max)
	return report.Check{Metric: string(c.Metric), Value: value, OK: ok, Min: c.Min, Max: c.Max, Scope: scope(c), Why: c.Why}
}

func scope(c *scenario.Check) string {
	scope := fmt.Sprintf("from %g to %g s", c.WindowS[0], c.WindowS[1])
	if c.ReferenceS != nil {
		scope += fmt.Sprintf(" against %g to %g s", c.ReferenceS[0], c.ReferenceS[1])
	}
	for _, f := range [][2]string{{"plan", c.Plan.String()}, {"zone", c.Zone}, {"group", c.Group}, {"segment", c.Segment}, {"versus", c.Versus}} {
		if f[1] != "" {
			scope += ", " + f[0] + " " + f[1]
		}
	}
	return scope
}
