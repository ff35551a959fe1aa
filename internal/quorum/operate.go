package quorum

import (
	"context"
	"errors"
	"fmt"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// This file is the node's side of Admin.

// bootstrap founds the group if every peer, asked now, is empty. Only the first
// peer may do so, which makes parallel calls safe. The others find themselves in
// its roster by their random ids, which a wiped node no longer has.
func (n *Node) bootstrap(ctx context.Context) (created bool, err error) {
	if n.probe().Roster != nil {
		return false, nil
	}
	admin := Admin{Group: n.cfg.Group, Transport: n.cfg.Transport}
	founders := &pb.QuorumRoster{Version: founding}
	var problem error
	for _, answer := range n.askPeers(ctx, admin) {
		switch s := answer.status; {
		case answer.err != nil:
			problem = errors.Join(problem, fmt.Errorf("cannot tell whether %s is empty: %w", answer.addr, answer.err))
		case s.Roster != nil:
			return false, nil
		case s.Addr != answer.addr:
			problem = errors.Join(problem, fmt.Errorf("%w: the node at %s calls itself %s", errRefused, answer.addr, s.Addr))
		case s.State != pb.QuorumState_QUORUM_STATE_EMPTY:
			problem = errors.Join(problem, fmt.Errorf("%s is %s: %s", s.Addr, stateName(s.State), s.Detail))
		default:
			founders.Seats = append(founders.Seats, &pb.QuorumSeat{Addr: s.Addr, Id: s.Id, Voter: true})
		}
	}
	switch first := n.cfg.Peers[0]; {
	case len(n.cfg.Peers)%2 == 0:
		return false, fmt.Errorf("%w: a group is founded with 1, 3 or 5 nodes, not %d", errRefused, len(n.cfg.Peers))
	case problem != nil:
		return false, problem
	case first != n.cfg.Addr:
		return admin.bootstrapAt(ctx, first)
	}
	return n.give(ctx, order{kind: orderFound, founders: founders})
}

// askPeers probes the configured peers afresh. This node answers for itself, so a group of one needs no network.
func (n *Node) askPeers(ctx context.Context, admin Admin) []answer {
	var others []string
	for _, addr := range n.cfg.Peers {
		if addr != n.cfg.Addr {
			others = append(others, addr)
		}
	}
	own := answer{addr: n.cfg.Addr, status: n.probe()}
	return append([]answer{own}, admin.ask(ctx, others)...)
}

// replace returns once the roster has changed.
func (n *Node) replace(ctx context.Context, oldAddr, newAddr string) error {
	r, err := n.leader()
	if err != nil {
		return err
	}
	for begun := false; ; begun = true {
		done, err := call(ctx, r, ErrNotLeader, func(finish func(bool, error)) { finish(r.replace(oldAddr, newAddr, begun)) })
		if done || err != nil {
			return err
		}
		n.sleep(ctx, 1)
	}
}

func (n *Node) override(ctx context.Context) error {
	switch own := n.probe(); {
	case own.Leader != "":
		return nil
	case own.Cluster == 0 || own.State == pb.QuorumState_QUORUM_STATE_DISK_FAILED:
		return fmt.Errorf("%w: %s is %s, and has no data to go on with", errRefused, own.Addr, stateName(own.State))
	}
	_, err := n.give(ctx, order{kind: orderOverride})
	return err
}

// rebuild refuses where it can see that it is needless, or that another node would lose less.
func (n *Node) rebuild(ctx context.Context) error {
	own, heard := n.probe(), n.peers.heard()
	switch {
	case own.Leader != "":
		return fmt.Errorf("%w: the group has a leader, %s", errRefused, own.Leader)
	case own.AppliedIndex == 0:
		return fmt.Errorf("%w: %s is %s, and has no data to rebuild from", errRefused, own.Addr, stateName(own.State))
	}
	for _, s := range heard {
		switch {
		case s.Cluster != own.Cluster:
		case s.Leader != "":
			return fmt.Errorf("%w: the group has a leader, %s", errRefused, s.Leader)
		case lastOf(s).Compare(lastOf(own)) > 0:
			return fmt.Errorf("%w: %s has a newer log; rebuild from that node", errRefused, s.Addr)
		}
	}
	_, err := n.give(ctx, order{kind: orderRebuild})
	return err
}
