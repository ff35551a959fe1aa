package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/quorum/store"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A database holds only what the log has committed, so any node's can stand in for another's that
// is damaged, as long as the log reaches back to it. The node keeps its log, its id and its vote.
// That needs no leader and no majority, and costs the group none of its tolerance of lost disks.

// damage is what is wrong with a node's database, and what a replacement must fit.
type damage struct {
	cause error
	own   *pb.QuorumIdentity
	base  *pb.QuorumPosition // of the log
}

// repair is what to do to the folder when it is next opened.
type repair struct {
	spare *spare
	empty bool
}

// spare is a peer's database in spareDir, waiting for the folder to be opened again.
type spare struct {
	cluster uint64
	at      *pb.QuorumApplied
	damaged bool
	taken   chan bool // buffered
}

// noteDamage has the database replaced, if err says that it is damaged.
func (n *Node) noteDamage(f *folder, err error) {
	if f.log == nil || !errors.Is(err, store.ErrDamaged) || n.anchor.check() != nil {
		return
	}
	if n.damage.Swap(&damage{err, f.identity.Load(), entryAt(new(f.log.Terms()), f.log.Base())}) == nil {
		n.cfg.Logger.Error("the database is damaged: copying it again once another node has a sound one", "error", err)
	}
	n.damaged.Raise()
}

// scanLoop looks for damage in tables that nothing else reads, before it has reached every copy.
// With its rests it takes about a hundredth of a core and of the disk.
func (r *replica) scanLoop() error {
	beforeOpening := r.node.damage.Load()
	for {
		began, suspected := time.Now(), r.node.damage.Load()
		err := r.folder.store.Scan(r.ctx)
		// A scan reads only tables. Opening the database has read the rest.
		refuted := err == nil && suspected != nil && (suspected == beforeOpening || store.Unreadable(suspected.cause))
		if refuted && r.node.damage.CompareAndSwap(suspected, nil) {
			r.cfg.Logger.Info("the database is sound after all")
		}
		r.node.noteDamage(r.folder, err)
		rest := scanTicks * r.cfg.tick
		if store.Unreadable(err) { // That may pass.
			rest = stallTicks * r.cfg.tick
		}
		if !wait.Sleep(r.ctx, max(rest, 10*time.Since(began))) {
			return nil
		}
	}
}

func (n *Node) mendLoop() {
	for {
		select {
		case <-n.closing.Done():
			return
		case <-n.damaged:
		}
		// A splice stops the node for a while, and may never work, so it comes late and ever more seldom.
		for round, spliceAt := 1, hungTicks/stallTicks; n.damage.Load() != nil && !n.mend(false); round++ {
			if round == spliceAt {
				if spliceAt *= 2; n.mendFromDamaged() {
					break
				}
			}
			if !n.sleep(n.closing, stallTicks) {
				return
			}
		}
	}
}

// mend tries each node that can help, and says whether one did.
func (n *Node) mend(evenDamaged bool) bool {
	heard := n.peers.heard()
	quickestDisk := func(a, b string) int { return cmp.Compare(heard[a].SyncMs, heard[b].SyncMs) }
	for _, addr := range slices.SortedFunc(maps.Keys(heard), quickestDisk) {
		d, peer := n.damage.Load(), heard[addr]
		if d == nil || peer.Cluster != d.own.Cluster {
			continue
		}
		closed := peer.State == pb.QuorumState_QUORUM_STATE_DISK_FAILED // It does not say how far its database reaches.
		if peer.AppliedIndex < max(d.base.GetIndex(), 1) && (!closed || !evenDamaged) {
			continue
		}
		at, err := n.fetch(addr, d.own, peer, evenDamaged)
		taken := err == nil && n.reopenWith(&spare{peer.Cluster, at, evenDamaged, make(chan bool, 1)})
		if n.closing.Err() != nil { // The copy may be in use.
			return taken
		}
		if err = errors.Join(err, n.cfg.removeSpares()); taken {
			return true
		}
		n.cfg.Logger.Warn("copying a database failed", "from", addr, "error", err)
		n.makeRoom(d.own, err)
	}
	return false
}

func (c *Config) removeSpares() error {
	return errors.Join(c.FS.RemoveAll(c.path(spareDir)), c.FS.RemoveAll(c.path(splicedDir)))
}

// fetch copies a node's database into spareDir, and checks it unless it may be damaged. It fails for one of another history.
func (n *Node) fetch(addr string, own *pb.QuorumIdentity, peer *pb.QuorumStatus, evenDamaged bool) (at *pb.QuorumApplied, err error) {
	if err := sameHistory(own, peer.Roster); err != nil { // This only spares the copy: the node may name a roster that it has merely heard of.
		return nil, err
	}
	ctx, cancel := context.WithCancel(n.closing)
	defer cancel()
	stream, err := n.borrow(ctx, addr, &pb.QuorumCopyRequest{Group: n.cfg.Group, Cluster: peer.Cluster, EvenDamaged: evenDamaged})
	if err != nil {
		return nil, err
	}
	next := n.unlessSilent(stream.Recv, cancel)
	if evenDamaged {
		at, err = n.cfg.storeConfig(nil).ReceiveDamaged(n.cfg.path(spareDir), next)
	} else {
		at, err = n.cfg.storeConfig(nil).Receive(ctx, n.cfg.path(spareDir), next)
	}
	if err != nil {
		return nil, err
	}
	return at, sameHistory(own, at.Roster)
}

var errSilentLender = errors.New("it answers, but sends nothing: its disk may hang")

// unlessSilent calls cancel if recv takes too long. It waits longer after each time, since a disk may only be slow.
func (n *Node) unlessSilent(recv func() (*pb.QuorumChunk, error), cancel func()) func() (*pb.QuorumChunk, error) {
	return func() (*pb.QuorumChunk, error) {
		silence := time.AfterFunc(time.Duration(1+n.silentLenders.Load())*hungTicks*n.cfg.tick, cancel)
		chunk, err := recv()
		if !silence.Stop() {
			n.silentLenders.Add(1)
			return nil, errSilentLender
		}
		return chunk, err
	}
}

// borrow asks a node for its database, until ctx ends.
func (n *Node) borrow(ctx context.Context, addr string, request *pb.QuorumCopyRequest) (pb.Quorum_CopyClient, error) {
	client, err := n.peers.dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return client.Copy(ctx, request)
}

// reopen ends the session, and has the next one begin with a repair.
func (n *Node) reopen(next repair) {
	if r, _, err := n.running(); err == nil {
		r.resign()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.repair.spare == nil { // A copy in hand needs no room.
		n.repair = next
	}
	n.session.end(errReopen)
}

// reopenWith says whether the next session took s.
func (n *Node) reopenWith(s *spare) (taken bool) {
	n.reopen(repair{spare: s})
	select {
	case taken = <-s.taken:
	case <-n.closing.Done():
	}
	return taken
}

// lend sends this node's database to one whose own is damaged.
func (n *Node) lend(ctx context.Context, request *pb.QuorumCopyRequest, send func(*pb.QuorumChunk) error) error {
	s := n.latest()
	f := s.folder
	switch d := n.damage.Load(); {
	case d != nil && (!request.EvenDamaged || n.splicing.Load()):
		return d.cause
	case f == nil && d != nil && d.own.Cluster == request.Cluster:
		return n.lendClosed(send)
	case f == nil:
		return ErrNotReady
	case f.identity.Load().Cluster != request.Cluster:
		return fmt.Errorf("%w: this node belongs to another cluster", errRefused)
	}
	err := f.store.Send(ctx, send)
	if s.ctx.Err() == nil { // Otherwise the database may have been replaced.
		n.noteDamage(f, err)
	}
	return err
}

// replayFor brings the database, during start-up, to where a damaged node's log begins.
// That node waits for a copy that reaches so far, and start-up may be waiting for that node.
func (f *folder) replayFor(heard statuses) error {
	for _, s := range heard {
		goal := positionOf(s.Committed)
		if term, err := f.log.Term(goal.Index); err != nil || term != goal.Term || f.store.Applied().Index >= goal.Index ||
			s.State != pb.QuorumState_QUORUM_STATE_DISK_FAILED || s.Cluster != f.identity.Load().Cluster {
			continue
		}
		if err := f.replay(goal.Index); err != nil {
			return err
		}
	}
	return nil
}

// replay applies the log up to an entry that is committed.
func (f *folder) replay(index uint64) error {
	for f.store.Applied().Index < index {
		entries, err := f.log.Entries(f.store.Applied().Index+1, index+1, batchBytes)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if err := f.apply(entry, new([]outcome)); err != nil {
				return err
			}
		}
	}
	// A replica takes the database that it starts with to be durable, and cuts the log by it.
	return f.store.Flush(context.Background())
}
