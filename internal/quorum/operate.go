package quorum

import (
	"context"
	"fmt"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// This file is the node's side of Admin.

// lead repeats step on the leader's loop until it is done or fails.
func (n *Node) lead(ctx context.Context, step func(r *replica, begun bool) (done bool, err error)) error {
	r, err := n.leader()
	if err != nil {
		return err
	}
	for begun := false; ; begun = true {
		done, err := call(ctx, r, ErrNotLeader, func(finish func(bool, error)) {
			if r.leading.IsSelf && r.office != nil {
				finish(step(r, begun))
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
		return fmt.Errorf("%w: %s is %s, and has no data to go on with", errRefused, own.Addr, stateName(own.State))
	}
	done, err := n.give(ctx, order{kind: orderOverride})
	if err == nil && !done {
		return fmt.Errorf("%w: %s has no vote, and no voter that answers has caught up with it; override a voter, or rebuild", errRefused, n.cfg.Addr)
	}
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
	done, err := n.give(ctx, order{kind: orderRebuild})
	if err == nil && !done {
		return fmt.Errorf("%w: %s is not a member of the group; create a new cluster, and import this node's folder", errRefused, own.Addr)
	}
	return err
}
