package dispatch

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// purse is a Quota that never refills.
type purse struct {
	unlimited
	left    float64
	running int
}

func (q *purse) Begin(_ mono.Time, o *pb.Order) pb.Verdict {
	var sum float64
	for _, st := range o.Stages {
		sum += st.Draws[0].Amount * o.Size
	}
	if sum > q.left {
		return pb.Verdict_VERDICT_CAPPED
	}
	q.left, q.running = q.left-sum, q.running+1
	return pb.Verdict_VERDICT_ADMITTED
}

func (q *purse) End(mono.Time, *pb.Order) { q.running-- }

// ask sends an order that awaits, and returns the answer.
func (r *rig) ask(id uint64, stages ...*pb.OrderStage) *pb.ToClient {
	o := r.order(stages...)
	o.Awaits, o.Size = true, 2
	r.send(id, o, nil)
	return r.about(id)
}

func (r *rig) returns(id uint64, reads ...*pb.StoreReads) {
	r.FromClient(r.time, r.client, &pb.FromClient{Id: id, Reads: reads, Returned: true, Withdraw: true})
}

func TestAllOfAPlansDrawsAreTakenBeforeItStarts(t *testing.T) {
	r, quota := newRig(t), &purse{left: 50}
	r.cfg.Quota = quota
	first, second := on("serving"), on("model")
	first.Draws, second.Draws = []*pb.Draw{{Cap: "rows", Amount: 10}}, []*pb.Draw{{Cap: "rows", Amount: 5}}
	if m := r.ask(1, first, second); !m.GetStart() || quota.left != 20 {
		t.Fatalf("got %v, and %v is left", m, quota.left)
	}
	if m := r.ask(2, first, second); m.GetVerdict() != pb.Verdict_VERDICT_CAPPED {
		t.Fatalf("got %v", m)
	}
	if r.FromClient(r.time, r.client, &pb.FromClient{Id: 1, Withdraw: true}); quota.running != 1 {
		t.Error("a plan that was given up, and still runs, is not counted")
	}
	if r.returns(1); quota.running != 0 {
		t.Error("a plan that has returned is still counted")
	}
	r.expectEmpty()
}

func TestARefusalIsCappedOnlyIfTheGatesSliceWasShort(t *testing.T) {
	for left, want := range map[float64]pb.Verdict{9: pb.Verdict_VERDICT_CAPPED, 20: pb.Verdict_VERDICT_DROPPED} {
		r := newRig(t)
		r.sendDrawing(1, 10)
		for range 2 {
			m := holding(20, left)
			m.News = pb.JobNews_JOB_NEWS_REFUSED
			r.report(m, reserved1, reserved2)
		}
		if got := r.about(1).GetVerdict(); got != want {
			t.Errorf("with %v left: got %v, want %v", left, got, want)
		}
	}
}

func TestMalformedPartsOfNewKindsOfStageAreDropped(t *testing.T) {
	r := newRig(t)
	r.ask(1, redis)
	r.send(1, nil, through(0))
	r.send(2, r.fanOut("a", "b"), toShard(2))
	r.send(3, r.fanOut(), toShard(0))
	r.send(4, r.order(redis), nil) // It does not await.
	for id := range uint64(4) {
		if m := r.about(id + 1); m.GetVerdict() != pb.Verdict_VERDICT_DROPPED {
			t.Errorf("order %d: got %v", id+1, m)
		}
	}
	r.expectEmpty()
}

func TestAPlanWithNoGateIsToldToEndWithItsDispatchersLease(t *testing.T) {
	r := newRig(t)
	r.Renew(r.time, r.time.Add(time.Second))
	o := r.order(&pb.OrderStage{Name: "here", Pool: "here", Local: true})
	o.Awaits, o.Cutoff = true, int64(r.time.Add(3*time.Second))
	if r.send(1, o, nil); !r.about(1).GetStart() || r.about(1).CutShortNs != int64(2*time.Second) {
		t.Errorf("at its start, the client heard %v", r.about(1))
	}
	if r.wait(time.Second); r.about(1).GetVerdict() != pb.Verdict_VERDICT_DROPPED {
		t.Errorf("at the lease's end, a client of 0.4 heard %v", r.about(1))
	}
}
