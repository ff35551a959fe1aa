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
