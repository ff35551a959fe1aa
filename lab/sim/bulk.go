package sim

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// The cost of a message was measured with the default bytes for each candidate. What
// an inference call carries beyond those is its bulk, and is charged by the byte.

func (s *shared) bulkOf(candidates int) int {
	return candidates * (s.fleet.Scenario.Service.CandidateBytes - scenario.DefaultCandidateBytes)
}

func perByte(bytes int, nanoseconds float64) time.Duration {
	return time.Duration(float64(bytes) * nanoseconds)
}

// haul is the soonest that the last of some bulk, sent now, can reach another node. It takes
// the sender's CPU, and then both network cards. The card of a node on another loop is taken to be idle.
func (n *node) haul(to *node, bulk int) mono.Time {
	if bulk == 0 {
		return 0
	}
	ready := n.now.Add(perByte(bulk, hopByteCost))
	if m := n.machine; m != nil {
		m.free = max(m.free, n.now).Add(perByte(bulk, endByteCost))
		ready, n.bulkSent = m.free, n.bulkSent+bulk
	}
	onWire := perByte(bulk, wireByteTakes)
	n.cardOut = max(n.cardOut, ready).Add(onWire)
	arrives := n.cardOut.Add(n.leastHop(to))
	if to.loop == n.loop {
		to.cardIn = max(to.cardIn, n.now).Add(onWire)
		arrives = max(arrives, to.cardIn)
	}
	return arrives
}

// sendBulk is send for a message with bulk. Whatever follows it on the connection waits for it.
func (s *socket) sendBulk(bulk int, do func()) {
	s.last = max(s.last, s.local.haul(s.remote, bulk))
	s.send(do)
}
