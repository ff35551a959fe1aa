package uplift

import (
	"slices"
	"time"
)

const (
	// stretch is how finely the recent past is kept, and so how exactly a change can be dated.
	stretch = 4 * time.Second
	// memory is when evidence is forgotten even though no change was seen.
	memory = 7 * 24 * time.Hour
	// changeLogOdds is how much better a change must explain the data than none: about 20 to 1.
	changeLogOdds = 3
)

// A history is one cell's evidence, oldest first. Stretches are merged as they age, to at most a
// third of their age, so that a week takes under 70 of them.
type history []evidence

// at returns the stretch that records go into at now.
func (h *history) at(now time.Duration) *evidence {
	if n := len(*h); n == 0 || now >= (*h)[n-1].To {
		h.age(now)
		*h = append(*h, evidence{From: now, To: now + stretch})
	}
	return &(*h)[len(*h)-1]
}

func (h *history) age(now time.Duration) {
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
	*h = kept
}

// suffixes gives, for each i, the sum of h[i:].
func (h history) suffixes() []evidence {
	sums := slices.Clone(h)
	for i := len(h) - 2; i >= 0; i-- {
		sums[i] = h[i].then(&sums[i+1])
	}
	return sums
}

// current returns the evidence since the last change, and the belief that it leads to.
//
// Each boundary is tried as the moment of a change, by asking whether what follows it is better
// predicted by the prior than by what came before. So a steady cell keeps a week of evidence and
// a changed one drops all of the stale part at once, which no single half-life can do. The search
// starts afresh on each call, so a false alarm lasts only while the data support it.
func (h history) current() (evidence, belief) {
	since := h.suffixes()
	start, usual := prior(&since[0]), since[0].variance()
	fresh := make([]float64, len(h))
	for i := range h {
		_, fresh[i] = start.update(&since[i], usual)
	}
	for first := 0; ; {
		best, bestOdds := first, float64(changeLogOdds)
		before := h[first]
		for i := first + 1; i < len(h); i++ {
			old, _ := start.update(&before, usual)
			if _, unchanged := old.update(&since[i], usual); fresh[i]-unchanged > bestOdds {
				best, bestOdds = i, fresh[i]-unchanged
			}
			before = before.then(&h[i])
		}
		if best == first {
			b, _ := start.update(&since[first], usual)
			return since[first], b
		}
		first = best
	}
}
