package quorum

import (
	"context"
	"errors"
	"io/fs"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	"github.com/lanternfeed/ebb/internal/quorum/store"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A copy of the database is made beside the old one. A node that lacks the room empties its own folder
// instead, and rejoins. It does so only while a majority of the voters, itself not counted, hold all that it does.

// covers says whether a majority of the voters, other than own's node, are sound and have applied its log up to index.
func (heard statuses) covers(own *pb.QuorumIdentity, index uint64) bool {
	return mostVoters(heard.newestRoster(own.Cluster, own.AdmittedBy), func(seat *pb.QuorumSeat) bool {
		s := heard[seat.Addr]
		return soundVoter(s, own.Cluster) && s.Id == seat.Id && s.AppliedIndex >= index
	})
}

func soundVoter(s *pb.QuorumStatus, cluster uint64) bool {
	return (s.GetState() == pb.QuorumState_QUORUM_STATE_LEADER || s.GetState() == pb.QuorumState_QUORUM_STATE_FOLLOWER) && s.Cluster == cluster
}

// makeRoom has the folder emptied if err, from copying a database, says that this would help.
func (n *Node) makeRoom(own *pb.QuorumIdentity, err error) {
	var short *store.NoRoomError
	if errors.As(err, &short) && n.peers.heard().covers(own, 0) && short.Free+n.cfg.heldBytes() >= short.Need {
		n.reopen(repair{empty: true})
	}
}

func (c *Config) heldBytes() uint64 {
	return raftlog.FolderBytes(c.FS, c.path(stateDir)) + raftlog.FolderBytes(c.FS, c.path(logDir))
}

// awaitCover says whether the others soon cover a node whose log has stopped at index.
func (n *Node) awaitCover(own *pb.QuorumIdentity, index uint64) bool {
	for waited := 0; !n.peers.heard().covers(own, index); waited++ {
		if waited == stallTicks || !n.sleep(n.closing, 1) {
			return false
		}
	}
	return true
}

// dropIdentity is the one step of emptying that counts. The next opening of the folder does the rest.
func (n *Node) dropIdentity() error {
	if err := n.cfg.FS.Rename(n.cfg.path(identityFile), n.cfg.path(droppedFile)); err != nil {
		return err
	}
	n.damage.Store(nil)
	return nil
}

// dropExpendable deletes those keys from a closed folder that has filled its disk, and reports whether there were any.
// The room to note that in comes from the log that the database already covers.
func (n *Node) dropExpendable() bool {
	if len(n.cfg.Expendable) == 0 || n.damage.Load() != nil || n.anchor.lock == nil {
		return false
	}
	db := n.cfg.storeConfig(nil)
	index, found, err := db.Survey(n.cfg.Expendable)
	if err != nil || !found {
		return false
	}
	if err = raftlog.CompactClosed(n.cfg.FS, n.cfg.path(logDir), index); err == nil {
		err = db.Excise(n.closing, n.cfg.Expendable)
	}
	n.cfg.Logger.Warn("the disk is full: deleting what can be made again", "error", err)
	return err == nil
}

// dropIfOutdated empties a closed folder that has filled its disk, once the group's database is clearly smaller.
// Such a node has no room to apply the deletions that made it so.
func (n *Node) dropIfOutdated() {
	f, held := newFolder(&n.cfg), n.cfg.heldBytes()
	if usage, err := n.cfg.FS.GetDiskUsage(n.cfg.Dir); err != nil || held <= usage.TotalBytes/2 || f.loadIdentity() != nil {
		return
	}
	// What this process has acknowledged is under its floor, and the others' answers are newer than any earlier process.
	own, heard, index, lender := f.identity.Load(), n.peers.heard(), uint64(0), ""
	if n.floor != nil {
		index = n.floor.log.Index
	}
	for addr, s := range heard {
		if s.Cluster == own.Cluster {
			if index = max(index, s.LastIndex); s.State == pb.QuorumState_QUORUM_STATE_FOLLOWER {
				lender = addr
			}
		}
	}
	if size := n.sizeOfCopy(lender, own.Cluster); size > 0 && size < held-held/8 && n.awaitCover(own, index) {
		n.cfg.Logger.Warn("the disk is full, and the group's database has shrunk: dropping this one, all of which a majority holds, and rejoining", "error", n.dropIdentity())
	}
}

// sizeOfCopy returns the size of a node's database, or zero if it does not say.
func (n *Node) sizeOfCopy(addr string, cluster uint64) uint64 {
	ctx, cancel := context.WithTimeout(n.closing, probeTimeout)
	defer cancel()
	stream, err := n.borrow(ctx, addr, &pb.QuorumCopyRequest{Group: n.cfg.Group, Cluster: cluster})
	if err != nil {
		return 0
	}
	first, _ := stream.Recv()
	return first.GetTotalBytes()
}

// emptyIfCovered must be called before the database is opened.
func (n *Node) emptyIfCovered(f *folder) error {
	if !n.awaitCover(f.identity.Load(), f.log.Last().Index) {
		return nil
	}
	n.cfg.Logger.Warn("no room for a second copy of the database: dropping this one, all of which a majority holds, and rejoining")
	if err := errors.Join(closeOnce(&f.log), n.dropIdentity()); err != nil {
		return err
	}
	f.identity.Store(nil)
	return f.openLog()
}

// finishEmptying removes the data of a folder whose identity was dropped.
func (f *folder) finishEmptying() error {
	disk := f.cfg.FS
	if _, err := disk.Stat(f.cfg.path(droppedFile)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := raftlog.SyncDir(disk, f.cfg.Dir); err != nil {
		return err
	}
	for _, name := range []string{stateDir, logDir, syncedFile, droppedFile} {
		if err := errors.Join(disk.RemoveAll(f.cfg.path(name)), raftlog.SyncDir(disk, f.cfg.Dir)); err != nil {
			return err
		}
	}
	return nil
}
