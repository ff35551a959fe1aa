package policy

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// twinReasons are by twin.Reason.
var twinReasons = map[string]struct{ because, remedy string }{
	"misplaced": {"the idle class would not protect baseline where they run", "Start each twin and its baseline from one script or unit, or give the twin's cgroup cpu.idle or the least weight."},
	"harmful":   {"they kept baseline's threads waiting for cores", "Give each twin a cgroup with cpu.idle, and baseline no more busy threads than cores."},
	"slowing":   {"baseline's calls took more CPU beside them", "Lower the twins' --slots: they share the memory's bandwidth, caches or hardware threads with baseline."},
	"spinning":  {"their servers compute while they have no call", "Turn spinning off in both copies, as with OMP_WAIT_POLICY=passive, or give each call one thread."},
	"full":      {"baseline leaves too little CPU", "Add hosts or replicas. If baseline is not that busy, turn its threads' spinning off."},
	"quota":     {"baseline's peaks use up the CPU quota that they share", "Raise the quota, or put the twins outside it."},
}

const (
	// notablyHeld is the share of a pool's time in which twins must hold back for that to be mentioned.
	notablyHeld = 0.05
	mostReasons = 16
)

// heldTimes are the recent core time in which a pool's twins did no extra work, by their reason.
type heldTimes map[string]float64

func (h *heldTimes) learn(keep float64, latest []*pb.HeldTime) {
	for reason := range *h {
		if (*h)[reason] *= keep; (*h)[reason] < 1e-3 {
			delete(*h, reason)
		}
	}
	for _, t := range latest {
		if *h == nil {
			*h = heldTimes{}
		}
		if _, known := (*h)[t.Reason]; known || len(*h) < mostReasons {
			(*h)[t.Reason] += t.Seconds
		}
	}
}

// twinCause returns the commonest reason of a pool's twins, and the share of its time in which they hold back, or 0 if that is slight.
func (p *pool) twinCause() (c cause, share float64) {
	var most string
	for _, reason := range slices.Sorted(maps.Keys(p.held)) {
		if share += ratio(p.held[reason], p.total); p.held[reason] > p.held[most] {
			most = reason
		}
	}
	if share < notablyHeld || !p.useKnown() {
		return cause{}, 0
	}
	because := cmp.Or(twinReasons[most].because, fmt.Sprintf("of %q", most))
	return cause{"twin", most, fmt.Sprintf("Twins of pool %s hold back for %.0f%% of its time, because %s.", p.Name, 100*min(share, 1), because)}, share
}

func (b *Brain) twinNotes() (notes []string) {
	for _, p := range b.pools {
		if c, share := p.twinCause(); share > 0 {
			notes = append(notes, c.sentence()+" "+c.remedy())
		}
	}
	return notes
}

// blameTwins takes over the requests that found no room, as far as the room that twins hold back would have served them.
// Prices swing each time that a twin tries again, so it also takes those that were decided under earlier ones.
func (b *Brain) blameTwins(p *plan, shares map[cause]float64) {
	for _, on := range b.pools {
		twins, held := on.twinCause()
		if held == 0 || !p.runsOn(on.Name) {
			continue
		}
		var moved float64
		part := min(held/max(1-held, 1e-9), 1)
		for c, share := range shares {
			if c.text == laggingText || c.kind == "gates" || c.kind == "shard" || c.kind == "pool" && c.name == on.Name {
				moved, shares[c] = moved+part*share, (1-part)*share
			}
		}
		shares[twins] += moved
	}
}
