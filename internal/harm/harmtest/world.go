// Package harmtest runs a trial on a small model of a cell: hosts with queues, on a machine that a hypervisor pauses.
// It is several hundred times as quick as the simulator, so that rates of error can be counted.
package harmtest

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/lanternfeed/ebb/internal/harm"
)

// PerSecond is the number of slices in a second.
const PerSecond = 5

const (
	slice, washout = 1.0 / PerSecond, 0.04
	// A request takes meanCost of a host, times its size, and each host has perHost a second at a load of 1.
	meanCost, perHost, sizeSigma = 0.008, 75, 0.45
	timeout                      = 1.0
)

// Plans take these shares of the work, which are not quite what they declare.
var Plans = [...]struct {
	Name           string
	Work, Declared float64
}{{"heavy", 0.4, 0.45}, {"deep", 0.25, 0.18}, {"deep_heavy", 0.35, 0.37}}

// World describes a run.
type World struct {
	Seconds int
	// Rate is in requests a second, and Load multiplies it and how busy hosts are. Nil is 1.
	Rate float64
	Load func(seconds float64) float64
	// Other is the rate of an endpoint that has no plans, on hosts of its own.
	Other float64
	// Stolen is the share of its time that the machine loses by itself. It is called for each slice in turn. Nil is none.
	Stolen func() float64
	Harm   Harm
	// Fleet gives the trial the leader's delays, and no breaker or stolen time.
	Fleet bool
	// Fixed, if set, is followed in place of a trial.
	Fixed *harm.Schedule
	// Saw, if set, is told of each slice after the trial.
	Saw func(t *harm.Trial, r harm.Reading)
}

// Harm is what a whole dose does, from some time on.
type Harm struct {
	From, Until float64
	// Plans are those that do it. Nil is all.
	Plans []string
	// LagS is the span of work that it follows.
	LagS float64
	// These are shares: added to all times, to the slowest twentieth, to the other endpoint's, to those that fail, and to stolen time.
	All, Tail, Other, Fails, Stolen float64
	// Store is how much busier the plans make a queue that baseline alone keeps busy for the share StoreBusy.
	Store, StoreBusy float64
}

// Result is what became of a run.
type Result struct {
	// Work has the share of each plan's that ran, by second, and Harmful that of the harmful plans together.
	Work    [len(Plans)][]float64
	Harmful []float64
	// Verdicts has the time of each.
	Verdicts []float64
	// Broken counts the 5 s windows that the lab's gate would, against the same requests with no extra work.
	Broken int
	// P99 and Median are over those with no extra work.
	P99, Median float64
}

// Kept is the share of all work that ran between two times.
func (r *Result) Kept(from, to int) (kept float64) {
	for i, p := range Plans {
		for _, w := range r.Work[i][from:to] {
			kept += p.Work * w / float64(to-from)
		}
	}
	return kept
}

// Spells returns stolen time that wanders among shares, which are by quantile as in a scenario. The part fixed of its variation never passes.
func Spells(seed uint64, fixed, spellS float64, shares ...[2]float64) func() float64 {
	dice := rand.New(rand.NewPCG(seed, 3))
	own, drift, keep := dice.NormFloat64(), dice.NormFloat64(), math.Exp(-slice/spellS)
	return func() float64 {
		drift = keep*drift + math.Sqrt(1-keep*keep)*dice.NormFloat64()
		q := math.Erfc(-(math.Sqrt(fixed)*own+math.Sqrt(1-fixed)*drift)/math.Sqrt2) / 2
		i := max(slices.IndexFunc(shares, func(p [2]float64) bool { return p[0] >= q }), 1)
		a, b := shares[i-1], shares[i]
		return a[1] + (b[1]-a[1])*(q-a[0])/(b[0]-a[0])
	}
}

// Run gives one result for one seed.
func (w World) Run(seed uint64) *Result {
	cfg, delay := harm.Config{Seed: seed*2654435761 + 1, Routine: 0.01, Breaker: true}, 2
	if w.Fleet {
		cfg.Breaker, delay = false, 7
	}
	r := run{World: w, trial: harm.New(cfg), dice: rand.New(rand.NewPCG(seed, 1)), added: rand.New(rand.NewPCG(seed, 2))}
	hosts := max(int(math.Round(w.Rate/perHost)), 1)
	r.treated.free, r.control.free = make([]float64, hosts), make([]float64, hosts)
	r.Harmful = make([]float64, w.Seconds)
	for i := range r.Work {
		r.Work[i] = make([]float64, w.Seconds)
	}
	for n := range w.Seconds*PerSecond + delay + 1 {
		r.begin(n)
		if n > delay {
			r.read(n-delay-1, n+1)
		}
	}
	r.judge()
	return &r.Result
}

type run struct {
	World
	Result
	trial            *harm.Trial
	dice, added      *rand.Rand
	treated, control half
	// These are by slice: the harmful plans' work, that of the last LagS, all plans', and the share that was stolen.
	harmful, dose, work, stolen []float64
	store                       float64
}

// begin settles a slice's work and pauses.
func (r *run) begin(n int) {
	schedule, t := r.trial.Schedule(), float64(n)*slice
	if r.Fixed != nil {
		schedule = *r.Fixed
	}
	var work, harmful, whole float64
	for i, p := range Plans {
		dose := schedule.Dose(int64(n), p.Name) * r.wanted(n)
		if work += p.Work * dose; r.Harm.Plans == nil || slices.Contains(r.Harm.Plans, p.Name) {
			harmful, whole = harmful+p.Work*dose, whole+p.Work
		}
		if n < r.Seconds*PerSecond {
			r.Work[i][n/PerSecond] += dose / PerSecond
		}
	}
	if harmful /= whole; n < r.Seconds*PerSecond {
		r.Harmful[n/PerSecond] += harmful / PerSecond
	}
	if t < r.Harm.From || t >= cmp.Or(r.Harm.Until, math.Inf(1)) {
		harmful = 0
	}
	r.harmful, r.work = append(r.harmful, harmful), append(r.work, work)
	span, dose := max(int(r.Harm.LagS*PerSecond), 1), 0.0
	for _, h := range r.harmful[max(n+1-span, 0):] {
		dose += h / float64(span)
	}
	r.dose = append(r.dose, dose)
	var own []float64
	if r.Stolen != nil {
		own = pauses(r.dice, r.Stolen())
	}
	r.control.pause(own, nil)
	r.stolen = append(r.stolen, r.treated.pause(own, pauses(r.added, r.Harm.Stolen*math.Pow(dose, 0.85))))
}

// wanted rises as leases are phased in.
func (r *run) wanted(n int) float64 { return min(max(float64(n-PerSecond)/(2*PerSecond), 0), 1) }

// read serves a slice's requests, and shows them to the trial.
func (r *run) read(n, next int) {
	t, load, h, dose := float64(n)*slice, 1.0, r.Harm, r.dose[n]
	if r.Load != nil {
		load = r.Load(t)
	}
	var main, other counter
	rate, hosts := r.Rate*load, len(r.treated.free)
	r.treated.times, r.control.times = append(r.treated.times, nil), append(r.control.times, nil)
	for at := t + r.dice.ExpFloat64()/rate; at < t+slice; at += r.dice.ExpFloat64() / rate {
		size, host := math.Exp(sizeSigma*r.dice.NormFloat64()-sizeSigma*sizeSigma/2), r.dice.IntN(hosts)
		// All work slows baseline a little, as it does in the lab.
		took := r.treated.serve(host, at, meanCost*size) * (1 + 0.02*r.work[n] + h.All*dose)
		if took > 0.037 {
			took *= 1 + h.Tail*dose
		}
		if h.Store > 0 {
			r.store = max(r.store, at) + (h.StoreBusy+h.Store*dose)/r.Rate
			took += max(r.store-at-15/r.Rate, 0)
		}
		if h.Fails > 0 && r.added.Float64() < h.Fails*dose {
			took = timeout
		}
		r.treated.times[n], r.control.times[n] = append(r.treated.times[n], took), append(r.control.times[n], r.control.serve(host, at, meanCost*size))
		if at >= t+washout {
			main.add(took, size)
		}
	}
	for at := t + washout + r.dice.ExpFloat64()/r.Other; at < t+slice; at += r.dice.ExpFloat64() / r.Other {
		other.add(0.02*math.Exp(0.4*r.dice.NormFloat64())*(1+h.Other*dose), 1)
	}
	reading := harm.Reading{Slice: int64(n), Endpoints: []harm.Endpoint{main.endpoint("feed"), other.endpoint("other")}}
	for _, p := range Plans {
		reading.Plans = append(reading.Plans, harm.Use{Plan: p.Name, Wanted: p.Declared * r.wanted(n), Allowed: 1, Apart: p.Name == "heavy"})
	}
	if !r.Fleet { // Gates read the last half second, each at its own time.
		var shares [3]float64
		for later := range shares {
			for i, weight := range [...]float64{0.08, 0.24, 0.36, 0.24, 0.08} {
				shares[later] += weight * r.stolen[max(n+later+1-i, 0)]
			}
		}
		reading.Losses = []harm.Loss{{Name: "stolen time", Share: shares[0], Peak: slices.Max(shares[:])}}
	}
	if before := r.trial.Verdicts(); r.Fixed == nil {
		if r.trial.Observe(reading, int64(next)); r.trial.Verdicts() > before {
			r.Verdicts = append(r.Verdicts, float64(next)*slice)
		}
	}
	if r.Saw != nil {
		r.Saw(r.trial, reading)
	}
}

func (r *run) judge() {
	var treated, control counter
	for n := range r.Seconds * PerSecond {
		for i, took := range r.treated.times[n] {
			treated.add(took, 1)
			control.add(r.control.times[n][i], 1)
		}
	}
	a, b := treated.endpoint("").Times, control.endpoint("").Times
	r.P99, r.Median = a.Quantile(0.99)/b.Quantile(0.99), a.Quantile(0.5)/b.Quantile(0.5)
	for from := 0; from+5 <= r.Seconds; from++ {
		var control counter
		for _, times := range r.control.times[from*PerSecond : (from+5)*PerSecond] {
			for _, took := range times {
				control.add(took, 1)
			}
		}
		limit := 1.1 * control.endpoint("").Times.Quantile(0.99)
		var all, over float64
		for _, times := range r.treated.times[from*PerSecond : (from+5)*PerSecond] {
			for _, took := range times {
				if all++; took > limit {
					over++
				}
			}
		}
		if over > 0.01*all+3*math.Sqrt(0.01*all) {
			r.Broken++
		}
	}
}
