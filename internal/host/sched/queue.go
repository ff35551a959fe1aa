package sched

import (
	"slices"
	"sort"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// queue is a host's jobs. A shard's only host may have hundreds, and every baseline call is an event.
// So an event looks only at those near the front, and finds any other that it concerns through an index.
type queue struct {
	jobs []*item // in the order in which they get cores
	// No job from head on has started.
	head    int
	waiting waiting
	// sweep is set if the next event concerns every job. While some may be stuck, that is so at sweepAt too.
	sweep   bool
	sweepAt mono.Time
}

// started returns the first jobs, among which are all that have started.
func (q *queue) started() []*item { return q.jobs[:min(q.head, len(q.jobs))] }

// after is the place behind all jobs of up to a rank.
func (q *queue) after(rank int64) int {
	return sort.Search(len(q.jobs), func(i int) bool { return q.jobs[i].Rank > rank })
}

func (q *queue) insert(j *item) {
	at := q.after(j.Rank)
	if at < q.head {
		q.head++
	}
	q.jobs = slices.Insert(q.jobs, at, j)
	q.waiting.add(j)
}

// withdraw takes out a job that has not started.
func (q *queue) withdraw(j *item) {
	at := q.after(j.Rank) - 1
	for at >= 0 && q.jobs[at] != j && q.jobs[at].Rank == j.Rank {
		at--
	}
	if at < 0 || q.jobs[at] != j { // A reclaim has put them in another order.
		at = slices.Index(q.jobs, j)
	}
	if at < q.head {
		q.head--
	}
	q.jobs = slices.Delete(q.jobs, at, at+1)
	q.waiting.drop(j)
}

// visit calls see for each job in turn, and drops those that are gone. Unless all is set or a sweep is due,
// it stops in a long queue once it is past all that have started, and see has brought the free cores to none.
func (s *Scheduler) visit(now mono.Time, free *int, all bool, see func(*item) (gone bool)) {
	head, blocked := len(s.started()), s.waiting.patient > 0 && s.free() <= 0
	all = all || s.sweep || blocked && now >= s.sweepAt || len(s.jobs) <= head+shortQueue
	var seen, kept int
	for s.head = 0; seen < len(s.jobs) && (all || seen < head || *free > 0); seen++ {
		j := s.jobs[seen]
		if see(j) {
			continue
		}
		if s.jobs[kept], kept = j, kept+1; j.started {
			s.head = kept
		}
	}
	if s.jobs = slices.Delete(s.jobs, kept, seen); all {
		s.sweep, s.sweepAt = false, now.Add(sweepEvery)
	} else if blocked {
		s.due(s.sweepAt)
	}
}

// refuseLate refuses the waiting jobs that could not finish if they started after baseline's backlog.
func (s *Scheduler) refuseLate(now mono.Time, backlog time.Duration) {
	for j := s.waiting.urgent.first(); j != nil; j = s.waiting.urgent.first() {
		if giveUp := j.startBy().Add(-backlog); now < giveUp {
			s.due(giveUp)
			return
		}
		s.refuse(j)
		s.withdraw(j)
	}
}
