package dispatch

import (
	"math"
	"testing"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

var redis = &pb.OrderStage{Name: "redis", Pool: "redis", SlowReadNs: int64(5 * ms), CostNs: int64(ms)}

func (r *rig) reads(id uint64, news *pb.StoreReads) {
	r.FromClient(r.time, r.client, &pb.FromClient{Id: id, Reads: []*pb.StoreReads{news}})
	r.wait(0)
}

// askTurn has a new plan ask for a turn at the store.
func (r *rig) askTurn() (id uint64, given bool) {
	id = uint64(len(r.told)) + 1
	r.ask(id, redis)
	r.reads(id, &pb.StoreReads{WantsTurn: true})
	return id, r.about(id).GetTurn() == 1
}

// fillStore asks until a plan has to wait, and returns the plans that got a turn.
func (r *rig) fillStore() (ids []uint64) {
	for {
		id, given := r.askTurn()
		if !given {
			r.returns(id)
			return ids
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

func TestPlansWaitForTurnsInTheOrderOfTheirAdmission(t *testing.T) {
	r := newRig(t)
	ids := r.openStore()
	later, _ := r.askTurn()
	last, _ := r.askTurn()
	if r.reads(ids[0], &pb.StoreReads{Done: true}); r.about(later).Turn != 1 || r.about(last).Turn != 0 {
		t.Fatalf("one turn ended, and those who waited heard %v and %v", r.about(later), r.about(last))
	}
	r.told = nil
	r.reads(ids[0], &pb.StoreReads{WantsTurn: true})
	if r.reads(ids[1], &pb.StoreReads{Done: true}); r.about(ids[0]).GetTurn() != 1 || r.about(last) != nil {
		t.Errorf("a plan that came back did not go first: %v", r.told)
	}
}

func TestAPlanIsRefusedIfItsTurnWouldComeLate(t *testing.T) {
	r := newRig(t)
	r.openStore()
	// Plans of 2 ms go just over three at a time, and each may wait a quarter of its 100 ms.
	for waiting := 0; ; waiting++ {
		id, _ := r.askTurn()
		if refused := r.about(id).Verdict == pb.Verdict_VERDICT_STORE_BUSY; refused || waiting > 40 {
			if !refused || waiting < 37 {
				t.Errorf("with %d waiting, the answer is %v", waiting, r.about(id))
			}
			break
		}
	}
	if r.wait(time.Second); r.stores[0].backlog != 0 || len(r.stores[0].waiting) > 0 {
		t.Errorf("plans that were never heard of again are still counted: %+v", r.stores[0])
	}
}

// finishUnread runs a plan for 20 ms that is served with no read, and reports whether it was admitted. If its first stage is the store's, it asks for a turn.
func (r *rig) finishUnread(asks bool) bool {
	id := uint64(len(r.told)) + 1
	if !r.ask(id, redis).GetStart() {
		return false
	}
	if asks {
		r.reads(id, &pb.StoreReads{WantsTurn: true})
	}
	r.wait(20 * ms)
	r.FromClient(r.time, r.client, &pb.FromClient{Id: id, Withdraw: true, Finished: true})
	r.returns(id)
	return true
}

func TestPlansThatAskForNoTurnLeaveAnIdleStoreOpen(t *testing.T) {
	for _, asks := range []bool{false, true} {
		r := newRig(t)
		for i := range 100 {
			if !r.finishUnread(asks) {
				t.Fatalf("asking for turns: %v; plan %d was refused, though none has read", asks, i)
			}
		}
		for id := range uint64(10) {
			if m := r.ask(1000+id, redis); !m.GetStart() {
				t.Fatalf("asking for turns: %v; with %d under way, got %v", asks, id, m)
			}
		}
	}
}

func TestAPlanThatBeginsToReadKeepsToTheStoresLimit(t *testing.T) {
	r := newRig(t)
	for range 100 {
		r.finishUnread(true)
	}
	ids := r.fillStore()
	if len(ids) != 1 {
		t.Fatalf("%d plans were given turns at a store that none has read", len(ids))
	}
	r.returns(ids[0], &pb.StoreReads{SlowestNs: int64(6 * ms)})
	if m := r.ask(1000, redis); m.GetVerdict() != pb.Verdict_VERDICT_STORE_BUSY {
		t.Errorf("after a slow read, got %v", m)
	}
}

func TestPlansThatDoNotReadLeaveTheirTurnsToThoseThatDo(t *testing.T) {
	r := newRig(t)
	for range 100 {
		r.finishUnread(true)
	}
	first, _ := r.askTurn()
	r.askTurn()
	const reader = 1000
	o := r.order(redis)
	o.Plan, o.Awaits = "reader", true
	r.send(reader, o, nil)
	r.reads(reader, &pb.StoreReads{WantsTurn: true})
	r.wait(ms)
	r.FromClient(r.time, r.client, &pb.FromClient{Id: first, Withdraw: true, Finished: true})
	r.returns(first)
	if r.wait(0); r.about(reader).GetTurn() != 1 {
		t.Errorf("the plan that reads heard %v", r.about(reader))
	}
}

func TestALowBidTakesAFreeTurnButLeavesTheQueueToHighOnes(t *testing.T) {
	const charge, low, high = 10, 11, 100
	r := newRig(t)
	admits := func(value, charge float64, askOnly bool) bool {
		id, o := uint64(len(r.told))+1, r.order(redis)
		o.Awaits, o.AskOnly, o.Value, o.Charge = !askOnly, askOnly, value, charge
		r.send(id, o, nil)
		return r.about(id).Verdict != pb.Verdict_VERDICT_STORE_BUSY
	}
	for _, id := range r.openStore() {
		r.returns(id)
	}
	if r.wait(20 * ms); !admits(high, charge, true) || !admits(low, charge, false) {
		t.Fatal("an idle store refused a plan")
	}
	for waiting := range 20 {
		if !admits(high, charge, false) {
			t.Fatalf("a high bid was refused with %d waiting", waiting)
		}
	}
	if admits(low, charge, false) || admits(low, charge, true) {
		t.Error("a low bid may join a long queue, in one arm of the experiment or both")
	}
	if !admits(1, 0, false) {
		t.Error("an order that explores was judged by its value")
	}
	admits(math.Inf(1), math.Inf(1), true)
	if admits(math.Inf(1), charge, true); !admits(high, charge, false) || admits(low, charge, false) {
		t.Error("absurd bids changed who is admitted")
	}
}

func TestAServicesBidsForAStoreAreComparedOnlyWithItsOwn(t *testing.T) {
	r := newRig(t)
	for _, id := range r.openStore() {
		r.returns(id)
	}
	r.wait(20 * ms)
	admits := func(client *Client, value float64) bool {
		id, o := uint64(len(r.told))+1, r.order(redis)
		o.Awaits, o.Value, o.Charge, r.client = true, value, 10, client
		r.send(id, o, nil)
		return r.about(id).Verdict != pb.Verdict_VERDICT_STORE_BUSY
	}
	rich, poor := r.client, r.Join(r.time, nil, "poor")
	for range 20 {
		admits(rich, 100)
	}
	if !admits(poor, 11) {
		t.Error("a service's usual bid was refused beside another's, which has other units")
	}
}
