package harm

import (
	"math"
	"time"
)

const (
	// Promised is the most that extra work may multiply p99 by.
	Promised = 1.1
	overP99  = 0.01

	// An interval reaches so many standard deviations each way, and so holds the truth over nine times in ten.
	intervalSigmas = 1.9
	// "Broken" pages somebody, and is asked about all day. So it takes more.
	brokenSigmas = 3
	// blur is by how much a ratio may be off however many requests there are, since times are kept in bins.
	blur = 1.01

	// Times are kept in bins of about a 32nd of an octave.
	binsInE = 32 / math.Ln2
)

// horizons are how far back findings look: at least so far once there has been time, and under twice as far.
var horizons = [...]time.Duration{5 * time.Minute, 30 * time.Minute, 3 * time.Hour, 18 * time.Hour}

// Standing is what is known of the latency promise.
type Standing uint8

const (
	NotYetKnown Standing = iota
	Kept
	Broken
)

// Ratio is a time over what it would be with no extra work, and an interval for that. Low is 0 if nothing bounds it. The zero value is unknown.
type Ratio struct{ Estimate, Low, High float64 }

// Finding is what extra work has done to one endpoint's replies in the last Span.
type Finding struct {
	Standing    Standing
	P99, Median Ratio
	Span        time.Duration
}

// A Promise compares all of one endpoint's replies with those of the slices that a coin turned off. The zero value has seen nothing.
//
// The first are all counted, so the only doubt is in the second. A time is a plausible p99 for no extra work if about
// 1% of those were slower. How far that share strays by chance follows from how slow requests bunch in all the slices.
// It cannot see harm that outlasts a slice, so a backlog or a slow hypervisor makes it too hopeful.
//
// journal/showing-the-promise.md has the designs that were tried.
type Promise struct {
	// Each horizon has the stretch of time that is being filled, and the one before.
	stretches [len(horizons)][2]stretch
}

// Observe takes a slice, and the schedule that it ran under. Its replies' times include holds, and its baselines' do not.
func (p *Promise) Observe(s *Schedule, slice int64, replies, baselines Times) {
	for i, horizon := range horizons {
		pair, length := &p.stretches[i], int64(horizon/Slice)
		switch age := slice - pair[0].from; {
		case pair[0].slices == 0 || age < 0 || age >= 2*length:
			*pair = [2]stretch{{from: slice}}
		case age >= length:
			*pair = [2]stretch{{from: slice}, pair[0]}
		}
		pair[0].slices = slice - pair[0].from + 1
	}
	phase := s.At(slice)
	if phase == nil || phase.Off <= 0 || len(replies) == 0 {
		return
	}
	one := sumsOf(replies, baselines, phase, phase.toss(s.Seed, slice) == allOff)
	for i := range p.stretches {
		p.stretches[i][0].add(one)
	}
}

// Finding is that of the longest horizon, unless a shorter one shows the promise broken, or shows something that the longer does not.
func (p *Promise) Finding() (f Finding) {
	var chosen sums
	for _, pair := range p.stretches {
		var both sums
		both.add(&pair[0].sums)
		both.add(&pair[1].sums)
		p99 := both.ratio(overP99, intervalSigmas)
		if f.P99.side() != 0 && f.P99.side() != p99.side() {
			break
		}
		chosen, f = both, Finding{P99: p99, Span: time.Duration(pair[0].slices+pair[1].slices) * Slice}
		if p99.side() < 0 {
			f.Standing = Kept
		} else if p99.side() > 0 && both.ratio(overP99, brokenSigmas).side() > 0 {
			f.Standing = Broken
		}
		if f.Standing == Broken {
			break
		}
	}
	f.Median = chosen.ratio(0.5, intervalSigmas)
	return f
}

// side is -1 for an interval that is within the promise, 1 for one that is beyond it, and otherwise 0.
func (r Ratio) side() int {
	switch {
	case r.Low > Promised:
		return 1
	case r.High > 0 && r.High <= Promised:
		return -1
	}
	return 0
}

type stretch struct {
	sums
	from, slices int64
}

// sums add up over slices.
type sums struct {
	// off has the baselines of the slices that were off. Each is weighted by its chance, so that they stand for all.
	replies, baselines, off tally
	// With x for a slice's baselines over a time and n for all of them, these sum x², xn, n² and n, weighted by the variance that its toss adds.
	xx, xn tally
	nn, n  float64
}

func sumsOf(replies, baselines Times, phase *Phase, off bool) *sums {
	s := &sums{replies: tallyOf(replies), baselines: tallyOf(baselines)}
	// The slices of a long turn share one toss.
	n, weight := s.baselines.all(), float64(max(phase.Length, 1))*(1-phase.Off)/phase.Off
	s.xx = s.baselines.mapped(func(x float64) float64 { return weight * x * x })
	s.xn, s.nn, s.n = s.baselines.mapped(func(x float64) float64 { return weight * x * n }), weight*n*n, weight*n
	if off {
		s.off = s.baselines.mapped(func(x float64) float64 { return x / phase.Off })
	}
	return s
}

func (s *sums) add(more *sums) {
	s.replies.add(more.replies)
	s.baselines.add(more.baselines)
	s.off.add(more.off)
	s.xx.add(more.xx)
	s.xn.add(more.xn)
	s.nn, s.n = s.nn+more.nn, s.n+more.n
}

// ratio is for the time that a share of requests are over.
func (s *sums) ratio(share, sigmas float64) Ratio {
	if s.off.all() == 0 {
		return Ratio{}
	}
	at := s.baselines.place(share)
	// Within a bin it is x that runs straight, and not its square. Requests stray at least as much as if each were drawn alone.
	root := s.xx.mapped(math.Sqrt).over(at)
	variance := max(root*root-2*share*s.xn.over(at)+share*share*s.nn, share*(1-share)*s.n) / s.baselines.all() / s.off.all()
	// The slices that were off should have so many bunches of requests over that time. A count of them is about Poisson.
	bunches := share * share / variance
	if !(bunches >= 1) {
		return Ratio{}
	}
	seen := secondsAt(s.replies.place(share))
	// over is the ratio if they had so many standard deviations more than their due, and some share of them met extra work all the same.
	over := func(sigmas float64, met func(seconds float64) float64) float64 {
		due := share * math.Pow(1-1/(9*bunches)+sigmas/(3*math.Sqrt(bunches)), 3) // The cube root of such a count is nearly normal.
		return seen / secondsAt(s.off.crossing(func(bin int) float64 {
			return s.off.at(bin)/s.off.all() - due - met(secondsAt(float64(bin)))*max(s.baselines.at(bin)/s.baselines.all()-share, 0)
		}))
	}
	r := Ratio{Estimate: over(0, outside), High: max(over(sigmas, outside), over(0, partlyOutside)) * blur}
	if chance := math.Erfc(sigmas/math.Sqrt2) / 2; math.Exp(-bunches) < chance { // Otherwise they may well have had none.
		r.Low = over(-sigmas, func(float64) float64 { return 0 }) / blur
	}
	return r
}

// outside is the mean share of a request's time that is not in the slice that it counts in, and so may meet extra work.
// It counts where it began, or where it was 0.1 s before its end.
func outside(seconds float64) float64 {
	return max(min(seconds, 0.1)/(2*(Slice-Washout).Seconds()), 1-Slice.Seconds()/seconds)
}

// partlyOutside is about the share of requests that have any such time. It matters if the least of it harms as much as all.
func partlyOutside(seconds float64) float64 { return 1 - math.Pow(1-outside(seconds), 2) }
