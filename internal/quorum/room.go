package quorum

import (
	"errors"
	"io/fs"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	"github.com/lanternfeed/ebb/internal/quorum/store"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A copy of the database is made beside the old one. A node that lacks the room empties its own folder
// instead, and rejoins. It does so only while a majority of the voters, itself not counted, hold all that it does.

// covers says whether a majority of the voters, other than own's node, are sound and have applied the log up to index.
func (heard statuses) covers(own *pb.QuorumIdentity, index uint64) bool {
	roster, holding := heard.newestRoster(own.Cluster, own.AdmittedBy), 0
	for _, seat := range roster.GetSeats() {
		s := heard[seat.Addr]
		sound := s.GetState() == pb.QuorumState_QUORUM_STATE_LEADER || s.GetState() == pb.QuorumState_QUORUM_STATE_FOLLOWER
		if sound && seat.Voter && s.Cluster == own.Cluster && s.Id == seat.Id && s.AppliedIndex >= index {
			holding++
		}
	}
	return holding >= majority(len(confState(roster).Voters))
}

// makeRoom has the folder emptied if err, from copying a database, says that this would help.
func (n *Node) makeRoom(own *pb.QuorumIdentity, err error) {
	var short *store.NoRoomError
	if !errors.As(err, &short) || !n.peers.heard().covers(own, 0) {
		return
	}
	held := raftlog.FolderBytes(n.cfg.FS, n.cfg.path(stateDir)) + raftlog.FolderBytes(n.cfg.FS, n.cfg.path(logDir))
	if short.Free+held >= short.Need {
		n.reopen(repair{empty: true})
	}
}

// emptyIfCovered must be called before the database is opened. The log has stopped, so the others soon pass its end.
func (n *Node) emptyIfCovered(f *folder) error {
	for waited := 0; !n.peers.heard().covers(f.identity.Load(), f.log.Last().Index); waited++ {
		if waited == stallTicks || !n.sleep(n.closing, 1) {
			return nil
		}
	}
	n.cfg.Logger.Warn("no room for a second copy of the database: dropping this one, all of which a majority holds, and rejoining")
	// The rename is the one step that counts. If a crash follows it, the next start does the rest.
	if err := errors.Join(f.log.Close(), n.cfg.FS.Rename(n.cfg.path(identityFile), n.cfg.path(droppedFile))); err != nil {
		return err
	}
	n.damage.Store(nil)
	f.log = nil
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
