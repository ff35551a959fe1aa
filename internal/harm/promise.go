package harm

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
)

const (
	// Promised is the most that extra work may multiply p99 by.
	Promised = 1.1

	// An interval runs from the least to the greatest of placebos estimates, and so holds the truth 19 times in 20.
	placebos = 39
	// Evidence fades by a factor of e in promiseMemory, in steps of fadeEvery.
	promiseMemory, fadeEvery = 600 * second, 10 * second
	// Nothing is said from fewer requests with no extra work than leastOff, or from fewer slices than leastOffSlices.
	leastOff, leastOffSlices = 300, 3
	// Times are kept in bins of a 32nd of an octave.
	binsInE = 32 / math.Ln2
)

// Standing is what is known of the latency promise.
type Standing uint8

const (
	NotYetKnown Standing = iota
	Kept
	Broken
)

func (s Standing) String() string {
	return [...]string{"not yet known", "kept", "broken", "not yet known"}[min(s, Broken+1)]
}

// Ratio is a time over what it would be with no extra work, and an interval for that. The zero value is unknown.
type Ratio struct{ Estimate, Low, High float64 }

// Finding is what extra work has done to one endpoint's replies in the last ten minutes or so.
type Finding struct {
	Standing    Standing
	P99, Median Ratio
}

// A Promise compares all of one endpoint's replies with those of the slices that a coin turned off.
//
// Its intervals need no model of the noise. It draws placebos from the other slices by the same odds, and sees how far
// they miss. It cannot see harm that outlasts a slice, so a backlog or a slow hypervisor makes it too hopeful.
type Promise struct {
	dice   rand.Rand
	slices int
	// all has every slice. The rest are weighted by their chances, so that each stands for all of the time.
	all, off, on weighted
	placebos     [placebos]weighted
	// These count the requests and slices in off.
	offRequests, offSlices float64
}

// NewPromise returns one whose placebos follow from seed.
func NewPromise(seed uint64) *Promise { return &Promise{dice: *rand.New(rand.NewPCG(seed, 0))} }

// Observe takes the replies of a slice, holds included, and the schedule that it ran under.
func (p *Promise) Observe(s *Schedule, slice int64, replies Times) {
	if p.slices++; p.slices%fadeEvery == 0 {
		p.fade(math.Exp(-float64(fadeEvery) / promiseMemory))
	}
	phase := s.At(slice)
	if phase == nil || phase.Off <= 0 || phase.Off >= 1 || len(replies) == 0 { // No coin was tossed.
		return
	}
	if p.all.add(replies, 1); phase.toss(s.Seed, slice) == allOff {
		p.off.add(replies, 1/phase.Off)
		// Slices that were sure to be drawn stand for little of the time, and say as little about it.
		worth := min(mostRoutine/phase.Off, 1)
		p.offRequests, p.offSlices = p.offRequests+worth*replies.count(), p.offSlices+worth
		return
	}
	weight := 1 / (1 - phase.Off)
	p.on.add(replies, weight)
	for i := range p.placebos {
		if p.dice.Float64() < phase.Off {
			p.placebos[i].add(replies, weight/phase.Off)
		}
	}
}

// mostRoutine is above any routine chance.
const mostRoutine = 0.05

func (p *Promise) fade(keep float64) {
	p.all.fade(keep)
	p.off.fade(keep)
	p.on.fade(keep)
	for i := range p.placebos {
		p.placebos[i].fade(keep)
	}
	p.offRequests, p.offSlices = keep*p.offRequests, keep*p.offSlices
}

// Finding is the zero value until there is enough to go by.
func (p *Promise) Finding() Finding {
	if p.offRequests < leastOff || p.offSlices < leastOffSlices || len(p.on) == 0 {
		return Finding{}
	}
	f := Finding{P99: p.ratio(0.99), Median: p.ratio(0.5)}
	if f.P99 == (Ratio{}) {
		return Finding{}
	} else if f.P99.High <= Promised {
		f.Standing = Kept
	} else if f.P99.Low > Promised {
		f.Standing = Broken
	}
	return f
}

// ratio also takes out the bias of a small sample, whose p99 is usually too low.
func (p *Promise) ratio(q float64) Ratio {
	seen, truth := p.all.level(q)-p.off.level(q), p.on.level(q)
	var errors []float64
	for _, placebo := range p.placebos {
		if len(placebo) > 0 {
			errors = append(errors, truth-placebo.level(q))
		}
	}
	if len(errors) < placebos/2 {
		return Ratio{}
	}
	slices.Sort(errors)
	return Ratio{math.Exp(seen - errors[len(errors)/2]), math.Exp(seen - errors[len(errors)-1]), math.Exp(seen - errors[0])}
}

// weighted is a histogram of the logarithms of times.
type weighted map[int16]float64

func (w *weighted) add(times Times, weight float64) {
	if *w == nil {
		*w = weighted{}
	}
	for _, b := range times {
		(*w)[int16(math.Floor(binsInE*math.Log(b.Seconds)))] += weight * b.Count
	}
}

func (w weighted) fade(keep float64) {
	for bin := range w {
		if w[bin] *= keep; w[bin] < 1e-3 {
			delete(w, bin)
		}
	}
}

// level is the logarithm of a quantile.
func (w weighted) level(q float64) float64 {
	bins := slices.Sorted(maps.Keys(w))
	var rank float64
	for _, bin := range bins {
		rank += q * w[bin]
	}
	for _, bin := range bins {
		if rank <= w[bin] {
			return (float64(bin) + rank/w[bin]) / binsInE
		}
		rank -= w[bin]
	}
	return 0
}
