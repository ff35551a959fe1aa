package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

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
		if r.node.noteDamage(r.folder, err); err == nil {
			r.node.damaged.Raise() // What an earlier process had fetched is of no use.
		}
		rest := scanTicks * r.cfg.tick
		if store.Unreadable(err) { // That may pass.
			rest = stallTicks * r.cfg.tick
		}
		select {
		case <-r.ctx.Done():
			return nil
		case <-r.accused:
		case <-time.After(max(rest, 10*time.Since(began))):
		}
	}
}

// scanLater returns a function that begins one scan in the background, and one that ends it.
func (n *Node) scanLater(ctx context.Context, f *folder) (begin, end func()) {
	ctx, cancel := context.WithCancel(ctx)
	var scanning sync.WaitGroup
	begin = sync.OnceFunc(func() { scanning.Go(func() { n.noteDamage(f, f.store.Scan(ctx)) }) })
	return begin, func() {
		cancel()
		scanning.Wait()
	}
}

func (heard statuses) someDamaged(cluster uint64) bool {
	return first(maps.Values(heard), func(s *pb.QuorumStatus) bool {
		return s.Cluster == cluster && s.State == pb.QuorumState_QUORUM_STATE_DISK_FAILED && s.Committed != nil
	}) != nil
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
		if n.damage.Load() == nil {
			n.cfg.discard(spareCacheDir)
		}
	}
}

// mend copies the database of a node that can help, and says whether that has taken the place of this one's.
func (n *Node) mend(evenDamaged bool) bool {
	d := n.damage.Load()
	if d == nil {
		return false
	}
	c := copier{node: n, own: d.own, dir: n.cfg.path(spareDir), cacheDir: spareCacheDir, evenDamaged: evenDamaged}
	c.lenders = func(heard statuses) []string {
		quickestDisk := func(a, b string) int { return cmp.Compare(heard[a].SyncMs, heard[b].SyncMs) }
		return slices.DeleteFunc(slices.SortedFunc(maps.Keys(heard), quickestDisk), func(addr string) bool {
			peer := heard[addr]
			closed := peer.State == pb.QuorumState_QUORUM_STATE_DISK_FAILED // It does not say how far its database reaches.
			short := peer.AppliedIndex < max(d.base.GetIndex(), 1) && (!closed || !evenDamaged)
			// The copy is checked again, since the node may name a roster that it has merely heard of.
			return short || peer.Cluster != d.own.Cluster || sameHistory(d.own, peer.Roster) != nil || n.damage.Load() == nil
		})
	}
	return c.tryEach(func(addr string) error {
		at, err := c.fetch(n.closing, addr)
		if err == nil && !n.reopenWith(&spare{d.own.Cluster, at, evenDamaged, make(chan bool, 1)}) {
			err = errors.New("the log does not continue from it")
		}
		if n.closing.Err() != nil { // The copy may be in use.
			return err
		}
		if n.cfg.discard(spareDir, splicedDir); err != nil {
			n.cfg.Logger.Warn("copying a database failed", "from", addr, "error", err)
			n.makeRoom(d.own, err)
		}
		return err
	})
}

// sameHistory fails unless a database that has this roster may stand in for that of own's node. A damaged database cannot say how
// many seats its group has, and a single node shares its history's number with a group that an earlier version grew from it.
func sameHistory(own *pb.QuorumIdentity, roster *pb.QuorumRoster) error {
	if alone(roster) || len(own.Solos) > 0 {
		return errors.New("one of the two is a group of one, which holds another history")
	}
	return nil
}

// forgetSolos drops the marks that version 0.3 left on a single node, if its group has grown since.
func (f *folder) forgetSolos() error {
	if alone(f.roster()) || len(f.identity.Load().Solos) == 0 {
		return nil
	}
	return f.setIdentity(func(i *pb.QuorumIdentity) { i.Solos = nil })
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

// lend sends this node's database to one whose own is behind or damaged, and that holds some of its tables.
func (n *Node) lend(ctx context.Context, request *pb.QuorumCopyRequest, held map[string]bool, send func(*pb.QuorumChunk) error) error {
	s := n.latest()
	f := s.folder
	switch d := n.damage.Load(); {
	case d != nil && (!request.EvenDamaged || n.splicing.Load()):
		return d.cause
	case f == nil && d != nil && d.own.Cluster == request.Cluster:
		return n.lendClosed(held, send)
	case f == nil:
		return ErrNotReady
	case f.identity.Load().Cluster != request.Cluster:
		return fmt.Errorf("%w: this node belongs to another cluster", errRefused)
	}
	err := f.store.Send(ctx, held, send)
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
