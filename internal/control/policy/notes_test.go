package policy

import (
	"testing"
	"time"
)

func TestAGateWithNoShardIsNotTakenForItsWholePool(t *testing.T) {
	t.Parallel()
	w := newWorld(t, noLevers)
	w.setGates(Gate{"store", "0", 1, 0}, Gate{"store", "", 1, 0})
	rows := map[[2]string]bool{}
	for _, r := range w.brain.Status(w.now).Resources {
		labels := [2]string{r.Pool, r.Shard}
		if rows[labels] {
			t.Errorf("two rows have the labels %q", labels)
		}
		rows[labels] = true
	}
	w.notes("sharded pool store gives no shard")
}

func TestAGateWithAShardIsNoCapacityInAnUnshardedPool(t *testing.T) {
	t.Parallel()
	w := withModels(t, twoModels)
	w.rate = 200
	w.setGates(Gate{"spot", "a", 8, 0})
	w.run(4 * time.Second)
	w.within("the cores that are priced", named(w.out.Terms.Pools, "spot").Cores, 0, 0)
	w.blames("big", "pool", "spot", 0.9)
	w.notes("that pool is not sharded")
}
