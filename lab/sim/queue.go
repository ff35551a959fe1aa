package sim

import (
	"math/bits"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// wheelTurn is about how long the wheel takes to go round. Few events are further off.
const wheelTurn = 100 * time.Millisecond

// queue gives events in order of time. Only those of the present slot of time are sorted, in a heap.
// The rest wait in a wheel of unsorted lists, so its cost does not grow with the fleet.
type queue struct {
	heap []event
	// A slot is 1<<shift nanoseconds. The heap has every event up to the end of the present one.
	shift   int
	present mono.Time
	// wheel holds the first entry of each slot's list, and spare that of the unused entries. Entry 0 ends a list.
	wheel   []int32
	entries []entry
	spare   int32
}

type entry struct {
	event
	next int32
}

// newQueue makes slots that hold a few events each, at this many requests a second.
func newQueue(now mono.Time, rate float64) queue {
	const slotsPerRequest, fewestSlots, mostSlots = 8, 1 << 7, 1 << 16
	size := bits.Len(uint(min(max(rate*slotsPerRequest*wheelTurn.Seconds(), fewestSlots), mostSlots)))
	shift := bits.Len(uint(wheelTurn)) - size
	return queue{shift: shift, present: now >> shift, wheel: make([]int32, 1<<size), entries: make([]entry, 1)}
}

func (q *queue) list(slot mono.Time) *int32 { return &q.wheel[int(slot)&(len(q.wheel)-1)] }

func (q *queue) add(e event) {
	slot := e.at >> q.shift
	if slot <= q.present {
		q.sort(e)
		return
	}
	i, first := q.spare, q.list(slot)
	if i == 0 {
		i, q.entries = int32(len(q.entries)), append(q.entries, entry{})
	}
	q.spare = q.entries[i].next
	q.entries[i], *first = entry{e, *first}, i
}

// hasBefore reports whether some event is due before a time. If so, take returns it.
func (q *queue) hasBefore(end mono.Time) bool {
	for len(q.heap) == 0 && q.present < end>>q.shift {
		q.present++
		for link := q.list(q.present); *link != 0; {
			i := *link
			e := &q.entries[i]
			if e.at>>q.shift > q.present {
				link = &e.next // It is for a later turn of the wheel.
				continue
			}
			q.sort(e.event)
			*link = e.next
			*e, q.spare = entry{next: q.spare}, i
		}
	}
	return len(q.heap) > 0 && q.heap[0].at < end
}

func (q *queue) sort(e event) {
	q.heap = append(q.heap, e)
	i := len(q.heap) - 1
	for ; i > 0 && e.before(&q.heap[(i-1)/2]); i = (i - 1) / 2 {
		q.heap[i] = q.heap[(i-1)/2]
	}
	q.heap[i] = e
}

func (q *queue) take() event {
	n := len(q.heap) - 1
	h, first, last := q.heap, q.heap[0], q.heap[n]
	i := 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && h[child+1].before(&h[child]) {
			child++
		}
		if !h[child].before(&last) {
			break
		}
		h[i], i = h[child], child
	}
	h[i], q.heap = last, h[:n]
	return first
}
