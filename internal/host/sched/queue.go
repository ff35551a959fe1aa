package sched

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// queue is a host's jobs. A shard's only host may have hundreds, and every baseline call is an event.
// So an event looks only at those near the front, and the rest are swept now and then.
type queue struct {
	jobs []*item // in the order in which they get cores
	// No job from head on has started.
	head    int
	sweepAt mono.Time
	// usual is the mean cost of the jobs that the last sweep found waiting.
	usual time.Duration
}

// started returns the first jobs, among which are all that have started.
func (q *queue) started() []*item { return q.jobs[:min(q.head, len(q.jobs))] }

// visit calls see for each job in turn, and drops those that are gone. Unless all is set or a sweep is due,
// it stops in a long queue once it is past all that have started, and see has brought the free cores to none.
func (s *Scheduler) visit(now mono.Time, free *int, all bool, see func(*item) (gone bool)) {
	head := len(s.started())
	all = all || now >= s.sweepAt || len(s.jobs) <= head+shortQueue
	var seen, kept int
	var waiting, cost time.Duration
	for s.head = 0; seen < len(s.jobs) && (all || seen < head || *free > 0); seen++ {
		j := s.jobs[seen]
		if see(j) {
			continue
		}
		if s.jobs[kept], kept = j, kept+1; j.started {
			s.head = kept
		} else {
			waiting, cost = waiting+1, cost+j.cost
		}
	}
	if s.jobs = slices.Delete(s.jobs, kept, seen); all {
		s.sweepAt, s.usual = now.Add(sweepEvery), cost/max(waiting, 1)
	} else {
		s.due(s.sweepAt)
	}
}
