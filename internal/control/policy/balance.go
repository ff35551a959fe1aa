package policy

import (
	"fmt"
	"slices"

	"github.com/lanternfeed/ebb/internal/ops/config"
)

const (
	lateText      = "Attempts of %s began, and were not complete by the cutoff."
	tooOldText    = "These would get %s, but were past their cutoff before Ebb was asked."
	cappedText    = "Cap %s had no room for these when they came."
	storeBusyText = "Store %s was at its limit when these came, or one of their own reads was far too slow."
	laggingText   = "The latest prices would give these the plan, but they were decided under earlier ones."
)

// countedTexts are the causes whose shares clients have counted. The others are worked out from a sample, at the latest prices.
var countedTexts = []string{refusedText, limitedText, restingText, shardText, lateText, tooOldText, cappedText, storeBusyText}

// mostStretch is the factor by which a share of the sample may be off.
const mostStretch = 1.1

// balance makes the causes add up to the share of requests that missed the plan. The counted ones stand, if they fit.
// The others are scaled, but up only as far as a sample may be off. What is then left has a row of its own.
func balance(shares map[cause]float64, missed, least float64) {
	isCounted := func(c cause) bool { return slices.Contains(countedTexts, c.text) }
	sums := map[bool]float64{}
	for c, share := range shares {
		if share < least {
			delete(shares, c)
		} else {
			sums[isCounted(c)] += share
		}
	}
	counted := min(sums[true], missed)
	due := map[bool]float64{true: counted, false: min(missed-counted, mostStretch*sums[false])}
	for c := range shares {
		shares[c] *= due[isCounted(c)] / sums[isCounted(c)]
	}
	shares[cause{"ramping", "", laggingText}] = missed - counted - due[false]
}

// fullestCap names, of the caps that a plan draws on, the one that is most in demand.
func (b *Brain) fullestCap(p *plan) (name string) {
	most := -1.0
	for _, c := range b.caps {
		draws := func(s config.Stage) bool {
			return slices.ContainsFunc(s.Draws, func(d config.Draw) bool { return d.Cap == c.Name })
		}
		if demand := ratio(c.wanted(), c.PerSecond); demand > most && slices.ContainsFunc(p.Stages, draws) {
			name, most = c.Name, demand
		}
	}
	return name
}

// busiestStore names, of the stores that a plan reads, the one that refuses most.
func (b *Brain) busiestStore(p *plan) (name string) {
	most := -1.0
	for _, on := range b.pools {
		if on.Store && p.runsOn(on.Name) && on.store.refused > most {
			name, most = on.Name, on.store.refused
		}
	}
	return name
}

func (b *Brain) storeCause(p *pool) cause {
	s := b.storeStatus(p)
	return cause{"store", p.Name, fmt.Sprintf("Store %%s has room for %.2f plans at once, and more valuable requests use it. A plan's slowest read usually takes %.3g ms, and one over %.3g ms lowers that limit.",
		s.Limit, s.ReadP50Ms, s.SlowReadMs)}
}
