package policy

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A verdict is what a pool's gateTest makes of the latest reports.
type verdict uint8

const (
	harmless verdict = iota
	// doubtful holds a share where it is.
	doubtful
	harmful
)

// limiter holds a pool's share of its spare capacity. It guards the pool's callers that have no client of Ebb, whom no trial sees.
type limiter struct {
	share float64
	// cut is set from a cut until the share is whole again.
	cut   bool
	moved mono.Time
}

// raise takes one step up, unless the last move's effect cannot have been seen yet.
func (l *limiter) raise(now mono.Time) {
	if l.share < 1 && now.Sub(l.moved) >= raiseEvery {
		l.share, l.moved = min(l.share*shareRaise, 1), now
		l.cut = l.cut && l.share < 1
	}
}

// limitHarm puts a step's reports to each pool's test, and moves its share.
func (b *Brain) limitHarm(now mono.Time, elapsed time.Duration, r *pb.Report) {
	for _, p := range b.pools {
		if v := p.gateTest.judge(now, elapsed, named(r.GetPools(), p.Name).GetGates()); v == harmful {
			p.limiter = limiter{max(p.share*shareCut, minShare), true, now}
			b.urgent, b.savedAt = true, now.Add(-saveEvery)
		} else if v == harmless {
			p.raise(now)
		}
	}
}
