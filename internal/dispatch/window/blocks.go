package window

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	// A read that takes blocksAt times too long may put every request that meets it over p99. Such reads may take blockedShare of the time.
	blocksAt, blockedShare = 3, 0.007
	// The promise is judged in windows of judgedSpan. A read that alone is too much for one is tried only every longestBan.
	judgedSpan, longestBan = 5 * time.Second, time.Minute
	// One that follows over quickRun quick turns is taken for the store's own hiccup.
	quickRun = 100
)

// blocks rations the reads that are far too slow. The limit cannot: its trickle is too much for them, and other plans' quick reads raise it.
//
// A lone one may have met a hiccup of the store's. So the rest after each doubles only while they keep coming.
type blocks struct {
	rest time.Duration
	// The last rest ends at until. Another such read before wary is a repeat.
	until, wary mono.Time
	quick       int // turns since the last such read
}

// note takes a slow read, and returns when the next turn may begin.
func (b *blocks) note(now mono.Time, took, slowRead time.Duration) mono.Time {
	if took <= blocksAt*slowRead || now.Add(-took) < b.until { // Reads that were under way together count once.
		return b.until
	}
	// The read is harmless if there is no other for so long.
	spacing := time.Duration(min(float64(took-slowRead)/blockedShare, float64(longestBan)))
	if now > b.wary || b.quick > quickRun {
		b.rest = 0
	}
	b.quick = 0
	if b.rest = min(max(2*b.rest, min(drainFor*took, longestRest)), longestBan); spacing < judgedSpan {
		b.rest = min(b.rest, spacing)
	}
	b.until = now.Add(b.rest)
	b.wary = b.until.Add(min(spacing, 2*judgedSpan))
	return b.until
}
