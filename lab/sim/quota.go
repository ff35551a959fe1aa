package sim

import (
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/fanout"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// All of a relay's dispatchers draw on one quota, so their loops must take turns on one
// core. A desk asks for that at its first use, and has no quota until the epoch has ended.

// quota returns the relay's quota, or nil, and a time that never goes back.
func (n *deskNode) quota() (*fanout.Quota, mono.Time) {
	r := n.relay
	if r.team == nil || r.team.leader() != n.leader() {
		n.joining = append(n.joining, &r.team)
		return nil, 0
	}
	if r.relay.dead {
		return nil, 0 // The control plane's loop has yet to start the process that this desk is part of.
	}
	r.quotaUsed = max(r.quotaUsed, n.now)
	return r.relay.core.Quota(), r.quotaUsed
}

// The methods below are dispatch.Quota.

func (n *deskNode) Begin(_ mono.Time, o *pb.Order) pb.Verdict {
	if q, now := n.quota(); q != nil {
		return q.Begin(now, o)
	}
	return pb.Verdict_VERDICT_BUSY
}

func (n *deskNode) End(_ mono.Time, o *pb.Order) {
	if q, now := n.quota(); q != nil {
		q.End(now, o)
	}
}

func (n *deskNode) BeginCall(_ mono.Time, o *pb.Order, stage int, share float64) (allowed, leftToGate bool) {
	if q, now := n.quota(); q != nil {
		return q.BeginCall(now, o, stage, share)
	}
	return false, false
}

func (n *deskNode) EndCall(_ mono.Time, o *pb.Order, stage int, share float64) {
	if q, now := n.quota(); q != nil {
		q.EndCall(now, o, stage, share)
	}
}

func (n *deskNode) Report(r *pb.StoreReport) {
	if q, _ := n.quota(); q != nil {
		q.Report(r)
	}
}
