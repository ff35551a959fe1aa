package quorum

import (
	"cmp"
	"context"

	"go.etcd.io/raft/v3/raftpb"
	"time"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// order is an operator's, or Bootstrap's. Start-up carries it out.
type order struct {
	kind     orderKind
	founders *pb.QuorumRoster // for orderFound
	group    identity.Group   // for orderFound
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
		// The history has a number of its own, so that logs cannot mix even if an id is used twice.
		if err := f.found(randomID(), []*pb.QuorumFork{{Parent: o.group.Name}}, o.founders); err != nil {
			return err
		}
		n.enter(f, nil)
		if err := n.identify(f); err != nil {
			return err
		}
		n.cfg.Logger.Info("founded the group", "nodes", addrsOf(o.founders))
	case o.kind == orderOverride && own.Cluster != 0:
		if done, err := n.stopWaiting(f); !done {
			if err == nil {
				o.done <- false
			}
			return err
		}
	case o.kind == orderRebuild && f.store.Applied().Index > 0 && f.seat() != nil:
		if err := rebuild(f); err != nil {
			return err
		}
		n.enter(f, new(floor))
		n.joinAs = 0
		n.cfg.Logger.Warn("an operator rebuilt the group from this node alone")
	default:
		o.done <- false
		return nil
	}
	o.done <- true
	return nil
}

// stopWaiting sets the floor from the nodes that answer. It does nothing if this node holds more
// than they could go on from, which only a node without a vote can.
func (n *Node) stopWaiting(f *folder) (done bool, err error) {
	if err := n.follow(f, n.peers.heard()); err != nil {
		return false, err
	}
	own, heard := f.status(pb.QuorumState_QUORUM_STATE_STARTING), n.learn(f.roster())
	found := heard.survey(n.cfg.Addr, own.Cluster, n.roster)
	if !heard.leads(own.Cluster) { // A leader has all that was committed.
		if seatOf(n.roster, own.Id).GetVoter() {
			found.floor.log = later(found.floor.log, lastOf(own))
		}
		if !endsBy(own, wirePosition(found.floor.log)) {
			return false, nil
		}
		if err := f.fork(randomID(), forkAt(f.identity.Load(), found.floor.log, time.Now())); err != nil {
			return false, err
		}
	}
	n.enter(f, &found.floor)
	n.joinAs = 0
	n.cfg.Logger.Warn("an operator overrode the wait: what only these nodes hold may be lost", "nodes", found.awaits)
	return true, nil
}

// rebuild commits the whole log and a roster in which every other seat is vacant.
// It forks from the very start, so that no survivor's log can ever mix with this one.
func rebuild(f *folder) error {
	seats := []*pb.QuorumSeat{{Addr: f.cfg.Addr, Id: f.identity.Load().Id, Voter: true}}
	for _, seat := range f.roster().Seats {
		if seat != f.seat() {
			seats = append(seats, &pb.QuorumSeat{Addr: seat.Addr})
		}
	}
	change := &pb.QuorumRosterChange{Seats: seats}
	entry, err := rosterEntry(change)
	if err != nil {
		return err
	}
	hard := raftlog.HardState{Term: f.log.HardState().Term + 1, Commit: f.log.Last().Index + 1}
	entry.Term, entry.Index = &hard.Term, &hard.Commit
	if err := f.setIdentity(func(i *pb.QuorumIdentity) {
		i.Cluster, i.AdmittedBy, i.Forks, i.Owed = randomID(), changed(f.roster(), change, hard.Commit), forkAt(i, raftlog.Position{}, time.Now()), nil
	}); err != nil {
		return err
	}
	return f.log.Append(hard, []*raftpb.Entry{entry})
}

// seat returns the one at the node's address, or else the one that its folder held elsewhere, or nil.
func (f *folder) seat() *pb.QuorumSeat {
	return cmp.Or(seatAt(f.roster(), f.cfg.Addr), seatOf(f.roster(), f.identity.Load().Id))
}
