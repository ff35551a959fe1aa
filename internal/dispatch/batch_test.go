package dispatch

import (
	"testing"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// batchingRig has one replica, which is idle. It runs up to four calls together, for 10 ms and their own time.
func batchingRig(t *testing.T) (*rig, *peer) {
	r := newRig(t)
	r.Lost(r.time, r.gates[replica2].Host)
	r.say(replica1, &pb.FromGate{Batching: &pb.Batching{Size: 4, FixedNs: int64(10 * ms), DelayNs: int64(ms)}})
	return r, r.gates[replica1]
}

func (r *rig) sendBegun(id uint64, within time.Duration) {
	o := r.order(on("model"))
	o.Begun, o.Cutoff = true, int64(r.time.Add(within))
	r.send(id, o, through(0))
}

func TestABatchIsFilledAndTheNextIsSentAsItEnds(t *testing.T) {
	r, g := batchingRig(t)
	for id := range uint64(10) {
		r.sendBegun(id+1, 100*ms)
	}
	if r.wait(8 * ms); len(g.jobs) != 4 {
		t.Fatalf("the replica has %d jobs during its first batch", len(g.jobs))
	}
	if r.wait(4 * ms); len(g.jobs) != 8 {
		t.Errorf("it has had %d jobs just before that ends", len(g.jobs))
	}
}

func TestNoJobJoinsABatchThatItWouldMakeLate(t *testing.T) {
	r, g := batchingRig(t)
	r.sendBegun(1, 15*ms)
	for id := range uint64(3) {
		r.sendBegun(id+2, 100*ms)
	}
	if r.wait(5 * ms); len(g.jobs) != 2 {
		t.Fatalf("%d jobs are in a batch that has time for two", len(g.jobs))
	}
	if r.wait(10 * ms); len(g.jobs) != 4 {
		t.Errorf("%d jobs were sent in all", len(g.jobs))
	}
}

func TestClientsAreToldWhichPoolsBatch(t *testing.T) {
	r, g := batchingRig(t)
	r.wait(0)
	if got := r.about(0).GetBatchCosts().GetFixedNs()["model"]; got != int64(10*ms) {
		t.Fatalf("the client was told of %d ns", got)
	}
	r.Lost(r.time, g.Host)
	r.told = nil
	if r.wait(idleCheck); len(r.told) == 0 || r.told[0].BatchCosts == nil || len(r.told[0].BatchCosts.FixedNs) > 0 {
		t.Errorf("with the replica gone, the client was told %v", r.told)
	}
}

func TestAJobWaitsAtTheDispatcherForAFreeSlot(t *testing.T) {
	r, g := batchingRig(t)
	cramped := &pb.Batching{Size: 4, Slots: 4, FixedNs: int64(4 * ms), DelayNs: int64(10 * ms)}
	r.say(replica1, &pb.FromGate{Batching: cramped})
	for id := range uint64(6) {
		r.sendBegun(id+1, 100*ms)
	}
	if r.wait(8 * ms); len(g.jobs) != 4 {
		t.Fatalf("a replica with 4 slots has %d jobs", len(g.jobs))
	}
	first := answer("")
	first.Batching = cramped
	if r.report(first, replica1); len(g.jobs) != 4 {
		t.Errorf("it has %d jobs after an answer", len(g.jobs))
	}
}
