package quorum

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/lanternfeed/ebb/internal/wire/identity"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A group's name and its number of seats never change. So any disk of it, however old, has the right number of
// others to hear from before it starts. Earlier versions could resize a group: a disk from before that is of another group.

// ID returns the group that this node was told it belongs to, or else that of its folder, if any.
func (n *Node) ID() identity.Group { return *n.peers.group.Load() }

// History returns the number of the node's history, by which callers of version 0.3 tell groups apart, or zero if it has no seat.
func (n *Node) History() uint64 { return n.seated().GetCluster() }

// FoundedWithID reports whether the group was created by version 0.4 or later. Its first fork then only names it.
func (n *Node) FoundedWithID() bool {
	forks := n.seated().GetForks()
	return len(forks) > 0 && forks[0].End == nil
}

// Forked reports whether the node's history comes from an override or a rebuild, which may have given up entries.
func (n *Node) Forked() bool {
	return slices.ContainsFunc(n.seated().GetForks(), func(f *pb.QuorumFork) bool { return f.End != nil })
}

// Claim says where the node's group is and has been.
func (n *Node) Claim() identity.Claim { return identity.ClaimOf(n.cfg.Group, n.seated()) }

// seated returns the node's status, or nil if it has no seat: its folder may then be another cluster's.
func (n *Node) seated() *pb.QuorumStatus {
	if s := n.probe(); seatAt(s.Roster, s.Addr) != nil {
		return s
	}
	return nil
}

// identify takes the node's group from its folder, and fails if that is not the one that the node was told.
func (n *Node) identify(f *folder) error {
	own := identity.Of(f.status(pb.QuorumState_QUORUM_STATE_STARTING))
	const rescue = "stop using it, save what it holds with `ebb import --folder`, and start this node with an empty one"
	switch id := identity.Half(n.cfg.Group, own); {
	case own.Differs(n.cfg.ID):
		return fmt.Errorf("%w: %s belongs to the cluster %v, not %v. If the id is right, %s",
			errWrongFolder, n.cfg.Dir, id, identity.Half(n.cfg.Group, n.cfg.ID), rescue)
	case n.lacksID(f.roster()):
		return fmt.Errorf("%w: %s belongs to %v: %w", errWrongFolder, n.cfg.Dir, id, identity.ErrRequired)
	case own.Size == 1 && !n.cfg.ID.Known() && len(n.cfg.Peers) > 1:
		return fmt.Errorf("%w: %s belongs to the single-node cluster %v, but %d nodes are listed. If it is the cluster in use, list only this node. Otherwise %s",
			errWrongFolder, n.cfg.Dir, id, len(n.cfg.Peers), rescue)
	case own.Known():
		n.peers.group.Store(&own)
		if n.cfg.Seated != nil && (own.Size == 1 || seatAt(f.roster(), n.cfg.Addr) != nil) {
			n.cfg.Seated(own)
		}
	}
	return nil
}

func (n *Node) lacksID(roster *pb.QuorumRoster) bool {
	return roster.GetRequiresId() && !n.cfg.ID.Known()
}

// requireID makes the id compulsory once every member has been given it.
func (r *replica) requireID() {
	without := func(seat *pb.QuorumSeat) bool { return seat.Id != r.id && !r.heard[seat.Addr].GetGivenId() }
	if !r.roster.RequiresId && r.cfg.ID.Known() && !slices.ContainsFunc(r.roster.Seats, without) {
		r.proposeRoster("", &pb.QuorumRosterChange{BaseVersion: r.roster.Version, Seats: r.roster.Seats, RequiresId: true})
	}
}

// within hides all that the nodes of other groups say, except that they hold another history.
func (heard statuses) within(group identity.Group) statuses {
	for addr, s := range heard {
		if identity.Of(s).Differs(group) || group.Size == 1 { // A single node's only peers are copies of itself.
			heard = maps.Clone(heard)
			heard[addr] = &pb.QuorumStatus{Addr: addr, Cluster: math.MaxUint64 - 1}
		}
	}
	return heard
}

// superseder returns a node that has a leader in a later history than own's, or nil.
func (heard statuses) superseder(own *pb.QuorumStatus) *pb.QuorumStatus {
	return first(maps.Values(heard), func(s *pb.QuorumStatus) bool {
		order := cmp.Or(cmp.Compare(identity.Generation(s), identity.Generation(own)), cmp.Compare(s.Cluster, own.Cluster))
		return s.Leader != "" && s.Cluster != own.Cluster && order > 0
	})
}
