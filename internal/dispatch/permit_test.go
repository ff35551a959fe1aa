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

var redis = &pb.OrderStage{Name: "redis", Pool: "redis", SlowReadNs: int64(5 * ms), CostNs: int64(ms)}

// fillStore asks until the store refuses, and returns the plans that it admitted.
func (r *rig) fillStore() (ids []uint64) {
	for {
		id := uint64(len(r.told)) + 1
		if m := r.ask(id, redis); m.GetVerdict() == pb.Verdict_VERDICT_STORE_BUSY {
			return ids
		} else if !m.GetStart() {
			r.t.Fatalf("got %v", m)
		}
		ids = append(ids, id)
	}
}

// openStore has quick plans read the store until it takes four at once, and returns those.
func (r *rig) openStore() []uint64 {
	for range 100 {
		ids := r.fillStore()
		if len(ids) == 4 {
			return ids
		}
		for _, id := range ids {
			r.returns(id, &pb.StoreReads{SlowestNs: int64(ms)})
		}
		r.wait(20 * ms)
	}
	r.t.Fatal("the window does not grow")
	return nil
}

func TestAStoresWindowFollowsItsReads(t *testing.T) {
	for name, c := range map[string]struct {
		reads *pb.StoreReads // nil for no word at all
		want  int
	}{
		"quick":        {&pb.StoreReads{SlowestNs: int64(4 * ms)}, 4},
		"none":         {&pb.StoreReads{}, 4},
		"slow":         {&pb.StoreReads{SlowestNs: int64(6 * ms)}, 2},
		"failed":       {&pb.StoreReads{SlowestNs: 1, Failed: true}, 2},
		"not reported": {nil, 2},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			for _, id := range r.openStore() {
				if c.reads != nil {
					r.returns(id, c.reads)
				}
			}
			r.wait(time.Second)
			if got := len(r.fillStore()); got != c.want {
				t.Errorf("the store then takes %d plans, want %d", got, c.want)
			}
		})
	}
}

func TestAPlanHoldsItsPlaceAtAStoreOnlyWhileItMayRead(t *testing.T) {
	r := newRig(t)
	ids := r.openStore()
	if r.FromClient(r.time, r.client, &pb.FromClient{Id: ids[0], Withdraw: true}); len(r.fillStore()) != 0 {
		t.Error("a plan that was given up lost its place, though its read may still be in the store")
	}
	if r.FromClient(r.time, r.client, &pb.FromClient{Id: ids[1], Reads: []*pb.StoreReads{{SlowestNs: 1, Done: true}}}); len(r.fillStore()) != 1 {
		t.Error("a plan that went on to its next stage kept its place")
	}
}

func TestAnUnusedWindowStartsAgainFromNothing(t *testing.T) {
	r := newRig(t)
	for _, id := range r.openStore() {
		r.returns(id)
	}
	if r.wait(storeMemory + time.Second); len(r.fillStore()) != 1 {
		t.Error("an old limit was trusted")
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
