package governor

import (
	"math"
	"slices"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// The terms of a response. Each plan has one more.
const (
	base = iota
	perLoad
	perWork
	firstPlan
)

// response estimates how much an endpoint's plans slow it, by fitting
//
//	latency = base + perLoad × log(load) + the sum of (perWork + a plan's own term) × its share of the requests
//
// Every change in a share is evidence, whether it comes from growth, a probe or a cut. So harm is not taken
// for the usual level, and a mistake is undone by the very cut that it brings. See journal/safe-start-by-regression.md.
type response struct {
	fit   regression
	doses []*dose // in the order of their terms
	// queue is the mean queue at the busiest hosts. The fuller that is, the more latency wanders by itself.
	queue float64
	// noise is how many times more readings vary than that queue would make them.
	noise float64
	// missed is how far the last reading was from the fit, and wander the variance that base has been seen to gain in a second.
	missed, wander float64
	// load is the one that base is for.
	load float64
	// times and requests gather steps until they make a reading. That takes span, in which every client reports once.
	times, requests sample
	gathered, span  time.Duration
	// gross is for how long readings have been far from the fit.
	gross time.Duration
	// latest is the latency of the last moments, as it would be at load and at the usual doses.
	latest sample
	// slow is for how long the endpoint has been slower with the plans than base. A hiccup is over sooner.
	slow time.Duration
	// harms says that the change from each dose's before to its peak is shown to slow the endpoint.
	harms bool
	// stood is for how long it has been.
	stood time.Duration
	// cellsAgree says that most cells have just seen trouble by their own tests, and seconded that they had when the verdict came.
	cellsAgree, seconded bool
	// served counts the verdicts in a row that have run their term.
	served int
}

// dose follows the share of an endpoint's requests that attempt one plan.
type dose struct {
	// plan is empty if the term is free.
	plan     string
	attempts float64 // in the reading that is being gathered
	// latest is of the last moments, and usual of the last minute. peak and before are what they were when harm was likeliest.
	latest, usual, peak, before float64
}

func newResponse(lag time.Duration) *response {
	r := &response{span: inSeconds(readingLags * lag.Seconds()), noise: 1}
	r.fit.reset(base, 0, baseVariance)
	r.fit.reset(perLoad, 0, perLoadVariance)
	r.fit.reset(perWork, 0, perWorkVariance)
	return r
}

func (r *response) indexOf(plan string) int {
	return slices.IndexFunc(r.doses, func(d *dose) bool { return d.plan == plan })
}

// dose returns one that is not kept, if there is no room.
func (r *response) dose(plan string) *dose {
	if i := r.indexOf(plan); i >= 0 {
		return r.doses[i]
	}
	d := &dose{plan: plan}
	if r.indexOf("") < 0 && len(r.doses) < maxDoses {
		r.doses = append(r.doses, &dose{})
	}
	if i := r.indexOf(""); i >= 0 {
		r.doses[i] = d
		r.fit.reset(firstPlan+i, 0, perWorkVariance)
	}
	return d
}

// forget frees a plan's term, and ends a verdict that it had a part in.
func (r *response) forget(plan string) {
	if i := r.indexOf(plan); i >= 0 {
		r.doses[i], r.harms, r.served = &dose{}, false, 0
		for _, d := range r.doses {
			d.peak = d.before
		}
	}
}

// observe takes a step. requests counts them over client-seconds, and is empty if the load is not known.
func (r *response) observe(elapsed time.Duration, times, requests sample, plans []*pb.PlanCount, all float64) {
	for _, c := range plans {
		if c.Attempts > 0 {
			r.dose(c.Plan).attempts += float64(c.Attempts) * ratio(times.count, all)
		}
	}
	r.times, r.requests = r.times.plus(times), r.requests.plus(requests)
	if r.gathered += elapsed; r.gathered < r.span || r.times.count < leastReading {
		return
	}
	x := []float64{base: 1, perLoad: r.relativeLoad(), perWork: 0}
	for _, d := range r.doses {
		share := d.attempts / r.times.count
		x[perWork] += share
		x, d.attempts = append(x, share), 0
	}
	if r.drift(); r.learn(x) {
		r.judge(x)
	}
	r.times, r.requests, r.gathered = sample{}, sample{}, 0
}

// drift lets a reading's time make the terms less certain. A plan's effect gets no less so than at first, unless a verdict rests on it.
func (r *response) drift() {
	r.fit.loosen(base, r.times.seconds*max(square(baseDrift*r.queue), r.wander))
	for i, d := range r.doses {
		x := make([]float64, firstPlan+i+1)
		x[perWork], x[firstPlan+i] = 1, 1
		mean, variance := r.fit.at(x)
		if most := max(square(mean), 2*perWorkVariance); d.plan != "" && (variance < most || r.harms) {
			r.fit.loosen(firstPlan+i, r.times.seconds*most*square(perWorkDrift))
		}
	}
}

// relativeLoad returns the logarithm of a reading's load over the one that base is for. Far from that,
// base is learned afresh: queues are not linear, and the change may be one of clients and not of requests.
func (r *response) relativeLoad() float64 {
	if r.requests.rate() == 0 || r.requests.count < r.times.count { // Part of a reading has only some clients, whose loads differ.
		return 0
	}
	change := math.Log(r.requests.rate() / r.load)
	if r.load == 0 {
		r.fit.mean[perLoad] = swellPower * r.queue / (1 + r.queue)
		change = 1 / math.Sqrt(r.requests.count)
	} else if math.Abs(change) < nearLoad {
		return change
	}
	r.load = r.requests.rate()
	r.fit.loosen(base, square(max(r.fit.mean[perLoad], 1)*change))
	return 0
}

// learn fits a reading. It reports false for a stall or for gross harm, which are left to probes.
func (r *response) learn(x []float64) (taken bool) {
	if r.latest.count == 0 {
		r.fit.mean[base] = r.times.mean()
	}
	expected, variance := r.fit.at(x)
	miss, chance := r.times.mean()-expected, r.chance(r.times)
	sigmas := math.Abs(miss) / math.Sqrt(variance+chance)
	// Harm that a reading flatly contradicts was the fleet's own slowdown, which came while the plans grew.
	if growth := r.mix((*dose).growth); r.harms && sigmas > contradictsSigmas && miss*r.fit.between(growth, x) < 0 {
		r.fit.doubt(growth, sigmas*sigmas/mostSigmas)
	}
	if math.Abs(miss) > max(grossFrom, grossSigmas*math.Sqrt(chance), mostSigmas*math.Sqrt(r.fit.covariance[base][base])) {
		if r.gross += r.times.span(); r.gross >= longestStall {
			r.fit.loosen(base, miss*miss)
		}
		return false
	}
	r.fit.correct(x, miss, (r.fit.between(x, x)+chance)*max(sigmas/mostSigmas, 1))

	// Misses that differ are chance. Misses that agree, though the plans have not grown, are the fleet's own drift.
	surprise := min(square(miss-r.missed)/(variance+2*chance), mostSigmas*mostSigmas)
	r.noise = max(r.noise*(1+(surprise-1)*(1-fade(r.times.span(), readingClumpMemory))), 1.0/leastClumping)
	if r.eased(x) && r.drained() {
		r.wander += (miss*r.missed/r.times.seconds - r.wander) * (1 - fade(r.times.span(), readingClumpMemory))
	}
	r.missed, r.gross = miss, 0
	return true
}

// judge follows the doses, and decides whether their growth has done harm.
func (r *response) judge(x []float64) {
	for i, d := range r.doses {
		d.latest += (x[firstPlan+i] - d.latest) * (1 - fade(r.times.span(), latestMemory/2))
		d.usual += (x[firstPlan+i] - d.usual) * (1 - fade(r.times.span(), usualDoseMemory))
	}
	usual, _ := r.effect(func(d *dose) float64 { return d.usual })
	r.latest = r.latest.then(r.times.withMean(r.times.mean()-r.fit.mean[perLoad]*x[perLoad]-usual), latestMemory)

	if r.evidence(func(d *dose) float64 { return d.latest - d.usual }) >= r.evidence((*dose).growth) {
		for _, d := range r.doses {
			d.peak, d.before = d.latest, d.usual
		}
	}
	if r.times.mean()-dot(x[:perWork], r.fit.mean) > harmsBy {
		r.slow += r.gathered
	} else if !r.eased(x) {
		r.slow = max(r.slow-r.gathered, 0)
	}
	r.slow = min(r.slow, 2*longestStall)
	r.decide()
}

// decide begins and ends verdicts. However clear one is, it may rest on a slowdown that only happened to come
// and go with the work. So it has a term, after which growth must show the harm again, and only confirmation lengthens that.
func (r *response) decide() {
	if !r.harms {
		r.seconded = r.cellsAgree
	}
	evidence, support, confirmed := r.evidence((*dose).growth), 0.0, r.served
	if r.seconded {
		support, confirmed = secondedSigmas, confirmed+1
	}
	r.harms = evidence+support > harmsSigmas && r.slow > longestStall || r.harms && evidence+support > stillHarmsSigmas
	if r.stood += r.gathered; r.harms && r.stood >= firstRest<<min(termDoublings*confirmed, mostDoublings) {
		if r.harms, r.served = false, r.served+1; evidence > stillHarmsSigmas {
			r.fit.doubt(r.mix((*dose).growth), square(evidence/stillHarmsSigmas))
		}
	}
	if !r.harms {
		r.stood = 0
	}
	if evidence < 0 {
		r.served = 0
	}
}

// drained reports whether the plans have had little for some moments, so that a queue that they built is not taken for drift.
func (r *response) drained() bool {
	return r.eased(r.mix(func(d *dose) float64 { return 2 * d.latest }))
}

// eased reports whether the plans have under half of their peak.
func (r *response) eased(x []float64) bool {
	return 2*x[perWork] <= r.mix(func(d *dose) float64 { return d.peak })[perWork]
}

func (d *dose) growth() float64 { return d.peak - d.before }

// effect is what some share of each plan adds to latency.
func (r *response) effect(share func(*dose) float64) (mean, variance float64) {
	return r.fit.at(r.mix(share))
}

func (r *response) mix(share func(*dose) float64) []float64 {
	x := make([]float64, firstPlan, len(r.fit.mean))
	for _, d := range r.doses {
		x[perWork] += share(d)
		x = append(x, share(d))
	}
	return x
}

// evidence is by how many deviations an effect is more than matters.
func (r *response) evidence(share func(*dose) float64) float64 {
	mean, variance := r.effect(share)
	return (mean - max(harmsBy, jitterOf(r.latest))) / math.Sqrt(variance)
}

// chance is the variance of the mean of some times.
func (r *response) chance(times sample) float64 {
	return ratio(r.noise*(leastClumping+queueClumping*square(r.queue))*max(times.variance(), leastSpread*leastSpread), times.count)
}

// jitterOf is the slowdown of some times that timers and schedulers can account for.
func jitterOf(times sample) float64 { return math.Log1p(jitter.Seconds() / math.Exp(times.mean())) }

// pace is the share of their full pace at which plans may grow, given the latest slowdown. It is negative if they must shrink.
func (r *response) pace() float64 {
	if r.latest.count == 0 {
		return 1
	}
	hint := (r.latest.mean() - r.fit.mean[base]) / leastHint(r.latest, r.queue)
	least := leastPace - turnsBack*max(noisyQueue-r.queue, 0)
	if hint > plainHint {
		return min(least, 0)
	}
	return min(max(2*(1-hint), least), r.mostPace())
}

// mostPace has plans take firstClimb to regain the growth that they were convicted for, so that real harm returns gently.
func (r *response) mostPace() float64 {
	if r.served == 0 {
		return 1
	}
	return min(max(r.mix((*dose).growth)[perWork]/(growthShare*firstClimb.Seconds()), idlePace), 1)
}

// leastHint is the least slowdown of some times that is worth slowing growth for. The fuller
// a queue, the more it wanders, and the more it makes of the little that harmless work adds.
func leastHint(times sample, queue float64) float64 {
	return max(hintFrom*(1+queue), jitterOf(times)/2) + hintSigmas*queue*math.Sqrt(ratio(times.variance(), times.count))
}

func queueAt(busy float64) float64 { return max(1/(1-min(busy, mostBusy))-1, leastQueue) }

// harmless is the share of requests that a plan can gain, if all give up enough of their growth that it adds only harmlessBy.
func (r *response) harmless(plan string) float64 {
	added, _ := r.effect((*dose).growth)
	if added < harmsBy {
		return 1
	}
	d := r.dose(plan)
	return max(d.growth(), 0) * harmlessBy / added
}
