package dispatch

import (
	"testing"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestCallsAreHeldUpToTheLimitsOfAClientAndOfARelay(t *testing.T) {
	const size = 1 << 20
	r := newRig(t)
	o, p := r.order(on("model")), through(0)
	o.Begun, o.Cutoff, p.Steps[0].Call = true, int64(r.time.Add(time.Second)), make([]byte, size-2<<10)
	var clients []*Client
	for range MaxHeld/MaxClientHeld + 1 {
		client := r.Join(r.time, nil, "")
		for id := range uint64(MaxClientHeld/size + 1) {
			r.FromClient(r.time, client, &pb.FromClient{Id: id + 1, Order: o, Part: p})
		}
		clients = append(clients, client)
		if want := min(len(clients)*MaxClientHeld, MaxHeld) / size; len(r.orders) != want {
			t.Fatalf("%d clients have %d calls of nearly 1 MiB, want %d", len(clients), len(r.orders), want)
		}
	}
	for _, client := range clients {
		r.Leave(r.time, client)
	}
	r.expectEmpty()
}
