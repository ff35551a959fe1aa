package sched

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Sight is what can be seen of a host whose baseline and extra work are processes of their own, among
// which the kernel shares out the cores. No baseline call is seen there, and a job that has begun may get no CPU.
type Sight struct {
	// Baseline and Extra are the core-time that each has ever used.
	Baseline, Extra time.Duration
	// Calls is how many calls baseline is reckoned to have served.
	Calls int64
	// Taken is how many cores extra work cannot have now. Over the host's number, baseline is queueing.
	Taken int
	// Usable is the most cores that extra work can use, however idle baseline is. Zero closes the host.
	Usable float64
	// Held is why it is closed, for operators, or "".
	Held string
}

// clockLag is how far behind the kernel's count of a running thread's time may be, and the sight of it.
const clockLag = cpuLag + 2*time.Millisecond

// look is usage.update for a host that has a Sight. It returns the core-time of extra work too.
func (s *Scheduler) look(now mono.Time) (busy, free, ran time.Duration) {
	was, dt := s.sight, now.Sub(s.usage.at)
	s.sight = s.cfg.Sight()
	for s.load.InFlight() < s.sight.Taken {
		s.load.Begin(now)
	}
	for s.load.InFlight() > s.sight.Taken {
		s.load.End(now)
	}
	busy, ran = s.sight.Baseline-was.Baseline, s.sight.Extra-was.Extra
	free = dt*time.Duration(s.cfg.Cores) - busy
	if spare := s.usage.idleShare(s.cfg.Cores) * float64(s.cfg.Cores); s.sight.Usable < spare {
		free = time.Duration(float64(dt) * s.sight.Usable)
	}
	s.usage.add(now, busy, free, s.sight.Calls)

	running := 0
	for _, j := range s.started() {
		if j.running {
			running++
		}
	}
	for _, j := range s.started() {
		if j.running && ran > 0 {
			j.ran, j.movedAt = j.ran+ran/time.Duration(running), now
		}
	}
	return busy, free, ran
}

// reportStarved has a job that has begun copied to another host, if it gets no CPU or baseline is likely to keep all of that.
func (s *Scheduler) reportStarved(now mono.Time) {
	for _, j := range s.started() {
		patience := window(j.PatienceNs)
		if !j.running || j.stuck || j.aborted || patience == 0 {
			continue
		}
		if j.movedAt == 0 {
			j.movedAt = now
		}
		if starvedAt := j.movedAt.Add(patience + clockLag); now < starvedAt && s.blockedFor(1-s.free()) <= patience {
			s.due(starvedAt)
			continue
		}
		j.stuck = true
		s.mention(j, &pb.FromGate{News: pb.JobNews_JOB_NEWS_STUCK})
	}
}
