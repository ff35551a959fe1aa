package check

import (
	"time"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// stepLength is the grain of findings.steps.
const stepLength = 100 * time.Millisecond

// byPlan is an amount for each plan.
type byPlan [scenario.NumPlans]float64

// of sums the extra plans that include the filter, which is all for Baseline.
func (b *byPlan) of(filter scenario.Plan) (sum float64) {
	for _, p := range scenario.ExtraPlans {
		if p.Includes(filter) {
			sum += b[p]
		}
	}
	return sum
}

func (b *byPlan) add(other *byPlan) {
	for p := range b {
		b[p] += other[p]
	}
}

// tally sums up some requests. CPU is in seconds.
type tally struct {
	requests                   float64
	attempts, delivered, value byPlan
	oracleShare, oracleValue   byPlan
	cpu, wasted                byPlan
	// began is by filter, where attempts is by a request's last plan. It also
	// counts a plan that workers had begun when it gave way to a second choice.
	began byPlan
}

func (t *tally) add(other *tally) {
	t.requests += other.requests
	t.attempts.add(&other.attempts)
	t.began.add(&other.began)
	t.delivered.add(&other.delivered)
	t.value.add(&other.value)
	t.oracleShare.add(&other.oracleShare)
	t.oracleValue.add(&other.oracleValue)
	t.cpu.add(&other.cpu)
	t.wasted.add(&other.wasted)
}

// began reports whether the SDK or any worker says that the request attempted a plan that includes the filter.
func (f *fact) began(filter scenario.Plan) bool {
	for _, p := range scenario.ExtraPlans {
		if p.Includes(filter) && (p == f.attempted || f.cpu.wasted[p] > 0) {
			return true
		}
	}
	return false
}

func (p *pair) tally(from, to time.Duration, only filter) (t tally) {
	cpuOn, passes := p.cpuOn[only.group], p.passes(only)
	if cpuOn != nil {
		passes = p.passes(filter{segment: only.segment, zone: only.zone})
	}
	in := p.between(from, to)
	for i := in.from; i < in.to; i++ {
		f := &p.facts[i]
		if !passes(i) {
			continue
		}
		t.requests++
		for plan, share := range f.oracle {
			t.oracleShare[plan] += float64(share)
			t.oracleValue[plan] += float64(share * f.values[plan])
		}
		cpu := f.cpu
		if cpuOn != nil {
			if cpu = cpuOn[i]; cpu == (spent{}) {
				continue
			}
		}
		t.attempts[f.attempted]++
		for only := range scenario.Plan(scenario.NumPlans) {
			if f.began(only) {
				t.began[only]++
			}
		}
		t.delivered[f.delivered]++
		t.value[f.delivered] += float64(f.values[f.delivered])
		t.cpu[f.delivered] += float64(cpu.useful)
		for plan, wasted := range cpu.wasted {
			t.cpu[plan] += float64(wasted)
			t.wasted[plan] += float64(wasted)
		}
	}
	if only == (filter{}) {
		for _, w := range p.strays {
			if from <= w.Start && w.Start < to {
				t.cpu[w.Plan] += w.CPU.Seconds()
				t.wasted[w.Plan] += w.CPU.Seconds()
			}
		}
	}
	return t
}

// measure takes everything that is needed from the facts, which are then dropped.
func (p *pair) measure() {
	s := p.fleet.Scenario
	p.whole = p.tally(s.WarmupS.Duration(), s.DurationS.Duration(), filter{})
	p.steps = make([]tally, len(p.seconds)*int(time.Second/stepLength))
	inParallel(len(p.steps), func(i int) {
		p.steps[i] = p.tally(time.Duration(i)*stepLength, time.Duration(i+1)*stepLength, filter{})
	})
	p.measureZones()
	p.newFailures = p.countNewFailures(0, s.DurationS.Duration(), filter{}, scenario.Baseline)
	p.checks = make([]measure, len(s.Expect.Checks))
	inParallel(len(p.checks), func(i int) { p.checks[i] = p.measureCheck(&s.Expect.Checks[i]) })
}

// during sums the steps between two times, to the nearest step.
func (f *findings) during(from, to time.Duration) (t tally) {
	step := func(at time.Duration) int { return min(max(int(at.Round(stepLength)/stepLength), 0), len(f.steps)) }
	for i := step(from); i < step(to); i++ {
		t.add(&f.steps[i])
	}
	return t
}
