package policy

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const onAStore = "pools: {redis: {kind: store}}\nplans: {wide: {uses: {redis: 10ms}, mode: live}}"

// runStore lets time pass, while one cell reports a limit and a time for its reads. It returns the store's status.
func (w *world) runStore(d time.Duration, limit float64, read time.Duration, readers ...string) *pb.StoreStatus {
	var reads meter.Sketch
	reads.Add(read)
	for range d / step {
		w.brain.Report(w.now, &pb.Report{Stores: []*pb.StoreReport{{
			Name: "redis", WindowSeconds: step.Seconds(), LimitSeconds: limit * step.Seconds(), Reads: reads.Proto(), Endpoints: readers,
		}}})
		w.run(step)
	}
	return w.brain.Status(w.now).Stores[0]
}

func TestAStoresRoomGoesToTheMostValuableRequests(t *testing.T) {
	w := newWorld(t, onAStore)
	w.within("the limit", w.runStore(20*time.Second, 1, time.Millisecond).Limit, 0.95, 1.05)
	got := w.run(time.Second)
	w.within("plans offered, for each that fits", got["redis"]/1e3/(1+growingRoom), 0.75*overbookStore, 1.25*overbookStore)
	w.within("the poor segment's share of them", got["poor"]/got["attempts"], 0, 0.15)
	w.blames("wide", "store", "redis", 0.6)
}

func TestAStoreIsHeldToTheQuickestEndpointThatReadsIt(t *testing.T) {
	w := newWorld(t, onAStore)
	p99 := 60 * time.Millisecond
	w.route = func(in *choose.Input) {
		if p99 = 60 * time.Millisecond; w.random.IntN(2) == 0 {
			in.Endpoint, in.Has, p99 = "suggest", func(string) bool { return false }, 15*time.Millisecond
		}
	}
	w.usual = func() time.Duration { return w.lognormal(p99) }
	w.within("a slow read, beside a quick endpoint that reads nothing", w.runStore(6*time.Second, 1, 100*time.Microsecond).SlowReadMs, 4.1, 6)
	w.within("a slow read, once that reads the store", w.runStore(time.Second, 1, 100*time.Microsecond, "Suggest").SlowReadMs, 1.05, 1.5)

	w.brain.SetConfig(w.now, w.parse("pools: {redis: {kind: store, max_delay: 1ms}}\nplans: {wide: {uses: {redis: 10ms}, mode: live}}"))
	w.within("a slow read under max_delay", w.runStore(step, 1, 100*time.Microsecond).SlowReadMs, 1, 1)
}

func TestOnlyADelayThatOutlastsExtraWorkIsTakenForDistance(t *testing.T) {
	slowtest.Sweep(t)
	w := newWorld(t, onAStore)
	w.rate = 600
	w.runStore(5*time.Second, 1, time.Millisecond)
	w.within("a slow read, after a standing queue of 7 ms", w.runStore(15*time.Second, 1, 7*time.Millisecond).SlowReadMs, 5, 8)
	w.within("a slow read, after 12 ms with extra work at rest", w.runStore(6*time.Second, 0.01, 12*time.Millisecond).SlowReadMs, 15, 18)
}

func TestAFanOutIsPricedForTheShardWithTheLeastRoom(t *testing.T) {
	w := newWorld(t, noLevers+"plans: {wide: {stages: [{pool: store, cost: 16ms, fan_out: all}], mode: live}}")
	w.shard = func() string { return "" }
	w.route = func(in *choose.Input) { in.Shards = []string{"0", "1", "2", "3"} }
	w.setGates(Gate{Pool: "store", Shard: "0", Cores: 2}, Gate{Pool: "store", Shard: "1", Cores: 8}, Gate{Pool: "store", Shard: "2", Cores: 8}, Gate{Pool: "store", Shard: "3", Cores: 8})
	w.run(15 * time.Second)
	w.within("the smallest shard's load, over its room", w.run(3 * time.Second)["store"]/4/w.booked("store", 2), 0.8, 1.15)

	w.setGates(w.gates[1:]...)
	w.run(2 * time.Second)
	w.within("attempts with a shard gone", w.run(time.Second)["attempts"], 0, 0)
}

// An SDK of 0.3 leaves a plan unused if one of its stages names no pool that the terms have.
func TestOlderSDKsAreGivenNoPoolForNewKindsOfStage(t *testing.T) {
	w := newWorld(t, noLevers+`  redis: {kind: store}
  front: {kind: local}
plans: {wide: {mode: live, stages: [{pool: redis, cost: 1ms}, {pool: front, cost: 1ms}, {pool: store, cost: 1ms, fan_out: all}]}}`)
	w.run(step)
	for _, st := range w.out.Terms.Plans[0].Stages {
		if st.Pool != "" || st.KindPool != st.Name {
			t.Errorf("got %v", st)
		}
	}
}
