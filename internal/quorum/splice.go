package quorum

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternfeed/ebb/internal/quorum/store"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Two databases at the same position in the log hold the same keys and values, however their files differ. So when no
// sound one is left, a node brings its own to the position of a peer's damaged copy, and takes each key from either.
// An older copy can still give the keys that the log has not changed since.

// mendFromDamaged says whether a splice worked. It begins at a random time, so that two nodes do not refuse each other.
func (n *Node) mendFromDamaged() bool {
	if !n.sleep(n.closing, rand.N[time.Duration](stallTicks)) {
		return false
	}
	n.splicing.Store(true)
	defer n.splicing.Store(false)
	return n.mend(true)
}

// splice makes a sound database in splicedDir out of the folder's, which must not be open, and s.
func (f *folder) splice(ctx context.Context, s *spare) error {
	cfg := f.cfg.storeConfig(func(error) {})
	if !f.logHas(s.at) {
		return fmt.Errorf("the log lacks entry %d, where the copy ends", s.at.Index)
	}
	other, dir := f.cfg.path(spareDir), f.cfg.path(splicedDir)
	err := cfg.Splice(ctx, other, dir, func(older pebble.Reader, at, later *pb.QuorumApplied) ([]pebble.KeyRange, error) {
		if later.Index == s.at.Index {
			return nil, errOlder
		}
		return f.unchanged(older, at, later)
	})
	if !errors.Is(err, errOlder) {
		return err
	}
	// At the same position, every key can come from either.
	if f.store, err = store.OpenBeside(cfg, other, f.cfg.WrittenOnce); err == nil {
		err = errors.Join(f.replay(s.at.Index), closeOnce(&f.store))
	}
	if failed := cfg.Splice(ctx, other, dir, f.unchanged); failed != nil {
		return errors.Join(err, failed)
	}
	return nil
}

var errOlder = errors.New("the database is behind the other")

func (f *folder) logHas(at *pb.QuorumApplied) bool {
	term, err := f.log.Term(at.Index)
	return err == nil && term == at.Term
}

// unchanged is a [store.Unchanged] that asks the state machine about the log between the two positions.
func (f *folder) unchanged(older pebble.Reader, at, later *pb.QuorumApplied) ([]pebble.KeyRange, error) {
	if !f.logHas(at) || !f.logHas(later) || f.cfg.Unchanged == nil {
		return nil, fmt.Errorf("the databases end at entries %d and %d", at.Index, later.Index)
	}
	return f.cfg.Unchanged(older, func(visit func(proposal []byte)) error {
		for next := at.Index + 1; next <= later.Index; {
			entries, err := f.log.Entries(next, later.Index+1, batchBytes)
			if err != nil {
				return err
			}
			for _, entry := range entries {
				if entry.GetType() == raftpb.EntryNormal && len(entry.Data) >= idSize {
					visit(entry.Data[idSize:])
				}
			}
			next += uint64(len(entries))
		}
		return nil
	})
}

// lendClosed sends a database that is too damaged to load, to one node at a time.
func (n *Node) lendClosed(held map[string]bool, send func(*pb.QuorumChunk) error) (err error) {
	if !n.lending.TryLock() {
		return ErrNotReady
	}
	defer n.lending.Unlock()
	cfg, dir := n.cfg.storeConfig(nil), n.cfg.path(lentDir)
	defer func() { err = errors.Join(err, cfg.FS.RemoveAll(dir)) }()
	n.opening.Lock()
	if err = ErrNotReady; n.latest().folder == nil {
		err = cfg.Link(dir)
	}
	if n.opening.Unlock(); err != nil {
		return err
	}
	return cfg.SendFolder(dir, held, send)
}
