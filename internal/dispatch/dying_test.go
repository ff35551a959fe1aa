package dispatch

import (
	"testing"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
)

// This test is expected to fail: journal/bugs/bug-large-replica-dies-slowly.md. Linux frees a killed
// process's memory before it closes its sockets, and until then its dispatcher sees only silence.
func TestAKilledGateIsLeftWhileItsMemoryIsStillBeingFreed(t *testing.T) {
	r := newRig(t)
	g := r.gates[shardA]
	g.deaf = true
	r.send(1, r.order(on("store")), through(0))
	r.wait(10 * ms)
	stillUsed := g.using
	if r.wait(90 * ms); g.using {
		t.Fatal("it is still used after 100 ms")
	}
	knownbug.Shows(t, stillUsed, "it is still used 10 ms after its death")
}
