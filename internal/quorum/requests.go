package quorum

import (
	"context"
	"encoding/binary"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// proposal is a caller's data on its way through the log.
type proposal struct {
	entry  []byte // idSize bytes of room, then the data
	finish func(result []byte, err error)
}

// read waits for a quorum round, and then for the database to reach what was committed at that time.
type read struct {
	ctx context.Context
	// ownTerm makes it a confirmation of this node's leadership: it does not wait
	// for the database, and it fails if leadership changes.
	ownTerm bool
	finish  func(term uint64, err error)

	sent  bool
	term  uint64
	index uint64 // zero until the round is over
}

// requests holds what callers are waiting for. It belongs to the loop, and each
// finish is called there at most once.
type requests struct {
	lastID    uint64 // starts at random, so that no earlier session's reply matches
	queued    []proposal
	proposals map[uint64]proposal
	reads     map[string]*read // by the context that Raft is given
}

func newRequests() requests {
	return requests{lastID: randomID(), proposals: map[uint64]proposal{}, reads: map[string]*read{}}
}

func (q *requests) propose(p proposal) { q.queued = append(q.queued, p) }

func (q *requests) read(r *read) {
	q.lastID++
	q.reads[string(binary.BigEndian.AppendUint64(nil, q.lastID))] = r
}

// canRead says whether a read can be started. A new leader does not yet know what is committed.
func canRead(l Leadership, self string) bool { return l.IsSelf || l.Leader != "" && l.Leader != self }

// submitReads starts a round for each read that needs one, and says whether any did.
func (q *requests) submitReads(node *raft.RawNode, leading Leadership, self string) (submitted bool) {
	for id, r := range q.reads {
		switch {
		case r.ownTerm && !leading.IsSelf:
			delete(q.reads, id)
			r.finish(0, ErrNotLeader)
		case !r.sent && canRead(leading, self):
			r.sent, r.term, submitted = true, leading.Term, true
			node.ReadIndex([]byte(id))
		}
	}
	return submitted
}

// submitProposals gives Raft those that are queued as one batch, and says whether there were any.
func (q *requests) submitProposals(node *raft.RawNode, leading Leadership) (submitted bool) {
	if len(q.queued) == 0 {
		return false
	}
	entries := make([]*raftpb.Entry, len(q.queued))
	for i, p := range q.queued {
		binary.BigEndian.PutUint64(p.entry, q.lastID+1+uint64(i))
		entries[i] = &raftpb.Entry{Data: p.entry}
	}
	accepted := leading.IsSelf && propose(node, entries...) == nil
	for _, p := range q.queued {
		if q.lastID++; accepted {
			q.proposals[q.lastID] = proposal{finish: p.finish} // Raft has copied the entry
		} else {
			p.finish(nil, ErrNotLeader)
		}
	}
	q.queued = nil
	return true
}

func propose(node *raft.RawNode, entries ...*raftpb.Entry) error {
	return node.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), Entries: entries})
}

// finish answers the proposals that were made here.
func (q *requests) finish(outcomes []outcome) {
	for _, o := range outcomes {
		if p, ok := q.proposals[o.id]; ok {
			delete(q.proposals, o.id)
			p.finish(o.result, o.err)
		}
	}
}

// settle notes the rounds that are over, and answers the reads that are.
func (q *requests) settle(rounds []raft.ReadState, applied uint64) {
	for _, round := range rounds {
		if r := q.reads[string(round.RequestCtx)]; r != nil && r.index == 0 {
			r.index = round.Index
		}
	}
	for id, r := range q.reads {
		if r.index != 0 && (r.ownTerm || r.index <= applied) {
			delete(q.reads, id)
			r.finish(r.term, nil)
		}
	}
}

// retry sends unanswered reads again, since Raft drops them silently, and forgets abandoned ones.
func (q *requests) retry() {
	for id, r := range q.reads {
		if r.ctx.Err() != nil {
			delete(q.reads, id)
		}
		r.sent = r.index != 0
	}
}

// leaderChanged fails whatever depended on this node's leading.
func (q *requests) leaderChanged() {
	for _, p := range q.proposals {
		p.finish(nil, ErrUncertain)
	}
	clear(q.proposals)
	for id, r := range q.reads {
		if r.ownTerm && r.term != 0 {
			delete(q.reads, id)
			r.finish(0, ErrNotLeader)
		}
	}
	q.retry()
}
