package quorum

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/lanternfeed/ebb/internal/quorum/store"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Two databases at the same position in the log hold the same keys and values, however their files differ. So when no
// sound one is left, a node brings its own to the position of a peer's damaged copy, and takes each key from either.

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
	if term, err := f.log.Term(s.at.Index); err != nil || term != s.at.Term {
		return fmt.Errorf("the log lacks entry %d, where the copy ends", s.at.Index)
	}
	other, dir := f.cfg.path(spareDir), f.cfg.path(splicedDir)
	err := cfg.Splice(ctx, other, dir)
	if !errors.Is(err, store.ErrBehind) {
		return err
	}
	if f.store, err = store.OpenBeside(cfg, other, f.cfg.WrittenOnce); err != nil {
		return err
	}
	if err := errors.Join(f.replay(s.at.Index), closeOnce(&f.store)); err != nil {
		return err
	}
	return cfg.Splice(ctx, other, dir)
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
