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

// answerBatched answers the replica's oldest job, and leaves it busy for so long if that is not zero.
func (r *rig) answerBatched(busy time.Duration) {
	g, m := r.gates[replica1], answer("")
	m.Job, g.jobs = g.jobs[0].Id, g.jobs[1:]
	r.sayBusy(m, busy)
}

func (r *rig) sayBusy(m *pb.FromGate, busy time.Duration) {
	g := r.gates[replica1]
	m.Clock, m.Intake, m.Seen, m.Spare, m.OwedNs = int64(r.time.Add(skew(replica1))), g.intake, g.seen, 1, int64(busy)
	if m.Batching = (&pb.Batching{Size: 4, FixedNs: int64(10 * ms), DelayNs: int64(ms)}); busy == 0 {
		m.Open = 1
	}
	r.FromGate(r.time, g.Host, m)
}

// answerAlone has the replica take so long over each of many lone jobs, which should take 12 ms.
func (r *rig) answerAlone(takes time.Duration) {
	for id := range uint64(100) {
		r.sendBegun(1000+id, 100*ms)
		r.wait(takes)
		r.answerBatched(0)
	}
}

func TestABatchLeavesRoomForAsMuchAsItsHostOverruns(t *testing.T) {
	for takes, want := range map[time.Duration]int{12 * ms: 4, 15 * ms: 2} {
		r, g := batchingRig(t)
		r.answerAlone(takes)
		for id := range uint64(4) {
			r.sendBegun(id+1, 17*ms)
		}
		if len(g.jobs) != want {
			t.Errorf("where one job takes %v, %d were sent with 17 ms left", takes, len(g.jobs))
		}
	}
}

func TestNoJobIsSentToABatchThatMayHaveBegun(t *testing.T) {
	for takes, want := range map[time.Duration]int{12 * ms: 2, 15 * ms: 1} {
		r, g := batchingRig(t)
		r.answerAlone(takes)
		r.sayBusy(&pb.FromGate{}, 4*ms)
		r.sendBegun(1, 100*ms)
		r.wait(2 * ms)
		if r.sendBegun(2, 100*ms); len(g.jobs) != want {
			t.Errorf("where one job takes %v, a batch has %d jobs 2 ms before it should begin", takes, len(g.jobs))
		}
	}
}

func TestAnEarlyAnswerClosesTheNextBatch(t *testing.T) {
	r, g := batchingRig(t)
	r.sendBegun(1, 100*ms)
	r.wait(8 * ms)
	r.sendBegun(2, 100*ms)
	r.wait(2 * ms)
	r.answerBatched(11 * ms)
	if r.sendBegun(3, 100*ms); len(g.jobs) != 1 {
		t.Errorf("a batch that began with one job has %d", len(g.jobs))
	}
}

func TestAPlanWithTimeWaitsForTheNextBatch(t *testing.T) {
	r, g := batchingRig(t)
	r.sayBusy(&pb.FromGate{}, 14*ms)
	r.send(1, r.order(on("model")), through(0))
	if r.wait(14 * ms); len(g.jobs) != 1 {
		t.Errorf("the replica has %d jobs, and the client was told %v", len(g.jobs), r.about(1))
	}
}
