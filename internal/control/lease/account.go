package lease

import (
	"math"
	"slices"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// account is what a Book knows of one holder.
type account struct {
	claim   Claim
	claimed mono.Time
	open    []entry // grants that may be in force, oldest first
	drawn   []entry // what it may have drawn under earlier ones
	// stakes sums all that up for each of Book.caps. It is nil after any change.
	stakes []stake
	// turnAt is when its last turn at each cap began.
	turnAt map[string]mono.Time
}

// stake is an account's part in one cap's tally.
type stake struct {
	least, lasting, most, want, draw float64
	draws                            bool
}

// entry counts until ends. Its brief part counts until briefEnds, and until a quorum round has begun after graceEnds.
type entry struct {
	serial                     uint64
	slices, brief              map[string]float64
	ends, briefEnds, graceEnds mono.Time
}

// hear takes in a claim, unless it is older than the last. ours is the grant that will answer it.
func (a *account) hear(now mono.Time, c Claim, ours Version) {
	if a.claim.Applied.precedes(ours) && (c.Applied.Epoch != ours.Epoch || c.Applied.Before(a.claim.Applied)) {
		a.claim.LongestPlan = c.LongestPlan
		return
	}
	if a.claim, a.claimed = c, now; c.Drawn != nil {
		a.drawn = append(a.drawn[:0], entry{slices: c.Drawn, ends: now.Add(c.LongestPlan + window)})
	}
	for ; len(a.open) > 0 && c.Applied.precedes(ours) && a.open[0].serial < c.Applied.Serial; a.open = a.open[1:] {
		if c.Drawn == nil {
			a.drawn = append(a.drawn, entry{slices: a.open[0].slices, ends: now.Add(window)})
		}
	}
}

// age drops the draws and brief parts that have ended, and returns when the next brief part does.
func (a *account) age(now, confirmed mono.Time) (next mono.Time) {
	a.drop(&a.drawn, func(e entry) bool { return e.ends <= now })
	next = math.MaxInt64
	for i, e := range a.open {
		if e.brief != nil && e.briefEnds <= now && e.graceEnds <= confirmed {
			a.open[i].slices, a.open[i].brief, a.stakes = less(e.slices, e.brief), nil, nil
		} else if e.brief != nil && e.briefEnds > now {
			next = min(next, e.briefEnds)
		}
	}
	return next
}

func (a *account) drop(from *[]entry, ended func(entry) bool) {
	if slices.ContainsFunc(*from, ended) {
		*from, a.stakes = slices.DeleteFunc(*from, ended), nil
	}
}

// holds bounds the holder's slice of a cap, whichever of its open grants is in force. The upper bound covers its recent draws too.
// lasting is least without its brief part. What rounds that part up to a draw is left in, or large draws would block every shift.
func (a *account) holds(name string) (least, lasting, most float64) {
	for i, e := range a.open {
		slice := e.slices[name]
		if i == 0 {
			least, lasting = slice, slice
		}
		least, lasting, most = min(least, slice), min(lasting, slice-min(e.brief[name], briefPart*slice)), max(most, slice)
	}
	for _, e := range a.drawn {
		most = max(most, e.slices[name])
	}
	return least, lasting, most
}
