package check

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// weather is a model of what machines do to latency by themselves. Each is the
// log standard deviation of a factor on latency, or the chance of a stall.
type weather struct {
	// run is one factor for a whole run, drift wanders over some seconds, and second is fresh in each.
	run, drift, second float64
	// A stall makes a clump of requests several times slower, in that share of seconds.
	stalls float64
}

// On calm, pairs' p99s differ by a few percent and their worst windows by 10%. On stormy they differ by half, and worst windows threefold.
var (
	calm   = weather{run: 0.01, drift: 0.01, second: 0.02, stalls: 0.01}
	gusty  = weather{run: 0.01, drift: 0.01, second: 0.02, stalls: 0.06}
	stormy = weather{run: 0.25, drift: 0.15, second: 0.10, stalls: 0.3}
)

const (
	modelSeconds = 40
	modelRate    = 1250
)

// harm is the factor on the treated requests of a second.
type harm func(second int) float64

func steadily(factor float64) harm { return func(int) float64 { return factor } }

// over returns one run's latencies for the requests of a trace.
func (w weather) over(trace []float64, rnd *rand.Rand) []float64 {
	took, run, drift := make([]float64, len(trace)), w.run*rnd.NormFloat64(), w.drift*rnd.NormFloat64()
	for second := range modelSeconds {
		drift = 0.9*drift + math.Sqrt(1-0.9*0.9)*w.drift*rnd.NormFloat64()
		factor, clump, slower := math.Exp(run+drift+w.second*rnd.NormFloat64()), span{}, 1.0
		if rnd.Float64() < w.stalls {
			clump.from = rnd.IntN(modelRate)
			clump.to, slower = clump.from+int(rnd.ExpFloat64()*modelRate/12), 2+2*rnd.ExpFloat64()
		}
		for i := range modelRate {
			at := second*modelRate + i
			if took[at] = trace[at] * factor * (0.95 + 0.1*rnd.Float64()); clump.from <= i && i < clump.to {
				took[at] *= slower
			}
		}
	}
	return took
}

// pair models two runs of one trace, in which a third of the treated requests attempt a plan.
func (w weather) pair(h harm, interleaved bool, rnd *rand.Rand) *findings {
	trace := make([]float64, modelSeconds*modelRate)
	for second := range modelSeconds {
		load := math.Exp(0.15 * rnd.NormFloat64())
		for i := range modelRate {
			trace[second*modelRate+i] = load * (12_000 + 8_000*rnd.ExpFloat64())
		}
	}
	halves := [2][]float64{w.over(trace, rnd), w.over(trace, rnd)}
	p := &findings{fleet: &scenario.Fleet{Scenario: new(scenario.Scenario)}}
	l := &p.latency
	l.control, l.treated, l.marks = make([]micros, len(trace)), make([]micros, len(trace)), make([]mark, len(trace))
	l.windows = []window{{label: "in the whole run", span: span{0, len(trace)}}}
	var seconds []span
	for second := range modelSeconds {
		from, on, factor := second*modelRate, 0, h(second)
		if raw.Treats(raw.Treated, interleaved, time.Duration(second)*time.Second) {
			on = 1
		}
		for i := from; i < from+modelRate; i++ {
			l.control[i], l.treated[i] = micros(halves[1-on][i]), micros(halves[on][i]*factor)
			l.marks[i] = [6]mark{attemptedPlan | labeledEnhanced, attemptedPlan}[i%6]
		}
		if seconds = append(seconds, span{from + modelRate/5, from + modelRate}); second+5 <= modelSeconds {
			name := windowName{kind: rolling, from: time.Duration(second) * time.Second}
			l.windows = append(l.windows, window{windowName: name, span: span{from, from + 5*modelRate}})
		}
	}
	if interleaved {
		p.means = l.interleave(seconds)
	}
	return p
}

// trial is a whole modelled run, with pairs added as the lab would add them.
func (w weather) trial(h harm, interleaved bool, rnd *rand.Rand) *judged {
	j := new(Judge)
	for {
		if j.pairs = append(j.pairs, w.pair(h, interleaved, rnd)); len(j.pairs) < leastPairs {
			continue
		}
		r := &report.Report{Pairs: len(j.pairs), Attempted: 1.0 / 3, Promises: map[report.Promise]report.Status{}, Evidence: map[report.Promise]string{}}
		if interleaved {
			j.judgeInterleaved(r)
		} else {
			j.judgeLatency(r)
		}
		if decide(r); !r.WantsMorePairs {
			return &judged{j, r}
		}
	}
}
