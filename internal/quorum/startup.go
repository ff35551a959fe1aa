package quorum

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// startUp answers only probes and orders until the node has a seat and a floor.
func (n *Node) startUp(ctx context.Context, f *folder) error {
	for {
		if o := n.carried; o != nil {
			n.carried = nil
			if err := n.obey(f, *o); err != nil {
				return err
			}
		}
		heard := n.peers.heard()
		if err := n.takeSeat(f, heard); err != nil {
			return err
		}
		status, ready := n.assess(f, heard)
		if ready {
			return nil
		}
		n.peers.keep(slices.Concat(n.cfg.Peers, addrsOf(status.Roster)))
		n.publish(status, Leadership{})
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-n.peers.news:
		case o := <-n.orders:
			n.carried = &o
		}
	}
}

// takeSeat saves a new identity if some node's roster has one for this node.
func (n *Node) takeSeat(f *folder, heard statuses) error {
	own := f.identity.Load()
	for _, s := range heard {
		switch {
		case own.Cluster != 0 && s.Cluster != own.Cluster:
		case seatOf(s.Roster, n.joinAs) != nil:
			if err := f.setIdentity(s.Cluster, n.joinAs, s.Roster); err != nil {
				return err
			}
			// Nothing has been promised under this id, so there is nobody to wait for.
			n.floor, n.joinAs = new(heard.survey(n.cfg.Addr, s.Cluster, s.Roster).floor), 0
			return nil
		case own.Cluster == 0 && s.AdmittedBy.GetVersion() == founding && seatOf(s.AdmittedBy, own.Id) != nil:
			n.joinAs = 0
			return f.found(s.Cluster, s.AdmittedBy)
		}
	}
	return nil
}

// assess says where start-up stands. It sets the floor when it can, and picks an
// id to join under when the node's own has no seat.
func (n *Node) assess(f *folder, heard statuses) (status *pb.QuorumStatus, ready bool) {
	status = f.status(pb.QuorumState_QUORUM_STATE_STARTING)
	status.Roster = heard.newestRoster(status.Cluster, status.Roster)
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
	if n.joinAs == 0 && n.ownSeat(roster, status.Id) == nil {
		n.joinAs = randomID()
	}
	if n.joinAs != 0 {
		status.Id = n.joinAs
		status.State, status.Detail = pb.QuorumState_QUORUM_STATE_JOINING, "waiting for a leader to admit it as a learner"
		if seatAt(roster, n.cfg.Addr) == nil {
			status.State, status.Detail = pb.QuorumState_QUORUM_STATE_REMOVED, "the group has no seat at this address"
		}
		return status, false
	}
	if n.floor == nil {
		found := heard.survey(n.cfg.Addr, status.Cluster, n.electorate(roster))
		if !found.enough && !n.cfg.withoutRule {
			status.Awaits, status.Detail = found.awaits, "cannot rule out a stale disk until it hears from more nodes"
			return status, false
		}
		n.floor = &found.floor
		if n.cfg.withoutRule {
			n.floor = new(floor)
		}
	}
	return status, true
}

// ownSeat returns the seat that this node holds under id. A node that has moved
// must rejoin, unless it is alone and nobody needs to find it.
func (n *Node) ownSeat(roster *pb.QuorumRoster, id uint64) *pb.QuorumSeat {
	if seat := seatOf(roster, id); seat.GetAddr() == n.cfg.Addr || len(roster.Seats) == 1 {
		return seat
	}
	return nil
}

// electorate is the roster to survey. A disk that says that the node is alone,
// while its configuration names others, may date from before the group grew.
func (n *Node) electorate(roster *pb.QuorumRoster) *pb.QuorumRoster {
	if len(roster.Seats) > 1 {
		return roster
	}
	configured := new(pb.QuorumRoster)
	for _, addr := range n.cfg.Peers {
		configured.Seats = append(configured.Seats, &pb.QuorumSeat{Addr: addr})
	}
	return configured
}

// order is an operator's, or Bootstrap's. Start-up carries it out.
type order struct {
	kind     orderKind
	founders *pb.QuorumRoster // for orderFound
	done     chan<- bool      // buffered; told whether anything changed
}

type orderKind int

const (
	orderFound orderKind = iota
	orderOverride
	orderRebuild
)

// give returns once the order has been carried out, and says whether it changed anything.
func (n *Node) give(ctx context.Context, o order) (changed bool, err error) {
	done := make(chan bool, 1)
	o.done = done
	for orders := n.orders; ; orders = nil {
		select {
		case orders <- o:
		case changed, ok := <-done:
			if !ok {
				return false, ErrDisk
			}
			return changed, nil
		case <-ctx.Done():
			return false, context.Cause(ctx)
		case <-n.closing.Done():
			return false, ErrClosed
		}
	}
}

// obey returns only disk errors.
func (n *Node) obey(f *folder, o order) error {
	defer close(o.done)
	own := f.identity.Load()
	switch {
	case o.kind == orderFound && own.Cluster == 0 && n.joinAs == 0 && seatOf(o.founders, own.Id) != nil:
		if err := f.found(randomID(), o.founders); err != nil {
			return err
		}
		n.cfg.Logger.Info("founded the group", "nodes", addrsOf(o.founders))
	case o.kind == orderOverride && own.Cluster != 0:
		heard := n.peers.heard()
		found := heard.survey(n.cfg.Addr, own.Cluster, heard.newestRoster(own.Cluster, f.roster()))
		n.floor, n.joinAs = &found.floor, 0
		n.cfg.Logger.Warn("an operator overrode the wait: what only these nodes hold may be lost", "nodes", found.awaits)
	case o.kind == orderRebuild && f.store.Applied().Index > 0:
		if err := rebuild(f); err != nil {
			return err
		}
		n.floor, n.joinAs = new(floor), 0
		n.cfg.Logger.Warn("an operator rebuilt the group from this node alone")
	default:
		o.done <- false
		return nil
	}
	o.done <- true
	return nil
}

// rebuild commits the whole log and a roster in which every other seat is vacant.
// The cluster id changes first, so that no survivor's log can ever mix with this one.
func rebuild(f *folder) error {
	seats := []*pb.QuorumSeat{{Addr: f.cfg.Addr, Id: f.identity.Load().Id, Voter: true}}
	for _, seat := range f.roster().Seats {
		if seat.Addr != f.cfg.Addr && seat.Id != f.identity.Load().Id {
			seats = append(seats, &pb.QuorumSeat{Addr: seat.Addr})
		}
	}
	entry, err := rosterEntry(&pb.QuorumRosterChange{Seats: seats})
	if err != nil {
		return err
	}
	hard := raftlog.HardState{Term: f.log.HardState().Term + 1, Commit: f.log.Last().Index + 1}
	entry.Term, entry.Index = &hard.Term, &hard.Commit
	if err := f.setIdentity(randomID(), f.identity.Load().Id, &pb.QuorumRoster{Version: hard.Commit, Seats: seats}); err != nil {
		return err
	}
	return f.log.Append(hard, []*raftpb.Entry{entry})
}
