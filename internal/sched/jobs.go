package sched

import (
	"slices"

	"github.com/lanternfeed/ebb/internal/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Work takes a job: one that was offered a core, or with t set, one that was
// booked. A job that is not taken is refused and aborted.
func (s *Scheduler) Work(now mono.Time, k Key, t *pb.LaneTicket) {
	s.Advance(now)
	if j := s.admit(now, k, t); j != nil {
		// Started jobs keep their place. The others go by deadline.
		at := len(s.jobs)
		for at > 0 && !s.jobs[at-1].started && s.jobs[at-1].finishBy > j.finishBy {
			at--
		}
		s.jobs = slices.Insert(s.jobs, at, j)
	} else {
		s.fx.Refuse(k, 0)
		s.fx.Abort(k)
	}
	s.Advance(now)
}

func (s *Scheduler) admit(now mono.Time, k Key, t *pb.LaneTicket) *item {
	j := find(s.tickets, k)
	switch {
	case j != nil:
		s.tickets = slices.DeleteFunc(s.tickets, func(it *item) bool { return it == j })
		s.answered(now, j, 0)
		if j.offeredAt == 0 {
			return nil
		}
	case t != nil && wellFormed(t) && !s.full():
		if j = s.newItem(now, k, t); !s.redeem(j) {
			return nil
		}
	default:
		return nil
	}
	if s.Share(now) == 0 || s.leaveAt != 0 || now.Add(j.cost) > j.finishBy || !s.canDraw(now, j) {
		return nil
	}
	return j
}

// Done is the end of a job that was Run, whether it succeeded, failed or was aborted.
func (s *Scheduler) Done(now mono.Time, k Key, succeeded bool) {
	s.account(now)
	j := find(s.jobs, k)
	if j == nil {
		return
	}
	s.jobs = slices.DeleteFunc(s.jobs, func(it *item) bool { return it == j })
	if succeeded || j.ran > j.cost {
		s.costs.learn(now, j)
	}
	if succeeded {
		s.health.served()
	}
	finished := succeeded && !j.aborted
	s.meter.Extra(j.Plan, j.Stage, j.Units, j.ran, finished)
	s.totals.ExtraCPU += j.ran
	if finished {
		s.totals.Finished++
	} else {
		s.totals.Abandoned++
		s.totals.WastedCPU += j.ran
	}
	s.Advance(now)
}

// abort ends a job, and reports whether it can be forgotten at once.
func (s *Scheduler) abort(j *item) bool {
	if !j.aborted {
		j.aborted = true
		s.fx.Abort(j.key)
	}
	return !j.started
}

// runJobs gives the free cores to the first jobs, and takes them from the rest.
// It refuses the jobs that cannot finish, and hands back those that baseline is
// likely to keep waiting until it is too late to move them.
func (s *Scheduler) runJobs(now mono.Time, free int) {
	licensed, backlog := s.Share(now) > 0, s.backlog(free)
	for _, j := range s.jobs {
		if s.pinned(j) {
			free--
		}
	}
	s.jobs = slices.DeleteFunc(s.jobs, func(j *item) bool {
		if j.aborted {
			return false
		}
		hasCore := s.pinned(j) || free > 0
		giveUp := j.finishBy
		if !j.running || !hasCore || s.leaveAt != 0 {
			giveUp = giveUp.Add(-j.left())
		}
		if !hasCore {
			giveUp = min(giveUp, j.handBackAt.Add(-backlog))
		}
		if !licensed || now >= giveUp || hasCore && !j.started && !s.draw(now, j) {
			s.fx.Refuse(j.key, 0)
			return s.abort(j)
		}
		s.due(giveUp)
		if hasCore && !s.pinned(j) {
			free--
		}
		s.setRunning(j, hasCore)
		return false
	})
}

func (s *Scheduler) setRunning(j *item, run bool) {
	switch {
	case run && !j.running:
		j.started, j.running = true, true
		s.fx.Run(j.key, j.LaneTicket, j.finishBy)
	case !run && j.running:
		j.running = false
		s.fx.Pause(j.key)
	}
}

// draw takes what a job needs from the caps. That happens as it starts, so the
// caps bound what workers see and not only what was admitted.
func (s *Scheduler) draw(now mono.Time, j *item) bool {
	if !s.canDraw(now, j) {
		return false
	}
	for _, d := range j.Draws {
		s.buckets.Take(now, d.Cap, d.Amount)
		s.meter.Drawn(d.Cap, d.Amount, d.Amount)
	}
	return true
}

// pinned reports whether a job is on a core that it cannot be taken off.
func (s *Scheduler) pinned(j *item) bool { return j.running && (s.cfg.Unsliced || j.aborted) }
