// Package window limits how many of one cell's plans read a store at once.
//
// A store has no gate, so extra reads queue in it beside baseline's. The time that they take is
// therefore a sample of the delay that baseline meets. Plans take turns to read. The limit grows by a step for
// each turn whose reads were all quick, and shrinks by a share for each that had a slow one. A fraction of the
// limit is kept on average, by rests between turns. journal/store-window.md and journal/store-turns.md have the rival laws.
package window

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	// A quick turn adds increase to the limit, and a slow one multiplies it by decrease.
	increase, decrease = 0.05, 0.8
	// A limit over laneLimit counts as several windows side by side, and a slow read after a quick turn speaks for only one of them.
	// Otherwise a store would have to be the emptier, the more plans a cell has.
	laneLimit = 1.0
	// Least is the lowest limit. With longestRest, it keeps a trickle of plans going that notice a recovery.
	Least, longestRest = 0.002, 1500 * time.Millisecond
	// A slow read has met a queue, which more extra reads would prolong. So no turn begins for drainFor times as long as
	// it took, and a plan whose read took giveUpAt times too long reads no more. Both matter where reads are few and large.
	drainFor, giveUpAt = 2, 1.25
)

// MayGoOn reports whether a plan may read the store again after a read that took so long.
func MayGoOn(took, slowRead time.Duration) bool {
	return float64(took) <= giveUpAt*float64(slowRead)
}

// Window is not safe for concurrent use. The zero value is at the lowest limit.
type Window struct {
	limit  float64
	flying int
	calm   bool // No read has been slow since the last quick turn.
	// owed is by how much the turns had overrun the limit at owedAt, in turns times nanoseconds.
	owed            float64
	owedAt, drained mono.Time
	blocks          blocks
}

// Limit is how many plans may have their turn at once, on average.
func (w *Window) Limit() float64 { return max(w.limit, Least) }

// Flying counts the plans that have entered and not left.
func (w *Window) Flying() int { return w.flying }

func (w *Window) room() float64 { return w.Limit() - float64(w.flying) }

// Opens returns when a plan may enter, or false if one must leave first.
func (w *Window) Opens() (at mono.Time, ok bool) {
	if w.room() <= 0 {
		return w.drained, false
	}
	return max(w.drained, w.owedAt.Add(time.Duration(min(w.owed/w.room(), float64(longestRest))))), true
}

// HasRoom reports whether a plan may enter.
func (w *Window) HasRoom(now mono.Time) bool {
	at, ok := w.Opens()
	return ok && now >= at
}

// advance precedes every change.
func (w *Window) advance(now mono.Time) {
	w.owed, w.owedAt = min(max(w.owed-w.room()*float64(now.Sub(w.owedAt)), 0), w.Limit()*float64(longestRest)), now
}

// Enter begins a plan's turn, which must end with Leave.
func (w *Window) Enter(now mono.Time) {
	w.advance(now)
	w.flying++
}

// Slow takes the news of a read that took over slowRead, failed or was never reported. Call it once for a turn at most.
func (w *Window) Slow(now mono.Time, took, slowRead time.Duration) {
	w.advance(now)
	lanes := 1.0
	if w.calm {
		lanes = max(w.limit/laneLimit, 1)
	}
	w.limit, w.calm = max(w.limit*(1-(1-decrease)/lanes), Least), false
	w.drained = max(w.drained, w.blocks.note(now, took, slowRead), now.Add(min(time.Duration(max(drainFor/lanes, 1/w.limit-1)*float64(took)), longestRest)))
}

// Leave ends a turn. quick says that it had reads, and that none was slow.
func (w *Window) Leave(now mono.Time, quick bool) {
	if w.advance(now); quick && w.room() <= 0 { // A limit that is not reached has not been tested.
		w.limit += increase
	}
	if w.flying--; quick {
		w.calm = true
		w.blocks.quick++
	}
}

// Refund follows the Leave of a turn that had no read. That cost the store nothing, so no rest is owed for it.
func (w *Window) Refund(lasted time.Duration) { w.owed = max(w.owed-float64(lasted), 0) }
