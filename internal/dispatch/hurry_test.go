package dispatch

import (
	"testing"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func (r *rig) hold(id uint64, wait time.Duration) {
	r.FromClient(r.time, r.client, &pb.FromClient{Id: id, HeldUntil: int64(r.time.Add(wait))})
	r.wait(0)
}

func TestAPlanThatCannotFinishWhileItsReplyIsHeldIsDroppedAtOnce(t *testing.T) {
	r, slow := newRig(t), on("store")
	slow.CostNs = int64(20 * ms)
	r.send(1, r.order(on("serving"), slow), through(0, 1))
	if r.hold(1, 5*ms); r.about(1).GetVerdict() != pb.Verdict_VERDICT_DROPPED {
		t.Errorf("the client was told %v", r.about(1))
	}
	r.expectEmpty()
}

func TestAPlanWhoseReplyIsHeldGoesFirst(t *testing.T) {
	r := newRig(t)
	var ranks []int64
	r.onJob = func(_ *Host, j *pb.Job) { ranks = append(ranks, j.Rank) }
	r.send(1, r.order(on("store")), through(0))
	r.wait(ms)
	r.send(2, r.order(on("store")), nil)
	r.hold(2, 20*ms)
	if r.send(2, nil, through(0)); len(ranks) != 2 || ranks[1] >= ranks[0] {
		t.Errorf("the shard got jobs of the ranks %v", ranks)
	}
}

func TestAHoldNeverLengthensAnOrder(t *testing.T) {
	r := newRig(t)
	r.send(1, r.order(on("store")), nil)
	r.hold(1, time.Hour)
	r.wait(100 * ms)
	r.expectEmpty()
}
