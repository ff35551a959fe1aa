// Package window limits how many of one cell's plans read a store at once.
//
// A store has no gate, so extra reads queue in it beside baseline's. The time that they take is
// therefore a sample of the delay that baseline meets. The limit grows by a step for each plan whose
// reads were all quick, and shrinks by a share for each that had a slow one. Under a limit of one,
// plans run one at a time with rests between them. journal/store-window.md has the rival laws.
package window

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	// A quick plan adds increase to the limit, and a slow one multiplies it by decrease.
	increase, decrease = 0.05, 0.8
	// Least is the lowest limit. With longestRest, it keeps a trickle of plans going that notice a recovery.
	Least, longestRest = 0.002, 2 * time.Second
	// A slow read has met a queue, which more extra reads would prolong. So no plan starts for drainFor times as long as
	// it took, and a plan whose read took giveUpAt times too long reads no more. Both matter where reads are few and large.
	drainFor, giveUpAt = 2, 1.25
)

// MayGoOn reports whether a plan whose slowest read took so long may read the store again.
func MayGoOn(slowest, slowRead time.Duration) bool {
	return float64(slowest) <= giveUpAt*float64(slowRead)
}

// Window is not safe for concurrent use. The zero value is at the lowest limit.
type Window struct {
	limit  float64
	flying int
	next   mono.Time
}

// Limit is how many plans may be in flight, on average.
func (w *Window) Limit() float64 { return max(w.limit, Least) }

// Flying counts the plans that have entered and not left.
func (w *Window) Flying() int { return w.flying }

// HasRoom reports whether a plan may enter.
func (w *Window) HasRoom(now mono.Time) bool {
	return float64(w.flying) < max(w.limit, 1) && now >= w.next
}

// Enter counts a plan, which must later Leave.
func (w *Window) Enter() { w.flying++ }

// Slow takes the news that a plan in flight had a read that was slow, failed or was never reported. Call it once for a plan at most.
func (w *Window) Slow() { w.limit = max(w.limit*decrease, Least) }

// Leave ends a plan's reads, of which the slowest took so long, or zero if it made none. slow says that Slow was called for it.
func (w *Window) Leave(now mono.Time, slowest time.Duration, slow bool) {
	if w.flying--; slowest == 0 {
		return
	}
	if !slow && float64(w.flying)+2 >= w.limit { // A limit that is far from use has not been tested.
		w.limit += increase
	}
	rest := 1/w.Limit() - 1
	if slow {
		rest = max(rest, drainFor)
	}
	w.next = now.Add(min(time.Duration(rest*float64(slowest)), longestRest))
}
