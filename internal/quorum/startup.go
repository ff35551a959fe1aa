package quorum

import (
	"context"
	"errors"
	"slices"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// startUp answers only probes and orders until the node has a seat and a floor.
func (n *Node) startUp(ctx context.Context, f *folder) error {
	if f.identity.Load().Cluster != n.cluster {
		n.enter(f, nil)
	}
	scan, stop := n.scanLater(ctx, f)
	defer stop()
	for {
		if o := n.carried; o != nil {
			n.carried = nil
			if err := o(f); err != nil && !errors.Is(err, errRefused) {
				return err
			}
		}
		heard := n.peers.heard()
		if err := n.follow(f, heard); err != nil {
			return err
		}
		if err := n.takeSeat(f, heard); err != nil {
			return err
		}
		if err := n.identify(f); err != nil {
			return err
		}
		heard = n.learn(f.roster())
		if err := f.replayFor(heard); err != nil {
			return err
		}
		status, ready := n.assess(f, heard)
		if ready {
			return errors.Join(f.owe(n.committed), f.forgetSolos())
		}
		if heard.someDamaged(status.Cluster) { // It may be waiting for this node, which mends nothing until it knows its own damage.
			scan()
		}
		n.peers.keep(slices.Concat(n.cfg.Peers, addrsOf(status.Roster)))
		n.publish(status, Leadership{})
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-n.peers.news:
		case n.carried = <-n.orders:
		}
	}
}

// enter sets the floor, which may be nil, for the folder's cluster, and forgets what was known of any other.
func (n *Node) enter(f *folder, at *floor) {
	if own := f.identity.Load(); own.Cluster != n.cluster {
		n.cluster, n.committed, n.roster = own.Cluster, positionOf(own.Owed), nil
	}
	n.floor = at
}

// learn keeps what the peers say of the group, for when they fall silent, and returns their answers.
func (n *Node) learn(own *pb.QuorumRoster) statuses {
	heard := n.peers.heard()
	n.roster = heard.newestRoster(n.cluster, newer(own, n.roster))
	n.committed = heard.committed(n.cluster, n.committed)
	return heard
}

// follow moves the node to the cluster that an override has made of its own, if there is one. The database need not be open.
func (n *Node) follow(f *folder, heard statuses) error {
	own, last := f.identity.Load(), f.log.Last()
	next := heard.successor(&pb.QuorumStatus{Cluster: own.Cluster, Forks: own.Forks, AdmittedBy: own.AdmittedBy, LastTerm: last.Term, LastIndex: last.Index})
	if next == nil {
		return nil
	}
	if own.Cluster != n.cluster { // The floor is another folder's.
		n.floor = nil
	}
	if err := f.fork(next.Cluster, next.Forks); err != nil {
		return err
	}
	if n.floor != nil {
		n.floor.log = raftlog.Position{} // The fork says what is owed.
	}
	n.enter(f, n.floor)
	n.cfg.Logger.Warn("following an override", "of", next.Addr)
	return nil
}

// takeSeat saves a new identity if some node's roster has one for this node.
func (n *Node) takeSeat(f *folder, heard statuses) error {
	own := f.identity.Load()
	for _, s := range heard {
		switch {
		case own.Cluster != 0 && s.Cluster != own.Cluster:
		case seatOf(s.Roster, n.joinAs) != nil:
			if err := f.setIdentity(func(i *pb.QuorumIdentity) {
				i.Cluster, i.Id, i.AdmittedBy, i.Forks = s.Cluster, n.joinAs, s.Roster, s.Forks
			}); err != nil {
				return err
			}
			// Nothing has been promised under this id, so there is nobody to wait for.
			n.enter(f, new(heard.survey(n.cfg.Addr, s.Cluster, s.Roster).floor))
			n.joinAs = 0
			return nil
		case own.Cluster == 0 && s.AdmittedBy.GetVersion() == founding && seatOf(s.AdmittedBy, own.Id) != nil:
			n.joinAs = 0
			err := f.found(s.Cluster, s.Forks, s.AdmittedBy)
			n.enter(f, nil)
			return err
		}
	}
	return nil
}

// assess says where start-up stands. It sets the floor when it can, and picks an
// id to join under when the node's own has no seat.
func (n *Node) assess(f *folder, heard statuses) (status *pb.QuorumStatus, ready bool) {
	status = f.status(pb.QuorumState_QUORUM_STATE_STARTING)
	status.Roster = n.roster
	roster := status.Roster
	if status.Cluster == 0 {
		for _, s := range heard {
			roster = newer(roster, s.Roster)
		}
	}
	if roster == nil {
		status.State, status.Detail = pb.QuorumState_QUORUM_STATE_EMPTY, "waiting to be bootstrapped, or to hear from its group"
		return status, false
	}
	if next := heard.superseder(status); next != nil && status.Cluster != 0 {
		n.floor = nil // It stays out if that node falls silent.
		status.Detail = "holds a history that was given up when " + next.Addr + " was overridden or rebuilt"
		return status, false
	}
	if n.lacksID(roster) {
		status.Detail = identity.ErrRequired.Error()
		return status, false
	}
	if n.joinAs == 0 && n.ownSeat(roster, status.Id) == nil {
		n.joinAs = randomID()
	}
	if n.joinAs != 0 {
		status.Id = n.joinAs
		status.State, status.Detail = pb.QuorumState_QUORUM_STATE_JOINING, "waiting for a leader to admit it as a learner"
		if seatAt(roster, n.cfg.Addr) == nil {
			status.State, status.Detail = pb.QuorumState_QUORUM_STATE_REMOVED, "the group has no member at this address"
		}
		return status, false
	}
	if n.floor == nil {
		found := heard.survey(n.cfg.Addr, status.Cluster, roster)
		if !found.enough {
			status.Awaits, status.Detail = found.awaits, "cannot rule out a stale disk until it hears from more nodes"
			return status, false
		}
		n.floor = &found.floor
	}
	return status, true
}

// ownSeat returns the seat that this node holds under id. A node that has moved
// must rejoin, unless it is alone and nobody needs to find it.
func (n *Node) ownSeat(roster *pb.QuorumRoster, id uint64) *pb.QuorumSeat {
	if seat := seatOf(roster, id); seat.GetAddr() == n.cfg.Addr || alone(roster) {
		return seat
	}
	return nil
}
