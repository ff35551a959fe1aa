package sched

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// The shards have jobs except while one of them is quiet, which stops the plan.
func TestTheShardsOfAFanOutAreQuietTogether(t *testing.T) {
	const step, steps = 10 * ms, 100_000
	random, shards := rand.New(rand.NewPCG(1, 2)), make([]quiet, 8)
	now, stopped, stops := mono.Time(time.Hour), false, 0.0
	for i := range shards {
		shards[i].plan(now, random)
	}
	for range steps {
		empty := stopped
		now, stopped = now.Add(step), false
		for i := range shards {
			shards[i].note(now, empty, random)
			shards[i].advance(now, true, random)
			stopped = stopped || shards[i].on
		}
		if stopped {
			stops++
		}
	}
	if share := stops / steps; share < quietShare || share > 2*quietShare {
		t.Errorf("the plan was stopped for %.3f of the time", share)
	}
}
