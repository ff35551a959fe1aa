package quorum

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/quorum/store"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A proposal's entry is its id and then its data.
const idSize = 8

// entryCost stands for the work of replaying an entry, whatever its size.
const entryCost = 256

// outcome is the result of applying one proposal.
type outcome struct {
	id     uint64
	result []byte
	err    error
}

// applyLoop applies committed entries, which Raft releases only once they are in the local log.
func (r *replica) applyLoop() error {
	var unflushed int64
	var flushing sync.WaitGroup
	defer flushing.Wait()
	for jobs := r.applies.take(r.ctx); jobs != nil; jobs = r.applies.take(r.ctx) {
		before := r.folder.store.Applied()
		for _, m := range jobs {
			var outcomes []outcome
			for _, entry := range m.Entries {
				if err := r.folder.apply(entry, &outcomes); err != nil {
					r.end(err) // before waiting for the flush
					return err
				}
				unflushed += int64(len(entry.Data)) + entryCost
			}
			applied := r.folder.store.Applied()
			r.post(func() {
				r.noteApplied(applied)
				r.requests.finish(outcomes)
				for _, response := range m.Responses {
					r.send(response)
				}
			})
		}
		// A flush lets the log be cut, and puts a new roster where start-up finds it. Waiting for the one
		// before bounds memory when the disk is slow. One covers all that has queued meanwhile, which
		// Raft bounds. Otherwise a follower that flushes more slowly than its leader would fall ever further behind.
		applied := r.folder.store.Applied()
		if unflushed >= r.cfg.RetainBytes/2 || applied.Roster.GetVersion() != before.Roster.GetVersion() {
			unflushed = 0
			flushing.Wait()
			flushing.Go(func() { r.flush(applied.Index) })
		}
	}
	return nil
}

// flush reports through the loop, so that Raft knows that an entry is applied before
// it can be cut. Before a campaign Raft reads all the others, and panics if one is gone.
func (r *replica) flush(index uint64) {
	if err := r.folder.store.Flush(r.ctx); err == nil {
		r.post(func() { r.noteFlushed(index) })
	} else if !errors.Is(err, store.ErrReplaced) {
		r.end(err)
	}
}

func (r *replica) noteFlushed(index uint64) { r.flushed.Store(max(index, r.flushed.Load())) }

func (f *folder) apply(entry *raftpb.Entry, outcomes *[]outcome) error {
	return f.store.Apply(entry.GetIndex(), func(db pebble.Reader, batch *pebble.Batch) (*pb.QuorumApplied, error) {
		at := &pb.QuorumApplied{Index: entry.GetIndex(), Term: entry.GetTerm(), Roster: f.store.Applied().Roster}
		switch change, err := rosterChangeOf(entry); {
		case err != nil:
			return nil, err
		case change != nil:
			if change.BaseVersion == 0 || change.BaseVersion == at.Roster.GetVersion() {
				at.Roster = changed(at.Roster, change, at.Index)
			}
		case len(entry.Data) >= idSize && at.Roster.GetSuccessor() != "":
			*outcomes = append(*outcomes, outcome{id: binary.BigEndian.Uint64(entry.Data), err: retirement(at.Roster.Successor)})
		case len(entry.Data) >= idSize:
			result, err := f.cfg.StateMachine.Apply(db, batch, entry.Data[idSize:])
			if err != nil {
				return nil, fmt.Errorf("apply entry %d: %w", at.Index, err)
			}
			*outcomes = append(*outcomes, outcome{id: binary.BigEndian.Uint64(entry.Data), result: result})
		}
		return at, nil
	})
}

// noteApplied brings the loop, and Raft's configuration, up to the database.
func (r *replica) noteApplied(at *pb.QuorumApplied) {
	if at.Index > r.applied.Index {
		r.applied, r.copying = at, ""
	}
	if at.Roster.GetVersion() > r.roster.GetVersion() {
		for _, change := range confChanges(r.roster, at.Roster) {
			r.raft.ApplyConfChange(change)
		}
		if !r.votes() {
			r.promotedAt = at.Roster.Version
		}
		r.roster = at.Roster
		r.hear()
	}
}

// rosterEntry wraps a change so that Raft treats it as one of configuration, and
// allows only one at a time. What Raft applies is worked out by confChanges.
func rosterEntry(change *pb.QuorumRosterChange) (*raftpb.Entry, error) {
	context, err := proto.Marshal(change)
	if err != nil {
		return nil, err
	}
	data, err := proto.Marshal(&raftpb.ConfChangeV2{
		Changes: []*raftpb.ConfChangeSingle{{Type: raftpb.ConfChangeUpdateNode.Enum()}},
		Context: context,
	})
	return &raftpb.Entry{Type: raftpb.EntryConfChangeV2.Enum(), Data: data}, err
}

// rosterChangeOf returns nil for an entry of another kind.
func rosterChangeOf(entry *raftpb.Entry) (*pb.QuorumRosterChange, error) {
	if entry.GetType() != raftpb.EntryConfChangeV2 {
		return nil, nil
	}
	wrapper, change := new(raftpb.ConfChangeV2), new(pb.QuorumRosterChange)
	if err := proto.Unmarshal(entry.Data, wrapper); err != nil {
		return nil, err
	}
	return change, proto.Unmarshal(wrapper.Context, change)
}
