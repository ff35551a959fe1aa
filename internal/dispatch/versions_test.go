package dispatch

import (
	"math"
	"slices"
	"testing"

	"github.com/lanternfeed/ebb/internal/control/directory"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func newRollOut(t *testing.T) *rig {
	r := newRig(t)
	r.say(replica1, &pb.FromGate{Version: "v1"})
	r.say(replica2, &pb.FromGate{Version: "v2"})
	return r
}

func TestARefusalLeavesTheChoiceOfVersionOpen(t *testing.T) {
	r := newRollOut(t)
	r.send(1, r.order(on("model")), through(0))
	r.report(refusal(), replica1, replica2)
	if r.report(answer("a"), replica1, replica2); len(r.about(1).GetReplies()) != 1 {
		t.Errorf("the client was told %v", r.about(1))
	}
}

func TestASplitGoesToAVersionWithTheCoresToFinishIt(t *testing.T) {
	for _, large := range []uint64{replica1, replica2} {
		r := newRollOut(t)
		r.gates[large].Cores = 4
		stage := on("model")
		stage.CostNs = int64(240 * ms)
		for n := range uint32(4) {
			r.send(1, r.order(stage), &pb.Part{Number: n, Share: 0.25, Steps: through(0).Steps})
		}
		if r.expectNoJobs(replica1 + replica2 - large); len(r.gates[large].jobs) == 0 {
			t.Error("no part was sent")
		}
	}
}

func TestCellsAtDifferentPointsOfARollOutMostlyDrawTheSameVersion(t *testing.T) {
	const draws = 10_000
	var newer, agreed float64
	for seed := range uint64(draws) {
		behind, ahead := drawVersion(seed, map[string]float64{"v1": 7, "v2": 3}), drawVersion(seed, map[string]float64{"v1": 6, "v2": 4})
		if behind == "v2" {
			newer++
		}
		if behind == ahead {
			agreed++
		}
	}
	if math.Abs(newer/draws-0.3) > 0.02 || agreed/draws < 0.88 {
		t.Errorf("of %d draws, %v chose the version with 30%% of the cores, and %v agreed", draws, newer, agreed)
	}
}

func TestAFanOutGoesToAVersionThatEveryShardHas(t *testing.T) {
	const secondOfA = 7
	for _, upgraded := range []uint64{shardA, secondOfA} {
		r := newRig(t)
		r.SetGates(r.time, append(slices.Clone(fleet), directory.Member{ID: secondOfA, Pool: "store", Shard: "a", Cores: 1, Usable: true}))
		r.say(secondOfA, &pb.FromGate{Gate: secondOfA})
		r.say(upgraded, &pb.FromGate{Version: "v2"})
		o := r.order(&pb.OrderStage{Name: "store", Pool: "store", AllShards: true, CostNs: int64(ms)})
		o.Shards = []string{"a", "b"}
		for n := range uint32(2) {
			r.send(1, o, &pb.Part{Number: n, Shard: n, Share: 0.5, Steps: through(0).Steps})
		}
		r.expectNoJobs(upgraded)
		r.report(answer("a"), shardA, secondOfA)
		r.report(answer("b"), shardB)
	}
}
