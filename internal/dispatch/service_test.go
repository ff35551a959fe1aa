package dispatch

import (
	"testing"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestClientsHearOfAPoolThatOrdersNeedAndTheDispatcherCannotReach(t *testing.T) {
	r := newRig(t)
	expect := func(when, lacking string) {
		t.Helper()
		if r.wait(2 * missedFor); r.told[len(r.told)-1].Lacking != lacking || r.told[len(r.told)-1].Closed != "" {
			t.Errorf("%s, the client was last told %v", when, r.told[len(r.told)-1])
		}
	}
	for _, id := range []uint64{replica1, replica2, shardA} {
		r.Lost(r.time, r.gates[id].Host)
	}
	r.send(1, r.order(on("store")), through(0))
	expect("with one shard lost, and a pool that nobody wants", "")
	r.send(2, r.order(on("model")), through(0))
	expect("once the pool is wanted", noPool)
	r.say(replica1, &pb.FromGate{Gate: replica1})
	expect("once a gate of it is back", "")
}
