package quorum

import (
	"context"
	"fmt"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// This file is the node's side of Admin.

// lead repeats step on the leader's loop until it is done or fails.
func (n *Node) lead(ctx context.Context, step func(*replica) (done bool, err error)) error {
	r, err := n.leader()
	if err != nil {
		return err
	}
	for {
		done, err := call(ctx, r, ErrNotLeader, func(finish func(bool, error)) {
			if r.leading.IsSelf && r.office != nil {
				finish(step(r))
			} else {
				finish(false, ErrNotLeader)
			}
		})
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
		return noData(own)
	}
	return n.give(ctx, n.stopWaiting)
}

// rebuild refuses where it can see that it is needless, or that another node would lose less.
func (n *Node) rebuild(ctx context.Context) error {
	own, heard := n.probe(), n.peers.heard()
	switch {
	case own.Leader != "":
		return fmt.Errorf("%w: the group has a leader, %s", errRefused, own.Leader)
	case own.AppliedIndex == 0:
		return noData(own)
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
	return n.give(ctx, n.standAlone)
}

func noData(own *pb.QuorumStatus) error {
	return fmt.Errorf("%w: %s is %s, and has no data to go on with", errRefused, own.Addr, stateName(own.State))
}
