package sched

import (
	"container/heap"
	"time"
)

// waiting indexes the jobs that have not started, so that no event has to go through them.
type waiting struct {
	byKey map[Key]*item
	// urgent has first the job that must start soonest, and cheap the one of least value.
	urgent, cheap jobHeap
	cost          time.Duration // of them all
	// patient counts those that may yet be reported as stuck.
	patient int
}

func newWaiting() waiting {
	return waiting{
		byKey:  map[Key]*item{},
		urgent: jobHeap{before: func(a, b *item) bool { return a.startBy() < b.startBy() }, place: func(j *item) *int { return &j.urgentAt }},
		cheap:  jobHeap{before: func(a, b *item) bool { return a.Priority < b.Priority }, place: func(j *item) *int { return &j.cheapAt }},
	}
}

func (w *waiting) add(j *item) {
	w.byKey[j.key], w.cost = j, w.cost+j.cost
	heap.Push(&w.urgent, j)
	heap.Push(&w.cheap, j)
	if j.mayGetStuck() {
		w.patient++
	}
}

// drop forgets a job that starts or goes, if it is here.
func (w *waiting) drop(j *item) {
	if w.byKey[j.key] != j {
		return
	}
	delete(w.byKey, j.key)
	w.cost -= j.cost
	heap.Remove(&w.urgent, j.urgentAt)
	heap.Remove(&w.cheap, j.cheapAt)
	if j.mayGetStuck() {
		w.patient--
	}
}

func (w *waiting) markStuck(j *item) {
	if j.stuck = true; w.byKey[j.key] == j {
		w.patient--
	}
}

// usualCost is their mean.
func (w *waiting) usualCost() time.Duration { return w.cost / time.Duration(max(len(w.byKey), 1)) }

// jobHeap implements heap.Interface. Each job knows its place.
type jobHeap struct {
	jobs   []*item
	before func(a, b *item) bool
	place  func(*item) *int
}

// first is nil if there is none.
func (h *jobHeap) first() *item {
	if len(h.jobs) == 0 {
		return nil
	}
	return h.jobs[0]
}

func (h *jobHeap) Len() int           { return len(h.jobs) }
func (h *jobHeap) Less(i, j int) bool { return h.before(h.jobs[i], h.jobs[j]) }

func (h *jobHeap) Swap(i, j int) {
	h.jobs[i], h.jobs[j] = h.jobs[j], h.jobs[i]
	*h.place(h.jobs[i]), *h.place(h.jobs[j]) = i, j
}

func (h *jobHeap) Push(x any) {
	j := x.(*item)
	*h.place(j), h.jobs = len(h.jobs), append(h.jobs, j)
}

func (h *jobHeap) Pop() any {
	last := len(h.jobs) - 1
	j := h.jobs[last]
	h.jobs[last], h.jobs = nil, h.jobs[:last]
	return j
}
