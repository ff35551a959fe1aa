package quorum

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
)

var rejoinSeeds = flag.Int("rejoin-seeds", 2, "schedules to run in which a second node dies while one rejoins")

func TestASecondNodeDiesWhileOneRejoins(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*rejoinSeeds; seed++ {
		bubble.Run(t, fmt.Sprint("seed ", seed), func(t *testing.T) {
			c, rng := startCluster(t, 3+seed%2*2, smallLog), rand.New(rand.NewPCG(uint64(seed), 1))
			stop := c.load()
			defer stop()
			for _, leaderDies := range []bool{true, false} {
				c.eventually("the group is shown as whole", c.reportedWhole)
				lost := c.except(c.leader())[rng.IntN(len(c.hosts)-1)]
				old := lost.image()
				c.write(60)
				kill(lost)
				if lost.disk = old; rng.IntN(2) == 0 {
					lost.wipe()
				}
				start(lost)
				lost.syncDelay.Store(int64(testTick))
				c.eventually("it has a seat", func() bool { _, _, err := lost.node().running(); return err == nil })
				time.Sleep(time.Duration(rng.IntN(electionTicks)) * testTick)

				second := c.leader()
				if !leaderDies || second == lost {
					second = c.except(second, lost)[0]
				}
				powerOff(rng, 50, second)
				if len(c.hosts) == 5 {
					c.write(5) // Three sound voters are left.
				}
				lost.syncDelay.Store(0)
				start(second)
				c.write(5)
			}
			stop()
			c.verify()
		})
	}
}
