package quorum

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Every message between Raft and the network passes through this file, which
// applies the checks on identity and the floor.

// letter is a Raft message with its envelope, whose Message field is for the wire only.
type letter struct {
	envelope *pb.QuorumEnvelope
	message  *raftpb.Message
}

func (l letter) seal() (_ *pb.QuorumEnvelope, err error) {
	l.envelope.Message, err = proto.Marshal(l.message)
	return l.envelope, err
}

// unseal returns false for anything that is not a peer's message to this very node.
func (r *replica) unseal(envelope *pb.QuorumEnvelope) (letter, bool) {
	m := new(raftpb.Message)
	ok := envelope.GetCluster() == r.cluster && proto.Unmarshal(envelope.Message, m) == nil &&
		m.GetTo() == r.id && m.GetFrom() != r.id && m.GetFrom() != raft.None &&
		!raft.IsLocalMsg(m.GetType()) && !raft.IsLocalMsgTarget(m.GetFrom()) && m.GetType() != raftpb.MsgProp
	return letter{envelope, m}, ok
}

// receive steps a peer's message.
func (r *replica) receive(l letter) {
	// A single node has no peers, but a group that an earlier version grew from it has its history's number.
	if r.ctx.Err() != nil || alone(r.node.roster) {
		return
	}
	m := l.message
	r.addrs[m.GetFrom()] = l.envelope.FromAddr
	switch m.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if !r.floor.raise(floor{log: r.node.committed}).admits(m) {
			if m.GetTerm() <= r.floor.term { // The candidate may have no other way to learn of this term.
				r.send(&raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), From: &r.id, To: m.From, Term: new(r.floor.term), Reject: new(true)})
			}
			return
		}
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		basic := r.raft.BasicStatus()
		if m.GetTerm() >= basic.GetTerm() && !holds(&r.terms, basic.GetCommit(), l.envelope) {
			r.end(fmt.Errorf("%w: entry %d", errBehind, l.envelope.MatchIndex))
			return
		}
	case raftpb.MsgReadIndex:
		// A lone voter would answer before it knows what has been committed.
		if !r.leading.IsSelf {
			return
		}
	}
	_ = r.raft.Step(m) // refuses only a reply from a node that has since been removed
}

// send routes a message that Raft has released, to a peer or back to Raft.
func (r *replica) send(m *raftpb.Message) {
	own := m.GetTo() == r.id
	switch m.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if !r.mayLead() {
			return
		}
	case raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
		if own && !r.mayLead() {
			return
		}
	}
	if own {
		_ = r.raft.Step(m) // as in receive
		return
	}
	l := letter{&pb.QuorumEnvelope{Cluster: r.cluster, FromAddr: r.cfg.Addr}, m}
	switch m.GetType() {
	case raftpb.MsgSnap:
		r.sendSnapshot(l)
		return
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		r.stateBelief(l)
	}
	r.node.peers.send(r.addrs[m.GetTo()], l)
}

// stateBelief tells a follower what it is believed to hold, so that it can notice a stale disk.
func (r *replica) stateBelief(l letter) {
	match := r.progress(l.message.GetTo()).Match
	term, known := r.terms.At(match)
	l.envelope.MatchIndex, l.envelope.MatchTerm = match, term
	// A heartbeat commits the follower's entries unseen, so it may do that only
	// where the follower can check that they are the right ones.
	if l.message.GetType() == raftpb.MsgHeartbeat && (!known || l.message.GetCommit() > match) {
		l.message.Commit = nil
	}
}

func (r *replica) progress(of uint64) (found tracker.Progress) {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == of {
			found = p
		}
	})
	return found
}
