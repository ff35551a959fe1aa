package quorum

import (
	"errors"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// raftStorage is Raft's view of the folder. Only the loop calls it.
type raftStorage struct {
	*raftlog.Log
	r *replica
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hard := s.r.hard
	return &raftpb.HardState{Term: &hard.Term, Vote: &hard.Vote, Commit: &hard.Commit}, confState(s.r.roster), nil
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.Base() + 1, nil }

func (s raftStorage) LastIndex() (uint64, error) { return s.Last().Index, nil }

// Snapshot only describes one. The data is gathered when it is sent.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) { return snapshotOf(s.r.applied), nil }

func snapshotOf(at *pb.QuorumApplied) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(at.Index), Term: new(at.Term), ConfState: confState(at.Roster)}}
}

func snapshotPosition(s *raftpb.Snapshot) raftlog.Position {
	return raftlog.Position{Term: s.GetMetadata().GetTerm(), Index: s.GetMetadata().GetIndex()}
}

// readFault unwinds the loop when the log cannot be read. Raft would panic on the
// error anyway, in a way that could not be told from a bug.
type readFault struct{ err error }

// Entries gives none that have been applied once reading has taken half of this tick, so that heartbeats leave on time.
// Raft wants those only for a node that is behind, and asks again at that node's next answer.
func (s raftStorage) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if lo > s.Base() && lo <= s.r.applied.Index && s.r.readFor > s.r.cfg.tick/2 {
		return nil, nil
	}
	began := time.Now()
	entries, err := s.Log.Entries(lo, hi, maxSize)
	s.r.readFor += time.Since(began)
	if err != nil && !errors.Is(err, raft.ErrCompacted) && !errors.Is(err, raft.ErrUnavailable) {
		panic(readFault{err})
	}
	return entries, err
}

func recoverReadFault(err *error) {
	switch p := recover().(type) {
	case nil:
	case readFault:
		*err = p.err
	default:
		panic(p)
	}
}

// raftLogger passes on Raft's commentary at the debug level. Its panics still panic.
func raftLogger(log *slog.Logger) raft.Logger {
	return &raft.DefaultLogger{Logger: slog.NewLogLogger(log.Handler(), slog.LevelDebug)}
}
