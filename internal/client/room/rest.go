package room

import (
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	// LongestRest is how long a request is watched after its call. A context that lasts longer is no one request's.
	LongestRest = 2 * time.Second
	// A reply that leaves within leastHold of its baseline has waited for nothing.
	leastHold = time.Millisecond
	// The latest mostRests are kept. One of each kind is timed each restsApart, or each firstRestsApart until there are fewRests.
	mostRests, fewRests         = 128, 16
	restsApart, firstRestsApart = 50 * time.Millisecond, 5 * time.Millisecond
)

// rest is the work that an endpoint's requests do after their last call, while they keep their places.
type rest struct {
	// mean, least and most leave out the longest, which may have been a stall.
	mean, least, most time.Duration

	samples [mostRests]time.Duration
	seen    int
	// Replies that were not held are timed apart, however few they are, since no hold has had their rests cut short.
	askedHeld, askedUnheld mono.Time
}

// due reports whether the rest that begins now should be timed.
func (r *rest) due(now mono.Time, held, urgent bool) bool {
	apart, asked := restsApart, &r.askedUnheld
	if held {
		asked = &r.askedHeld
	}
	if r.seen < fewRests || urgent {
		apart = firstRestsApart
	}
	if *asked != 0 && now.Sub(*asked) < apart {
		return false
	}
	*asked = now
	return true
}

func (r *rest) note(took time.Duration) {
	r.samples[r.seen%mostRests] = took
	r.seen++
	copied := r.samples
	kept := copied[:min(r.seen, mostRests)]
	if slices.Sort(kept); r.seen >= fewRests {
		kept = kept[:len(kept)-1]
	}
	var sum time.Duration
	for _, took := range kept {
		sum += took
	}
	r.mean, r.least, r.most = sum/time.Duration(len(kept)), kept[0], kept[len(kept)-1]
}

// usable is the share of the places between baseline's mean and its peak that holds may have, where a request's rest is ratio times its baseline.
//
// A reply that makes way frees its place only after its rest, so the room must also take all who come meanwhile.
// Apart, their peak and baseline's are each further over their means than that of their sum is: spreads add as squares.
func usable(ratio float64) float64 { return math.Sqrt(1+ratio) - math.Sqrt(ratio) }
