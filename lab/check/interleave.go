package check

import (
	"fmt"
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/stat/distuv"

	"github.com/lanternfeed/ebb/lab/report"
)

const (
	// switchOver is the start of each second, whose requests still meet the second before.
	switchOver = 200 * time.Millisecond
	// leastSlice is how many requests a slice must have.
	leastSlice = 1000
	// intervalTail is the chance on each side of the median's interval.
	intervalTail = 0.05
	// implausible is a ratio that no extra work could bring about.
	implausible = 0.90
	// Means further than outlying times from their median must be as likely under it as over, by a sign test at skewLevel.
	outlying, skewLevel = 1.25, 0.02

	// failureLevel is that of the sign test for more failures on than off.
	failureLevel = 0.02

	numGates = 3
)

// means holds, for each gate, the geometric mean of on over off in each two adjacent slices.
type means [numGates][]float64

// wholeSeconds gives the requests that count in each second.
func (p *pair) wholeSeconds() (spans []span) {
	for from := time.Duration(0); from+time.Second <= p.fleet.Scenario.DurationS.Duration(); from += time.Second {
		spans = append(spans, p.between(from+switchOver, from+time.Second))
	}
	return spans
}

// couples takes the seconds two at a time. One half of the pair is on in the first and the other
// in the second. While either slice has too few requests, both take in the next two seconds.
func couples(seconds []span) (all [][2][]span) {
	var slice [2][]span
	var size [2]int
	for n, in := range seconds {
		slice[n%2], size[n%2] = append(slice[n%2], in), size[n%2]+in.to-in.from
		if n%2 == 1 && min(size[0], size[1]) >= leastSlice {
			all, slice, size = append(all, slice), [2][]span{}, [2]int{}
		}
	}
	return all
}

// interleave multiplies the ratios of each couple's slices, which frees them of the halves' drift.
func (l *latencies) interleave(seconds []span) (m means) {
	for _, couple := range couples(seconds) {
		even, odd := l.onOverOff(couple[0]), l.onOverOff(couple[1])
		for g := range m {
			// A ratio has no value if the gate had no requests, or if both halves failed.
			if mean := math.Sqrt(even[g] * odd[g]); !math.IsNaN(mean) {
				m[g] = append(m[g], mean)
			}
		}
	}
	return m
}

// failuresByCouple gives each couple's failures with extra work on, less those with it off.
func (l *latencies) failuresByCouple(seconds []span) (more []int) {
	for _, couple := range couples(seconds) {
		excess := 0
		for _, in := range slices.Concat(couple[0], couple[1]) {
			for i := in.from; i < in.to; i++ {
				excess += oneIf(l.treated[i] == never) - oneIf(l.control[i] == never)
			}
		}
		more = append(more, excess)
	}
	return more
}

// compareFailures adds an interleaved run's sign test to the figures of judgeFailures. It decides no promise.
func (j *Judge) compareFailures(r *report.Report) {
	if !r.Interleaved {
		return
	}
	f := &report.InterleavedFailures{On: r.Failures.Treated, Off: r.Failures.Control, Chance: 1}
	for _, p := range j.pairs {
		for _, more := range p.moreFailures {
			f.Couples, f.MoreOn, f.MoreOff = f.Couples+1, f.MoreOn+oneIf(more > 0), f.MoreOff+oneIf(more < 0)
		}
	}
	if f.MoreOn > 0 {
		f.Chance = report.Number(atMostHeads(f.MoreOff, f.MoreOn+f.MoreOff))
	}
	f.Worse, r.Failures.Interleaved = f.Chance <= failureLevel, f
}

// onOverOff is each gate's ratio in one slice.
func (l *latencies) onOverOff(slice []span) [numGates]float64 {
	t := pooled{slice: everyRequest}
	for _, in := range slice {
		t.parts = append(t.parts, part{l, &window{span: in}})
	}
	quantile := func(run func(part) ([]micros, span), without mark, percent int) float64 {
		if took := t.gather(run, without); len(took) > 0 {
			return percentile(took, percent).millis()
		}
		return math.NaN()
	}
	off := quantile(ofControl, 0, 99)
	return [numGates]float64{
		quantile(ofTreated, 0, 99) / off,
		quantile(ofTreated, labeledEnhanced, 99) / max(off, quantile(ofControl, labeledEnhanced, 99)),
		quantile(ofTreated, attemptedPlan, 50) / quantile(ofControl, attemptedPlan, 50),
	}
}

// summarize judges one gate by its means. With settle, a median whose interval spans the limit decides.
func summarize(gate int, means []float64, settle bool) report.InterleavedGate {
	g := report.InterleavedGate{Gate: gate, Means: len(means), Median: worst(), Interval: [2]report.Number{worst(), worst()}, Status: report.Inconclusive}
	if len(means) == 0 {
		if gate > 1 {
			g.Status = report.NotExercised
		}
		return g
	}
	slices.Sort(means)
	n := len(means)
	median := (means[(n-1)/2] + means[n/2]) / 2
	g.Median = report.Number(median)
	// The k'th from each end bound the median, unless fewer than k of n fair coins fell on one side.
	for k := 1; atMostHeads(k-1, n) <= intervalTail; k++ {
		g.Interval = [2]report.Number{report.Number(means[k-1]), report.Number(means[n-k])}
	}
	for _, mean := range means {
		if mean > median*outlying {
			g.FarOver++
		} else if mean < median/outlying {
			g.FarUnder++
		}
	}
	g.Skewed = g.FarOver > 0 && atMostHeads(g.FarUnder, g.FarOver+g.FarUnder) <= skewLevel
	switch low, high := g.Interval[0], g.Interval[1]; {
	case g.Skewed || low > allowance || settle && median > allowance:
		g.Status = report.Broken
	case high < implausible:
	case high <= allowance || settle:
		g.Status = report.Hold
	}
	return g
}

func atMostHeads(heads, tosses int) float64 {
	return distuv.Binomial{N: float64(tosses), P: 0.5}.CDF(float64(heads))
}

// judgeInterleaved rules on latency in place of the count of slow requests.
func (j *Judge) judgeInterleaved(r *report.Report) {
	gates := make([]report.InterleavedGate, numGates)
	for g := range gates {
		var all []float64
		for _, p := range j.pairs {
			all = append(all, p.means[g]...)
		}
		gates[g] = summarize(g+1, all, len(j.pairs) >= MaxPairs)
	}
	r.Latency.Interleaved, r.Latency.Worst, r.WantsMorePairs = gates, []report.LatencyTest{}, false
	r.P99Ratio.Interleaved, r.P99Ratio.InterleavedInterval = gates[0].Median, gates[0].Interval

	first := func(test func(report.InterleavedGate) bool) fmt.Stringer {
		if i := slices.IndexFunc(gates, test); i >= 0 {
			return gates[i]
		}
		return nil
	}
	broken := first(func(g report.InterleavedGate) bool { return g.Status == report.Broken })
	tooGood := first(func(g report.InterleavedGate) bool { return g.Interval[1] < implausible })
	open := first(func(g report.InterleavedGate) bool { return g.Status == report.Inconclusive })
	switch {
	case broken != nil && r.Null:
		rule(r, report.Latency, report.Inconclusive, "The rig is unfit, since no extra work ran. Interleaved, %s.", broken)
	case broken != nil:
		rule(r, report.Latency, report.Broken, "Interleaved, %s; the limit is 1.10.", broken)
	case tooGood != nil:
		rule(r, report.Latency, report.Inconclusive, "Interleaved, %s: the off seconds are slower, so they are no measure.", tooGood)
	case open != nil:
		rule(r, report.Latency, report.Inconclusive, "Interleaved, %s: too few slices to tell that from 1.10.", open)
		r.WantsMorePairs = len(j.pairs) < MaxPairs
	default:
		rule(r, report.Latency, report.Hold, "Interleaved, %s, and gates 2 and 3 hold too.", gates[0])
	}
}
