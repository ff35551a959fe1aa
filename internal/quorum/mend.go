package quorum

import (
	"context"
	"errors"
	"fmt"

	"github.com/lanternfeed/ebb/internal/quorum/store"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A database holds only what the log has committed, so any node's can stand in for another's that
// is damaged, as long as the log reaches back to it. The node keeps its log, its id and its vote.
// That needs no leader and no majority, and costs the group none of its tolerance of lost disks.

// damage is what is wrong with a node's database, and what a replacement must fit.
type damage struct {
	cause   error
	cluster uint64
	base    uint64 // of the log
}

// spare is a peer's database in spareDir, waiting for the folder to be opened again.
type spare struct {
	cluster, index uint64
	taken          chan bool // buffered
}

// noteDamage has the database replaced, if err says that it is damaged.
func (n *Node) noteDamage(f *folder, err error) {
	if f.log == nil || !errors.Is(err, store.ErrDamaged) {
		return
	}
	if n.damage.Swap(&damage{err, f.identity.Load().Cluster, f.log.Base()}) == nil {
		n.cfg.Logger.Error("the database is damaged: copying it again once another node has a sound one", "error", err)
	}
	n.damaged.Raise()
}

func (n *Node) mendLoop() {
	for {
		select {
		case <-n.closing.Done():
			return
		case <-n.damaged:
		}
		for n.damage.Load() != nil && !n.mend() && n.sleep(n.closing, stallTicks) {
		}
	}
}

// mend tries each node that can help, and says whether one did.
func (n *Node) mend() bool {
	for addr, peer := range n.peers.heard() {
		if d := n.damage.Load(); peer.Cluster != d.cluster || peer.AppliedIndex == 0 || peer.AppliedIndex < d.base {
			continue
		}
		at, err := n.fetch(addr, peer.Cluster)
		if err == nil && n.reopenWith(&spare{peer.Cluster, at.Index, make(chan bool, 1)}) {
			return true
		}
		if err = errors.Join(err, n.cfg.FS.RemoveAll(n.cfg.path(spareDir))); n.closing.Err() == nil {
			n.cfg.Logger.Warn("copying a database failed", "from", addr, "error", err)
		}
	}
	return false
}

// fetch copies a node's database into spareDir, and checks it.
func (n *Node) fetch(addr string, cluster uint64) (*pb.QuorumApplied, error) {
	ctx, cancel := context.WithCancel(n.closing)
	defer cancel()
	client, err := n.peers.dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	stream, err := client.Copy(ctx, &pb.QuorumCopyRequest{Group: n.cfg.Group, Cluster: cluster})
	if err != nil {
		return nil, err
	}
	return n.cfg.storeConfig(nil).Receive(ctx, n.cfg.path(spareDir), stream.Recv)
}

// reopenWith ends the session, and says whether the next one took s.
func (n *Node) reopenWith(s *spare) (taken bool) {
	if r, _, err := n.running(); err == nil {
		r.resign()
	}
	n.mu.Lock()
	n.spare = s
	n.session.end(errReopen)
	n.mu.Unlock()
	select {
	case taken = <-s.taken:
	case <-n.closing.Done():
	}
	return taken
}

// lend sends this node's database to one whose own is damaged.
func (n *Node) lend(ctx context.Context, cluster uint64, send func(*pb.QuorumChunk) error) error {
	n.mu.Lock()
	f := n.session.folder
	n.mu.Unlock()
	switch d := n.damage.Load(); {
	case d != nil:
		return d.cause
	case f == nil:
		return ErrNotReady
	case f.identity.Load().Cluster != cluster:
		return fmt.Errorf("%w: this node belongs to another cluster", errRefused)
	}
	err := f.store.Send(ctx, send)
	n.noteDamage(f, err)
	return err
}
