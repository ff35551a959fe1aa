package quorum

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// order is an operator's, or Bootstrap's. Start-up carries it out. Any error but errRefused is the disk's.
type order func(*folder) error

// give returns the order's result once it has been carried out.
func (n *Node) give(ctx context.Context, o order) error {
	done := make(chan error, 1)
	reporting := func(f *folder) error {
		err := o(f)
		done <- err
		return err
	}
	for orders := n.orders; ; orders = nil {
		select {
		case orders <- reporting:
		case err := <-done:
			return err
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-n.closing.Done():
			return ErrClosed
		}
	}
}

// giveFork is give for an order that this node's clock will date.
func (n *Node) giveFork(ctx context.Context, o order) error {
	if err := checkClock(ctx, time.Now()); err != nil {
		return err
	}
	return n.give(ctx, o)
}

func (n *Node) override(ctx context.Context) error {
	switch own := n.probe(); {
	case own.Leader != "":
		return nil
	case own.Cluster == 0 || own.State == pb.QuorumState_QUORUM_STATE_DISK_FAILED:
		return noData(own)
	}
	return n.giveFork(ctx, n.stopWaiting)
}

// stopWaiting sets the floor from the nodes that answer. It refuses if this node holds more
// than they could go on from, which only a node without a vote can.
func (n *Node) stopWaiting(f *folder) error {
	if f.identity.Load().Cluster == 0 { // The disk has been swapped since the order was given.
		return noData(n.probe())
	}
	if err := n.follow(f, n.peers.heard()); err != nil {
		return err
	}
	own, heard := f.status(pb.QuorumState_QUORUM_STATE_STARTING), n.learn(f.roster())
	found := heard.survey(n.cfg.Addr, own.Cluster, n.roster)
	if !heard.leads(own.Cluster) { // A leader has all that was committed.
		if seatOf(n.roster, own.Id).GetVoter() {
			found.floor.log = later(found.floor.log, lastOf(own))
		}
		if !endsBy(own, wirePosition(found.floor.log)) {
			return fmt.Errorf("%w: %s has no vote, and no voter that answers has caught up with it; override a voter, or rebuild", errRefused, own.Addr)
		}
		if err := f.fork(randomID(), forkAt(f.identity.Load(), found.floor.log, time.Now())); err != nil {
			return err
		}
	}
	n.enter(f, &found.floor)
	n.joinAs = 0
	n.cfg.Logger.Warn("an operator overrode the wait: what only these nodes hold may be lost", "nodes", found.awaits)
	return nil
}

// rebuild refuses where it can see that it is needless, or that another node would lose less.
func (n *Node) rebuild(ctx context.Context) error {
	own := n.probe()
	if own.AppliedIndex == 0 {
		return noData(own)
	}
	for _, s := range slices.AppendSeq([]*pb.QuorumStatus{own}, maps.Values(n.peers.heard())) {
		switch {
		case s.Cluster != own.Cluster:
		case s.Leader != "":
			return fmt.Errorf("%w: the group has a leader, %s", errRefused, s.Leader)
		case lastOf(s).Compare(lastOf(own)) > 0:
			return fmt.Errorf("%w: %s has a newer log; rebuild from that node", errRefused, s.Addr)
		}
	}
	return n.giveFork(ctx, n.standAlone)
}

func noData(own *pb.QuorumStatus) error {
	return fmt.Errorf("%w: %s is %s, and has no data to go on with", errRefused, own.Addr, stateName(own.State))
}

// standAlone commits the whole log and a roster in which every other seat is vacant.
// It forks from the very start, so that no survivor's log can ever mix with this one.
func (n *Node) standAlone(f *folder) error {
	own := cmp.Or(seatAt(f.roster(), n.cfg.Addr), seatOf(f.roster(), f.identity.Load().Id)) // The folder may have moved.
	if f.store.Applied().Index == 0 || own == nil {
		return fmt.Errorf("%w: %s is not a member of the group; create a new cluster, and import this node's folder", errRefused, n.cfg.Addr)
	}
	seats := []*pb.QuorumSeat{{Addr: f.cfg.Addr, Id: f.identity.Load().Id, Voter: true}}
	for _, seat := range f.roster().Seats {
		if seat != own {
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
	if err := f.log.Append(hard, []*raftpb.Entry{entry}); err != nil {
		return err
	}
	n.enter(f, new(floor))
	n.joinAs = 0
	n.cfg.Logger.Warn("an operator rebuilt the group from this node alone")
	return nil
}
