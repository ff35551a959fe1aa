package sched

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// news bounds the frames that only say how the host is. They are written at baseline's
// priority, and baseline's queue grows with the inverse of the idle share. So what is
// harmless on a host half idle would lengthen the tail of one nearly full.
type news struct {
	credit, rate float64 // in frames, and a second
	// Until interest, dispatchers hear of baseline's comings and goings.
	interest mono.Time
	// sole is as in the last job.
	sole bool
	// watching is set while the next of those would be told at once.
	watching bool
	// pending holds news of jobs, which goes out with the state that results from it.
	pending []jobNews
}

type jobNews struct {
	lane *lane
	*pb.FromGate
}

func (n *news) settle(dt time.Duration, idleCores float64) {
	n.rate = min(max(idleCores, 0.01), 1) * newsShare / newsCost.Seconds()
	n.credit = min(n.credit+n.rate*dt.Seconds(), newsBurst)
}

// stance is the host's state, as coarsely as is worth a frame.
type stance struct {
	intake pb.Intake
	// level is the cores that baseline leaves, or for a sole host the order of magnitude of its queue.
	level int
}

// untold is no host's stance, so a dispatcher that has it is told the true one.
var untold = stance{intake: -1}

// plenty is the level of a host with mostOpen idle cores or more, which a job's coming or going does not change.
const plenty = math.MaxInt

func (s *Scheduler) stance(now mono.Time) stance {
	intake, free := s.intake(now), s.freeToTell(now)
	switch {
	case intake == pb.Intake_INTAKE_NONE:
		return stance{}
	case s.news.sole:
		return stance{intake, bits.Len(uint(max(-free, 0) / 2))}
	case free-len(s.jobs) >= mostOpen:
		return stance{intake, plenty}
	}
	return stance{intake, max(free, 0)}
}

// freeToTell is the cores that baseline leaves. Once nobody will be told of a change, it is never none.
func (s *Scheduler) freeToTell(now mono.Time) int {
	if now >= s.news.interest {
		return max(1, int(s.usage.spareCores()+0.5))
	}
	return s.free()
}

func (s *Scheduler) mention(j *item, m *pb.FromGate) {
	m.Job = j.key.Job
	s.news.pending = append(s.news.pending, jobNews{j.lane, m})
}

// spread tells dispatchers what they have yet to hear.
func (s *Scheduler) spread(now mono.Time) {
	n := &s.news
	for _, p := range n.pending {
		s.tell(now, p.lane, p.FromGate)
	}
	clear(n.pending)
	n.pending, n.watching = n.pending[:0], false
	if len(s.lanes) == 0 {
		return
	}
	stance := s.stance(now)
	for _, l := range s.lanes {
		closes := stance.intake == pb.Intake_INTAKE_NONE
		if l.told != stance && (n.credit >= 1 || closes) {
			n.credit--
			s.tell(now, l, &pb.FromGate{})
		}
	}
	if n.credit < 1 {
		s.due(now.Add(time.Duration((1.5 - n.credit) / max(n.rate, 1) * 1e9)))
	}
	if now < n.interest {
		n.watching = n.credit >= 1 && stance.intake != pb.Intake_INTAKE_NONE
		s.due(n.interest)
	}
	if stance.intake != pb.Intake_INTAKE_ALL && s.Share(now) > 0 && s.leaveAt == 0 {
		s.due(now.Add(closedPoll))
	}
}

// tell fills in the host's state, and sends it.
func (s *Scheduler) tell(now mono.Time, l *lane, m *pb.FromGate) {
	l.told = s.stance(now)
	free, busy := s.freeToTell(now), 1-s.usage.idleShare(s.cfg.Cores)
	m.Clock, m.Intake, m.Seen, m.TripNs = int64(now), l.told.intake, l.seen, int64(l.trip)
	m.Crowded, m.Awaited = s.crowded && s.leaveAt == 0, slices.Clone(l.awaited)
	m.Stolen, m.Squeezed = float32(s.starved.stolen), s.starved.squeezed
	m.Unfinished, l.unfinished = l.unfinished, nil
	m.Spare = float32(s.usage.spareCores())
	m.Variance = float32(spread * busy * float64(s.cfg.Cores) * s.usage.callTime().Seconds())
	if m.Open = uint32(max(0, free-len(s.jobs))); m.Open == 0 {
		m.BlockedNs, m.OwedNs = int64(s.blockedFor(1-free)), int64(s.owed(max(free, 1)))
	}
	if s.server.Known() {
		s.describeServer(now, m)
	}
	for name, rate := range s.grant.Slices {
		m.Slices = append(m.Slices, &pb.Slice{Cap: name, Rate: rate, Left: s.buckets.Left(now, name)})
	}
	s.fx.Tell(l.id, m)
}

// blockedFor is how long baseline should take to have so many calls fewer in flight.
func (s *Scheduler) blockedFor(calls int) time.Duration {
	const leastIdle = 0.05
	idleCores := max(s.usage.idleShare(s.cfg.Cores), leastIdle) * float64(s.cfg.Cores)
	return time.Duration(float64(max(calls, 0)) * float64(s.usage.callTime()) / idleCores)
}

// owed is how long the jobs here will keep all of so many cores.
func (s *Scheduler) owed(cores int) time.Duration {
	var few [8]time.Duration
	ends := few[:0]
	first := func() (at int) {
		for i, end := range ends {
			if end < ends[at] {
				at = i
			}
		}
		return at
	}
	if behind := len(s.jobs) - len(s.started()); behind > shortQueue && len(s.jobs) > cores+shortQueue {
		// The first core is free about half a job before the mean one.
		usual := s.waiting.usualCost()
		all := usual * time.Duration(behind)
		for _, j := range s.started() {
			all += j.owes()
		}
		return max(all-usual*time.Duration(cores-1)/2, 0) / time.Duration(cores)
	}
	for _, j := range s.jobs {
		if left := j.owes(); len(ends) < cores {
			ends = append(ends, left)
		} else {
			ends[first()] += left
		}
	}
	if len(ends) < cores {
		return 0
	}
	return ends[first()]
}
