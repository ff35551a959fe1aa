package policy

import (
	"time"

	"github.com/lanternfeed/ebb/internal/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// stolen limits all extra work while hypervisors take more than usual from reserved
// hosts. On a host that is short of CPU, a guest's idle time is not spare: using it
// gets baseline paused too, whichever of the host's guests does the extra work.
type stolen struct {
	// limit is a share of every resource's spare capacity, like the operator's.
	limit float64

	recent []float64 // each step's share since the last cut, oldest first
	level  float64   // their median
	// usual is the loss that extra work is not to blame for. It rises only under a cut.
	usual float64
}

// watchStolen takes a step's reports. A step with none from a reserved gate shows nothing.
func (b *Brain) watchStolen(now mono.Time, elapsed time.Duration, r *pb.Report) {
	var lost, total, cores float64
	for _, p := range b.pools {
		if use := named(r.GetPools(), p.Name).GetGates().GetUse(); !p.Opportunistic {
			lost, total, cores = lost+use.GetStolen(), total+use.GetTotal(), cores+p.cores
		}
	}
	switch {
	case total > 0:
		if cut := b.stolen.learn(elapsed, lost/total); cut {
			b.urgent, b.savedAt = true, now.Add(-saveEvery)
		}
	case cores == 0 && len(r.GetPools()) > 0: // Only replicas are left, so nothing else could end a cut.
		b.stolen.raise(elapsed)
	}
}

// learn takes a step's share, and says whether it made a cut.
func (s *stolen) learn(elapsed time.Duration, share float64) (cut bool) {
	s.recent = keepLast(append(s.recent, share), stolenSteps)
	s.level = median(s.recent)
	if len(s.recent) < stolenSteps {
		return false
	}
	if s.limit == stolenCut || s.level < s.usual {
		s.usual = s.level + (s.usual-s.level)*fade(elapsed, usualStolenMemory)
	}
	switch {
	case s.limit > stolenCut && s.level > stolenRatio*s.usual+stolenSlack:
		s.limit, s.recent = stolenCut, nil
		return true
	case s.limit > stolenCut || s.level <= s.usual+stolenSlack:
		s.raise(elapsed)
	}
	return false
}

func (s *stolen) raise(elapsed time.Duration) {
	s.limit = min(s.limit+elapsed.Seconds()/stolenRamp.Seconds(), 1)
}
