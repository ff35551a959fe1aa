package uplift

import (
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/floats"
)

const (
	// stretch is how finely the recent past is kept, and so how exactly a change can be dated.
	stretch = 4 * time.Second
	// memory is when evidence is forgotten even though no change was seen.
	memory = 7 * 24 * time.Hour
	// changeOdds are the prior odds of a change at each boundary. Higher is quicker and noisier.
	changeOdds     = 0.1
	certainLogOdds = 5
)

// A history is one cell's evidence, oldest first. Stretches are merged as they age, to at most a
// third of their age, so that a week takes under 70 of them.
type history []evidence

// at returns the stretch that a record goes into at now.
//
// Where a missing outcome is zero, a stretch stays open until it has had an outcome. Otherwise the
// wait for a batch of them would read as a time in which the plan had no effect.
func (h *history) at(now time.Duration, hasOutcome bool, detail int) *evidence {
	if n := len(*h); n == 0 || now >= (*h)[n-1].To && !(*h)[n-1].Awaiting {
		h.age(now, detail)
		*h = append(*h, evidence{From: now, To: now + stretch, Awaiting: true})
	}
	e := &(*h)[len(*h)-1]
	if e.Awaiting && now >= e.From+stretch {
		e.To = now + stretch
	}
	e.Awaiting = e.Awaiting && !hasOutcome
	return e
}

// usable leaves out the stretch that awaits its outcomes, and those from times when outcomes or
// hints were wild. Their squares would drown all the others.
func (h history) usable(outcomes, hints extremes) history {
	return slices.DeleteFunc(slices.Clone(h), func(e evidence) bool { return e.Awaiting || e.wild(outcomes, hints) })
}

// age leaves room for one more stretch.
func (h *history) age(now time.Duration, detail int) {
	kept := (*h)[:0]
	for _, e := range *h {
		switch last := len(kept) - 1; {
		case now-e.To > memory:
		case last >= 0 && e.To-kept[last].From <= (now-e.To)/3:
			kept[last] = kept[last].then(&e)
		default:
			kept = append(kept, e)
		}
	}
	*h = makeRoom(kept, detail,
		func(older, newer *evidence) float64 { return coarseness(newer.To-older.From, now-newer.To) },
		func(older, newer *evidence) { *older = older.then(newer) })
}

// suffixes gives, for each i, the sum of h[i:].
func (h history) suffixes() []evidence {
	sums := slices.Clone(h)
	for i := len(h) - 2; i >= 0; i-- {
		sums[i] = h[i].then(&sums[i+1])
	}
	return sums
}

// A reading is what a history says now.
type reading struct {
	mean vector
	// cov, since and hintsHold are for the likeliest account of when the last change was.
	cov       matrix
	since     evidence
	hintsHold float64
	uneven    bool    // In all of the history, or since that change.
	gain      float64 // By the records since that change alone, in standard errors.
	stale     bool    // Some of those came from a backup, and the others show no gain.
}

// read forgets by looking for changes. A steady cell keeps a week of evidence and a changed one
// drops all of the stale part at once, which no single half-life can do.
//
// Each boundary is tried as the moment of the last change. Its odds say how much better the
// evidence after it is predicted by a jump than by the evidence before it. If one is near certain,
// the search starts again from there. The estimate is the mean of the remaining accounts, by their
// odds. Nothing is discarded for good, so a false alarm lasts only while the data support it.
func (h history) read(largestHint, kindred float64, restored time.Duration) reading {
	since := h.suffixes()
	s := scales{since[0].meanSquaredHint(), largestHint, since[0].variance(), 0}
	if s.hint == 0 {
		s.kindred = kindred * s.outcome
	}
	starts, logOdds := make([]belief, len(h)), make([]float64, len(h))
	ends := make([]belief, len(h))
	starts[0] = s.prior()
	ends[0], _ = starts[0].update(&since[0], s.outcome)

	var first, best int
	for {
		logOdds[first] = 0
		before := h[first]
		for i := first + 1; i < len(h); i++ {
			old, _ := starts[first].update(&before, s.outcome)
			_, unchanged := old.update(&since[i], s.outcome)
			mean, _ := old.moments()
			starts[i] = s.afterChange(mean)
			var changed float64
			ends[i], changed = starts[i].update(&since[i], s.outcome)
			if logOdds[i] = math.Log(changeOdds) + lessLuck(changed-unchanged); logOdds[i] > logOdds[best] {
				best = i
			}
			before = before.then(&h[i])
		}
		if !(logOdds[best] >= certainLogOdds) {
			break
		}
		first = best
	}

	r := reading{since: since[best], uneven: since[0].uneven() || since[best].uneven(), gain: since[best].gain(s.outcome)}
	if restored > 0 && h[best].From <= restored {
		later := slices.IndexFunc(h, func(e evidence) bool { return e.From > restored })
		r.stale = later < 0 || !since[later].helps(s.outcome)
	}
	total := floats.LogSumExp(logOdds[first:])
	for i := first; i < len(h); i++ {
		end := ends[i]
		if i == 0 {
			end = end.beyondLuck(starts[0])
		}
		mean, _ := end.moments()
		r.mean = r.mean.plus(mean.times(math.Exp(logOdds[i] - total)))
	}
	mean, cov := ends[best].moments()
	gap := mean.plus(r.mean.times(-1))
	if r.cov = cov.plus(gap.outer(gap)); best == 0 {
		r.hintsHold = math.Exp(ends[0][0].logWeight)
	}
	return r
}
