package sched

import (
	"slices"
	"time"
)

// tail is baseline's own p99, among the last tailMemory calls that met no paused job. It is
// given only the calls over shortCall, and a count of all.
type tail struct {
	calls  int64      // that met no paused job
	long   []longCall // in order
	sorted []time.Duration
}

type longCall struct {
	nth  int64
	took time.Duration
}

// add notes the time of a call that count will include.
func (t *tail) add(took time.Duration) {
	at, _ := slices.BinarySearch(t.sorted, took)
	t.long, t.sorted = append(t.long, longCall{t.calls, took}), slices.Insert(t.sorted, at, took)
}

func (t *tail) count(calls int64) {
	for t.calls += calls; len(t.long) > tailMemory || len(t.long) > 0 && t.calls-t.long[0].nth > tailMemory; t.long = t.long[1:] {
		at, _ := slices.BinarySearch(t.sorted, t.long[0].took)
		t.sorted = slices.Delete(t.sorted, at, at+1)
	}
}

func (t *tail) known() bool { return t.calls > 0 || len(t.long) > 0 }

// limit is the time past which a call is late.
func (t *tail) limit() time.Duration {
	beyond := int(min(max(t.calls, int64(len(t.long))), tailMemory) / 100)
	if beyond >= len(t.sorted) {
		return shortCall
	}
	return time.Duration(lateBy * float64(t.sorted[len(t.sorted)-1-beyond]))
}
