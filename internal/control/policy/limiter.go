package policy

import (
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/oldguards"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A verdict is what one test makes of the latest reports. The worst of them counts.
type verdict uint8

const (
	harmless verdict = iota
	// doubtful holds a share where it is.
	doubtful
	harmful
	// gross counts as harm twice over, which saves a round of testing.
	gross
)

// limiter holds a pool's share of its spare capacity. There is one way down and one way
// up, whichever test tells of harm: the pool's gates or the front ends.
type limiter struct {
	share float64
	// cutBy made the latest cut, until the share is whole again.
	cutBy pb.HarmTest
	moved mono.Time
}

// cut halves what is used, which can be far less than the share.
func (l *limiter) cut(now mono.Time, by pb.HarmTest, v verdict, used float64) {
	least := min(l.share, minShare)
	if by == pb.HarmTest_HARM_TEST_FRONT_ENDS {
		least = min(l.share, frontEndsLeastShare)
	}
	*l = limiter{max(min(l.share, used)*math.Pow(shareCut, float64(v-doubtful)), least), by, now}
}

// raise takes one step up, unless the last move's effect cannot have been seen yet.
func (l *limiter) raise(now mono.Time) {
	if l.share == 1 || now.Sub(l.moved) < raiseEvery {
		return
	}
	if l.share, l.moved = min(l.share*shareRaise, 1), now; l.share == 1 {
		l.cutBy = pb.HarmTest_HARM_TEST_NONE
	}
}

// limitHarm puts a step's reports to every test, and moves each pool's share.
func (b *Brain) limitHarm(now mono.Time, elapsed time.Duration, r *pb.Report) {
	verdicts := [...]verdict{pb.HarmTest_HARM_TEST_FRONT_ENDS: b.testFrontEnds(now, r.GetClients())}
	mostUsed := b.mostUsed()
	for _, p := range b.pools {
		verdicts[pb.HarmTest_HARM_TEST_GATES] = p.gateTest.judge(now, elapsed, named(r.GetPools(), p.Name).GetGates())
		worst, before := slices.Max(verdicts[:]), p.limiter
		if worst >= harmful {
			by, used := pb.HarmTest(slices.Index(verdicts[:], worst)), mostUsed
			if by == pb.HarmTest_HARM_TEST_GATES {
				used = p.share // An idle pool would be left with nothing by one false alarm.
			}
			p.cut(now, by, worst, used)
			b.urgent, b.savedAt = true, now.Add(-saveEvery)
		} else if worst == harmless {
			p.raise(now)
		}
		if p.limiter != before && (before.cutBy == pb.HarmTest_HARM_TEST_FRONT_ENDS || p.cutBy == pb.HarmTest_HARM_TEST_FRONT_ENDS) {
			b.frontEnds.startOver()
		}
	}
	if oldguards.On("quiet") {
		b.planQuietPeriods(now, elapsed)
	}
}

// mostUsed is the largest share of any pool that extra work is asking for. A cut of all pools
// starts from there, since halving shares that do not bind would do nothing.
func (b *Brain) mostUsed() (most float64) {
	for _, p := range b.pools {
		used := ratio(p.extra, p.usable)
		if named(b.out.Terms.GetPools(), p.Name).GetPrice() > 0 { // It is asked for all that is allowed.
			used = min(p.share, b.allowed())
		}
		most = max(most, used)
	}
	return most
}

// leastShareCutBy is 1 if that test has no pool under a cut.
func (b *Brain) leastShareCutBy(test pb.HarmTest) float64 {
	least := 1.0
	for _, p := range b.pools {
		if p.cutBy == test {
			least = min(least, p.share)
		}
	}
	return least
}
