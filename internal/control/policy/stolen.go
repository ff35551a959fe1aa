package policy

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// stolenTest watches the share of reserved cores' time that hypervisors take. On a host
// that is short of CPU, a guest's idle time is not spare: using it gets baseline paused too.
//
// Most stolen time is a neighbor's doing, and no cut would help. So a loss is blamed on
// extra work only while it follows the limiter: it must ease under a cut, and come back
// with the raises. One that does not becomes the usual loss. A heavy loss is excused only while it is brief.
type stolenTest struct {
	recent []float64 // each step's share since the last cut, oldest first
	level  float64   // their median
	// usual is the loss that extra work is not to blame for, if known.
	usual float64
	known bool
	// blamed is the loss that brought a cut at blamedAt, or 0. eased says that it has since gone.
	blamed   float64
	blamedAt mono.Time
	eased    bool
	// patient says that the latest cut was for a heavy loss that went, and did not come back with the raises.
	patient bool
}

// testStolen takes a step's reports.
func (b *Brain) testStolen(now mono.Time, elapsed time.Duration, r *pb.Report) verdict {
	var lost, total, cores, squeezed float64
	for _, p := range b.pools {
		if use := named(r.GetPools(), p.Name).GetGates().GetUse(); !p.Opportunistic {
			lost, total, cores = lost+use.GetStolen(), total+use.GetTotal(), cores+p.cores
			squeezed += use.GetSqueezed()
		}
	}
	switch {
	case squeezed > 0: // One such host is lost in the mean, and a few percent decide whether its queue has an end.
		b.stolen.judge(now, elapsed, lost/total)
		return gross
	case total > 0:
		return b.stolen.judge(now, elapsed, lost/total)
	case cores == 0 && len(r.GetPools()) > 0: // Only replicas are left, so nothing else could end a cut.
		b.stolen.recent = nil
		return harmless
	}
	return doubtful
}

func (s *stolenTest) judge(now mono.Time, elapsed time.Duration, share float64) verdict {
	steps := stolenSteps
	if s.patient {
		steps = patientStolenSteps
	}
	s.recent = keepLast(append(s.recent, share), steps)
	if s.level = median(s.recent); len(s.recent) < stolenSteps {
		return doubtful
	}
	if !s.known {
		s.usual, s.known = s.level, true
	}
	high := s.level > min(stolenRatio*s.usual+stolenSlack, stolenMost)
	stayed := high && !s.eased && s.level > stolenEased*s.blamed
	switch {
	case s.level <= stolenMost && s.blamed > 0 && (stayed || now.Sub(s.blamedAt) > stolenTrial):
		s.patient = s.eased && s.blamed > stolenMost
		s.usual, s.blamed = max(s.usual, s.blamed), 0
	case high:
		s.blamed, s.blamedAt, s.eased, s.patient, s.recent = s.level, now, false, false, nil
		return harmful
	default:
		s.usual, s.eased = s.level+(s.usual-s.level)*fade(elapsed, usualStolenMemory), true
	}
	return harmless
}
