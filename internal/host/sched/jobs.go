package sched

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// take queues a job, or refuses it.
func (s *Scheduler) take(now mono.Time, l *lane, m *pb.Job) {
	s.news.interest, s.news.sole = now.Add(interestFor), m.Sole
	j := &item{Job: m, key: Key{l.id, m.Id}, lane: l, finishBy: min(max(mono.Time(m.FinishBy), 0), now.Add(maxWindow))}
	intake := s.intake(now)
	if m.Pool != s.cfg.Pool || m.Shard != s.cfg.Shard || !wellFormed(m) || s.health.shuns(now, m.Plan) || s.grant.Stops(m.Plan, m.Zone) ||
		intake == pb.Intake_INTAKE_NONE || intake == pb.Intake_INTAKE_BEGUN && !m.Begun || !s.canDraw(now, j) {
		s.refuse(j)
		return
	}
	j.cost = s.expect(now, j)
	if s.insert(j); len(s.jobs) <= MaxHeld*s.cfg.Cores {
		return
	}
	if cheapest := s.waiting.cheap.first(); cheapest.Priority < j.Priority {
		j = cheapest
	}
	s.refuse(j)
	s.withdraw(j)
}

// cancel ends a job, if it is here.
func (s *Scheduler) cancel(k Key) {
	if j := s.waiting.byKey[k]; j != nil {
		s.withdraw(j)
	} else if at := slices.IndexFunc(s.started(), func(j *item) bool { return j.key == k }); at >= 0 {
		s.abort(s.jobs[at])
	}
}

func (s *Scheduler) refuse(j *item) {
	s.totals.Refused++
	s.mention(j, &pb.FromGate{News: pb.JobNews_JOB_NEWS_REFUSED})
}

// Returned frees the core of a job whose answer must wait. It is charged no more, and no effect names it again. Done is still due.
func (s *Scheduler) Returned(now mono.Time, k Key) {
	s.account(now)
	if j := remove(&s.jobs, k); j != nil {
		s.unanswered = append(s.unanswered, j)
	}
	s.Advance(now)
}

// Done is the end of a job that was Run, whether it succeeded, failed or was aborted.
// reply is an encoded LaneReply.
func (s *Scheduler) Done(now mono.Time, k Key, reply []byte, succeeded bool) {
	s.account(now)
	j := cmp.Or(remove(&s.jobs, k), remove(&s.unanswered, k))
	if j == nil {
		return
	}
	ranOut := succeeded || j.aborted && now.Sub(j.abortedAt) > heedsWithin
	own, used := s.spent(now, j, ranOut)
	if succeeded {
		s.health.served(now, j.Plan)
	}
	if !j.aborted {
		s.meter.Answered(len(reply))
		s.mention(j, &pb.FromGate{News: pb.JobNews_JOB_NEWS_ANSWERED, Reply: reply, Failed: !succeeded, RanNs: int64(own)})
	}
	if succeeded && !j.aborted {
		s.count(j, meter.Part{CPU: used, Finished: true})
		s.totals.Finished++
	} else {
		s.countUnfinished(j, own, used, ranOut && s.cfg.Unsliced || succeeded)
		if j.aborted { // Its dispatcher can only guess when the core is free.
			j.lane.told = untold
		}
		s.totals.Abandoned++
		s.totals.WastedCPU += used
	}
	s.Advance(now)
}

// WriteOff counts the time of the jobs in progress as wasted, for the last Report of a gate that is closing.
func (s *Scheduler) WriteOff(now mono.Time) {
	s.account(now)
	for _, j := range slices.Concat(s.jobs, s.unanswered) {
		s.count(j, meter.Part{CPU: j.ran})
		s.totals.WastedCPU, j.ran = s.totals.WastedCPU+j.ran, 0
	}
}

// abort ends a job, and reports whether it can be forgotten at once.
func (s *Scheduler) abort(j *item) bool {
	if j.started && !j.aborted {
		if !j.running {
			s.pauses.gaveUp(s.usage.at, s.load.InFlight())
		}
		j.abortedAt = s.usage.at
		s.fx.Abort(j.key)
	}
	j.aborted = true
	s.waiting.drop(j)
	return !j.started
}

// runJobs gives the free cores to the first jobs, and takes them from the rest. It
// refuses the jobs that cannot finish, and reports those that baseline is likely to
// keep waiting for longer than it would take to run them elsewhere.
func (s *Scheduler) runJobs(now mono.Time, free int) {
	licensed, mayPause := s.Share(now) > 0, s.pauses.allowed(now, s.load.InFlight())
	for _, j := range s.started() {
		if s.pinned(j) {
			free--
		}
	}
	if s.server.Known() && s.server.Splits(now) {
		free = 0
	}
	backlog := s.backlog()
	s.visit(now, &free, !licensed, func(j *item) (gone bool) {
		if j.aborted {
			return false
		}
		hasCore := s.pinned(j) || free > 0
		giveUp := j.finishBy
		if !j.running || !hasCore || s.leaveAt != 0 {
			giveUp = j.startBy()
		}
		if !hasCore {
			giveUp = giveUp.Add(-backlog)
		}
		if !licensed || s.grant.Stops(j.Plan, j.Zone) || now >= giveUp || !hasCore && j.started && !mayPause || hasCore && !j.started && !s.draw(now, j) {
			s.refuse(j)
			return s.abort(j)
		}
		s.due(giveUp)
		if !s.pinned(j) {
			free--
		}
		if !hasCore && j.mayGetStuck() && s.ServesBaseline() && s.free() <= 0 && s.blockedFor(-free) > window(j.PatienceNs) {
			s.waiting.markStuck(j)
			s.mention(j, &pb.FromGate{News: pb.JobNews_JOB_NEWS_STUCK})
		}
		s.setRunning(j, hasCore)
		return false
	})
	s.refuseLate(now, backlog)
	s.due(s.pauses.watch(now, slices.ContainsFunc(s.started(), (*item).paused)))
	if slices.ContainsFunc(s.started(), func(j *item) bool { return j.running }) {
		s.due(now.Add(pulse))
	}
}

// backlog is how long the baseline calls already waiting will keep every shared core, if no more come.
func (s *Scheduler) backlog() time.Duration {
	return time.Duration(max(0, -s.free())) * s.usage.callTime() / time.Duration(s.cfg.Cores)
}

func (s *Scheduler) setRunning(j *item, run bool) {
	switch {
	case run && !j.running:
		s.waiting.drop(j)
		if j.started, j.running = true, true; s.server != nil {
			s.server.Send(s.usage.at, j.call)
		}
		s.fx.Run(j.key, j.Job)
	case !run && j.running:
		j.running = false
		s.fx.Pause(j.key)
	}
}

// draw takes what a job needs from the caps. That happens as it starts, so the
// caps bound what workers see and not only what was admitted.
func (s *Scheduler) draw(now mono.Time, j *item) bool {
	if !s.canDraw(now, j) || s.cfg.Admits != nil && !s.cfg.Admits(j.Plan) {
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

// canDraw reports whether the caps have room for a job. If not, the demand on each
// is noted, so that this gate's slices can grow together.
func (s *Scheduler) canDraw(now mono.Time, it *item) bool {
	if !slices.ContainsFunc(it.Draws, func(d *pb.Draw) bool { return !s.buckets.Has(now, d.Cap, d.Amount) }) {
		return true
	}
	for _, d := range it.Draws {
		s.meter.Drawn(d.Cap, d.Amount, 0)
	}
	return false
}
