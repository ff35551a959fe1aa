package dispatch

import (
	"math/rand/v2"
	"testing"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// queueing sends two replicas orders of 20 ms that have 200 ms, as many in each millisecond as arrivals says.
// It returns the share that were refused, and the longest that one waited after the first seconds.
func queueing(arrivals func(at time.Duration) int) (refused float64, longest time.Duration) {
	r := newReplicas()
	client, sent := r.Join(r.now, nil, ""), uint64(0)
	r.run(10*time.Second, func(at time.Duration) {
		if at == 3*time.Second {
			r.longestWait = 0
		}
		for range arrivals(at) {
			sent++
			stages := []*pb.OrderStage{{Name: "model", Pool: "model", CostNs: int64(20 * ms)}}
			order := &pb.Order{Plan: "plan", Stages: stages, Value: 1, Size: 1, Sent: int64(r.now), Cutoff: int64(r.now.Add(200 * ms))}
			r.FromClient(r.now, client, &pb.FromClient{Id: sent, Order: order, Part: through(0)})
		}
	})
	return r.refused[client] / float64(sent), r.longestWait
}

func TestABurstThatHasTimeWaitsForHostsThatWouldOtherwiseBeIdle(t *testing.T) {
	refused, _ := queueing(func(at time.Duration) int { return map[bool]int{true: 16}[at%(500*ms) == 0] })
	if refused > 0 {
		t.Errorf("%.0f%% were refused", 100*refused)
	}
}

func TestAFullPoolKeepsItsQueueShort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	if _, longest := queueing(func(time.Duration) int { return random.IntN(5) / 4 }); longest > Patience(20*ms, 2) {
		t.Errorf("an order waited for %v", longest)
	}
}

// offerToShard sends a shard of 16 cores orders that have ample time, and returns how many it books. The shard says that it has so many cores open.
func offerToShard(t *testing.T, open uint32) (booked int) {
	r := newRig(t)
	g := r.gates[shardA]
	g.Cores = 16
	say := func() {
		r.FromGate(r.time, g.Host, &pb.FromGate{Clock: int64(r.time.Add(skew(shardA))), Intake: pb.Intake_INTAKE_ALL, Open: open, Spare: 16, Pong: true})
	}
	for range 1000 {
		say()
		r.wait(5 * ms)
	}
	say()
	for id := uint64(1); id <= 200; id++ {
		r.send(id, r.order(on("store")), nil)
	}
	return len(g.site.booked)
}

func TestAShardBooksAllThatHasTimeUnlessItIsFull(t *testing.T) {
	if idle, full := offerToShard(t, 16), offerToShard(t, 0); idle != 200 || full == 0 || full > 20 {
		t.Errorf("an idle shard booked %d of 200, and a full one %d", idle, full)
	}
}
