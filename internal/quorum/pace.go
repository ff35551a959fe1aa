package quorum

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Raft elects nobody, and keeps nobody, unless a round trip is much shorter than its election timeout. On machines
// that are short of CPU it is not. So the timeout follows the round trips of probes, and probes thin out with them.

// tripsPerElection is how many round trips must fit into an election timeout.
const tripsPerElection = 8

// slowTrip returns what a slow round trip is taken to be after one more sample. It at most doubles, so that one pause does not delay a failover.
func slowTrip(before, sample, tick time.Duration) time.Duration {
	return max(before-before/8, min(sample, 2*max(before, tick)))
}

// stretchFor returns how many ticks make one of Raft's. A majority takes only the quicker half of the peers.
func stretchFor(trips []time.Duration, tick time.Duration) int {
	if len(trips) == 0 {
		return 1
	}
	slices.Sort(trips)
	return 1 + int(trips[(len(trips)-1)/2]/(electionTicks*tick/tripsPerElection))
}

// tickRaft slows every clock of Raft's but that of heartbeats, since the followers' may not have slowed.
func (r *replica) tickRaft() {
	stretch := stretchFor(r.node.peers.trips(), r.cfg.tick)
	if r.ticks%stretch == 0 {
		r.raft.Tick()
	}
	if stretch > 1 && r.office != nil && r.ticks%(2*heartbeatTicks) == 0 {
		_ = r.raft.Step(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)}) // cannot fail
	}
}
