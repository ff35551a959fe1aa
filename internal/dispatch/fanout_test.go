package dispatch

import (
	"slices"
	"strings"
	"testing"

	"github.com/lanternfeed/ebb/internal/control/directory"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func (r *rig) fanOut(shards ...string) *pb.Order {
	o := r.order(&pb.OrderStage{Name: "store", Pool: "store", AllShards: true, CostNs: int64(2 * ms)})
	o.Shards = shards
	return o
}

func toShard(shard uint32) *pb.Part {
	p := through(0)
	p.Number, p.Shard, p.Share = shard, shard, 0.5
	return p
}

func TestAFanOutSendsEachShardItsShare(t *testing.T) {
	r := newRig(t)
	r.send(1, r.fanOut("b", "a"), toShard(0))
	r.expectNoJobs(shardA)
	if j := r.report(answer("b"), shardB); j.CostNs != int64(ms) {
		t.Errorf("got %v", j)
	}
	if a, b := r.gates[shardA].site.booked, r.gates[shardB].site.booked; len(a) != 1 || a[0].left != ms || len(b) != 0 {
		t.Errorf("with one shard answered, the bookings are %v and %v", a, b)
	}
	r.send(1, nil, toShard(1))
	if r.report(answer("a"), shardA); string(r.about(1).Replies[0]) != "a" {
		t.Errorf("got %v", r.told)
	}
	r.wait(100 * ms)
	r.expectEmpty()
}

func TestAFanOutIsAdmittedOnAllShardsOrNone(t *testing.T) {
	for want, trouble := range map[pb.Verdict]func(*rig){
		pb.Verdict_VERDICT_NO_HOST: func(r *rig) { r.Lost(r.time, r.gates[shardB].Host) },
		pb.Verdict_VERDICT_BUSY:    func(r *rig) { r.say(shardB, &pb.FromGate{BlockedNs: int64(200 * ms)}) },
	} {
		r := newRig(t)
		trouble(r)
		if r.send(1, r.fanOut("a", "b"), toShard(0)); r.about(1).GetVerdict() != want {
			t.Errorf("got %v, want %v", r.about(1), want)
		}
		r.expectNoJobs(shardA, shardB)
		r.expectEmpty()
	}
}

func TestAnOrderHasRoomForTheMostShardsWithTheLongestNames(t *testing.T) {
	for length, want := range map[int]bool{directory.MaxName: true, directory.MaxName + 1: false} {
		if _, fits := weigh(newRig(t).fanOut(slices.Repeat([]string{strings.Repeat("s", length)}, MaxShards)...)); fits != want {
			t.Errorf("with names of %d bytes, the order fits: %v", length, fits)
		}
	}
}
