package sched

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// lane is one dispatcher's connection.
type lane struct {
	id   uint64
	seen uint64 // its last job
	// awaited has the earlier jobs that later ones have overtaken.
	awaited []uint64
	trip    mono.Trip
	told    stance
	// unfinished goes with the next frame.
	unfinished []*pb.Unfinished

	seenAtPing uint64
}

// see notes a job's arrival, and reports whether it is new.
func (l *lane) see(id uint64) bool {
	if i := slices.Index(l.awaited, id); i >= 0 {
		l.awaited = slices.Delete(l.awaited, i, i+1)
		return true
	}
	if id <= l.seen {
		return false
	}
	for skipped := id - min(id-l.seen-1, mostAwaited); skipped < id; skipped++ {
		l.awaited = append(l.awaited, skipped)
	}
	l.seen, l.awaited = id, slices.Delete(l.awaited, 0, max(len(l.awaited)-mostAwaited, 0))
	return true
}

// Connect greets a dispatcher. Its lane is a number that has not been used before.
func (s *Scheduler) Connect(now mono.Time, id uint64) {
	s.Advance(now)
	l := &lane{id: id}
	s.lanes = append(s.lanes, l)
	s.tell(now, l, &pb.FromGate{Gate: s.cfg.ID, Version: s.cfg.Version, Shy: s.cfg.Sight != nil})
}

// Hangup drops everything that came over one connection.
func (s *Scheduler) Hangup(now mono.Time, id uint64) {
	s.account(now)
	s.lanes = slices.DeleteFunc(s.lanes, func(l *lane) bool { return l.id == id })
	s.jobs = slices.DeleteFunc(s.jobs, func(j *item) bool { return j.key.Lane == id && s.abort(j) })
	s.Advance(now)
}

// Hear takes a dispatcher's frame, which must not be changed afterwards.
func (s *Scheduler) Hear(now mono.Time, id uint64, m *pb.ToGate) {
	s.account(now)
	l := s.lanes[slices.IndexFunc(s.lanes, func(l *lane) bool { return l.id == id })]
	if m.Blame {
		s.health.blame(now, m.BlamePlan)
	}
	if m.Cancel != 0 {
		s.cancel(Key{id, m.Cancel})
	}
	s.starved.hear(now, m.UsualStolen)
	l.see(m.Cancel) // A job that comes by way of its client may be later than its cancellation.
	if m.Job != nil && l.see(m.Job.Id) {
		l.trip.Hear(now, mono.Time(m.Job.Sent))
		s.meter.Received(len(m.Job.Call)+lanewire.Size(m.Job.Replies), time.Duration(l.trip))
		s.take(now, l, m.Job)
	}
	if s.Advance(now); m.Ping {
		// A trip that is too long for any job would otherwise never be measured again.
		if l.seen == l.seenAtPing {
			l.trip /= 2
		}
		l.seenAtPing = l.seen
		s.tell(now, l, &pb.FromGate{Pong: true})
	}
}
