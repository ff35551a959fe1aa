package quorum

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	"github.com/lanternfeed/ebb/internal/quorum/store"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// format is the version of a node's folder.
	format = 1
	// retiredFormat differs only in its number, which makes earlier versions refuse a folder that has been imported.
	retiredFormat = 1000 + format
)

// What a node's folder holds.
const (
	lockFile     = "LOCK"
	markPrefix   = "OPENED-"
	identityFile = "IDENTITY"
	droppedFile  = "DROPPED"
	scratchFile  = "scratch"
	syncedFile   = "SYNCED"
	spareDir     = "spare"
	splicedDir   = "spliced"
	lentDir      = "lent"
	logDir       = "log"
	stateDir     = "state"
)

// errWrongFolder marks a folder that is sound, but not this node's to use.
var errWrongFolder = errors.New("cannot use this folder")

// folder is a node's open files. After any disk error it is closed and opened again.
type folder struct {
	cfg      *Config
	identity atomic.Pointer[pb.QuorumIdentity] // immutable; replaced by setIdentity
	receipts receipts
	log      *raftlog.Log
	store    *store.Store
}

// randomID is never zero, nor one of the two largest values, which Raft reserves.
func randomID() uint64 { return rand.Uint64()>>1 | 1 }

func newFolder(cfg *Config) *folder {
	return &folder{cfg: cfg, receipts: receipts{fs: cfg.FS, path: cfg.path(syncedFile)}}
}

// openLog opens all but the database. If it or openStore fails, the folder must be closed.
func (f *folder) openLog() (err error) {
	cfg := f.cfg
	if err := f.finishEmptying(); err != nil {
		return err
	}
	// A cheap trial first: a disk that keeps failing is tried again and again.
	if err := raftlog.WriteFile(cfg.FS, cfg.path(scratchFile), []byte("trial")); err != nil {
		return err
	}
	if err := f.loadIdentity(); err != nil {
		return err
	}
	if err := raftlog.Mend(cfg.FS, cfg.path(logDir), cfg.Logger); err != nil {
		return err
	}
	f.log, err = raftlog.Open(cfg.FS, cfg.path(logDir), cfg.RetainBytes/8)
	return err
}

// takeSpare puts s in the place of the database, if the log continues from it. The node may have led alone since s was fetched.
func (f *folder) takeSpare(ctx context.Context, s *spare) (taken bool, err error) {
	if s == nil || s.cluster != f.identity.Load().Cluster || s.at.Index < f.log.Base() || sameHistory(f.identity.Load(), s.at.Roster) != nil {
		return false, nil
	}
	dir := spareDir
	if s.damaged {
		if err := f.splice(ctx, s); err != nil {
			f.cfg.Logger.Warn("cannot make a sound database out of two damaged ones", "error", err)
			return false, nil
		}
		dir = splicedDir
	}
	f.cfg.discard(snapshotCacheDir, spareCacheDir)
	err = f.cfg.storeConfig(nil).Replace(f.cfg.path(dir))
	return err == nil, err
}

// openStore calls failed, from any goroutine, if the disk fails in the background.
func (f *folder) openStore(failed func(error)) (err error) {
	if f.store, err = store.Open(f.cfg.storeConfig(failed)); err != nil {
		return err
	}
	if err := f.align(); err != nil {
		return err
	}
	return f.checkReceipts()
}

func (c *Config) storeConfig(failed func(error)) store.Config {
	return store.Config{FS: store.LinksOptional(c.FS), Dir: c.path(stateDir), Tune: c.Tune, Load: c.StateMachine.Load, Failed: failed, Logger: c.Logger}
}

func (c *Config) path(name string) string { return c.FS.PathJoin(c.Dir, name) }

func (f *folder) loadIdentity() error {
	path := f.cfg.path(identityFile)
	data, err := raftlog.ReadFile(f.cfg.FS, path)
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := f.cfg.FS.Stat(f.cfg.path(logDir)); err == nil {
			return fmt.Errorf("%w: %s is missing", raftlog.ErrCorrupt, path)
		}
		return f.setIdentity(func(i *pb.QuorumIdentity) { i.Id = randomID() })
	} else if err != nil {
		return err
	}
	f.identity.Store(new(pb.QuorumIdentity))
	switch _, whole := raftlog.ReadFrame(data, f.identity.Load()); {
	case !whole:
		return fmt.Errorf("%w: %s has a bad checksum", raftlog.ErrCorrupt, path)
	case f.identity.Load().Format != format && f.identity.Load().Format != retiredFormat:
		return fmt.Errorf("%w: %s is in format %d, and this build reads format %d", errWrongFolder, f.cfg.Dir, f.identity.Load().Format, format)
	case f.identity.Load().Group != f.cfg.Group:
		return fmt.Errorf("%w: %s belongs to the group %q, not %q", errWrongFolder, f.cfg.Dir, f.identity.Load().Group, f.cfg.Group)
	}
	return raftlog.SyncDir(f.cfg.FS, f.cfg.Dir) // a killed process may have left the rename unsynced
}

// setIdentity changes the identity, atomically and durably.
func (f *folder) setIdentity(change func(*pb.QuorumIdentity)) error {
	identity := &pb.QuorumIdentity{Format: format, Group: f.cfg.Group}
	proto.Merge(identity, f.identity.Load())
	change(identity)
	data, err := raftlog.AppendFrame(nil, identity)
	if err != nil {
		return err
	}
	if err := raftlog.ReplaceFile(f.cfg.FS, f.cfg.path(scratchFile), f.cfg.path(identityFile), data); err != nil {
		return err
	}
	f.identity.Store(identity)
	return nil
}

// found makes the node a founder of a group.
func (f *folder) found(cluster uint64, forks []*pb.QuorumFork, founders *pb.QuorumRoster) error {
	if err := f.setIdentity(func(i *pb.QuorumIdentity) { i.Cluster, i.Forks, i.AdmittedBy = cluster, forks, founders }); err != nil {
		return err
	}
	return f.align()
}

// fork moves the node to a cluster that continues its own.
func (f *folder) fork(cluster uint64, forks []*pb.QuorumFork) error {
	return f.setIdentity(func(i *pb.QuorumIdentity) { i.Cluster, i.Forks, i.Owed = cluster, forks, origin(forks) })
}

// owe saves that an entry is committed, if the log lacks it. So a restart does not hide the loss of its other copies.
func (f *folder) owe(committed raftlog.Position) error {
	if committed.Compare(later(f.log.Last(), positionOf(f.identity.Load().Owed))) <= 0 {
		return nil
	}
	return f.setIdentity(func(i *pb.QuorumIdentity) { i.Owed = wirePosition(committed) })
}

// align makes the log continue from the database, finishing a founding or the
// installation of a snapshot, either of which a crash may have cut short.
func (f *folder) align() error {
	if founders := f.identity.Load().AdmittedBy; founders.GetVersion() == founding && f.store.Applied().Index == 0 {
		if err := errors.Join(f.applyFounding(founders), f.store.Flush(context.Background())); err != nil {
			return err
		}
	}
	applied := f.store.Applied()
	if base := f.log.Base(); applied.Index < base {
		return fmt.Errorf("%w: it ends at entry %d, and the log starts after %d", store.ErrDamaged, applied.Index, base)
	}
	if term, err := f.log.Term(applied.Index); err == nil && term == applied.Term {
		return nil
	}
	return f.log.Restart(f.hardState(applied.Term), raftlog.Position{Term: applied.Term, Index: applied.Index})
}

func (f *folder) applyFounding(founders *pb.QuorumRoster) error {
	return f.store.Apply(founding, func(pebble.Reader, *pebble.Batch) (*pb.QuorumApplied, error) {
		return &pb.QuorumApplied{Index: founding, Term: founding, Roster: founders}, nil
	})
}

// hardState returns the saved one, advanced to at least term and to what has been applied.
func (f *folder) hardState(term uint64) raftlog.HardState {
	hard := f.log.HardState()
	if term > hard.Term {
		hard.Term, hard.Vote = term, 0
	}
	hard.Commit = max(hard.Commit, f.store.Applied().Index)
	return hard
}

// roster returns the newest roster on disk.
func (f *folder) roster() *pb.QuorumRoster {
	return newer(f.identity.Load().AdmittedBy, f.store.Applied().Roster)
}

// status describes the node as far as its disk can.
func (f *folder) status(state pb.QuorumState) *pb.QuorumStatus {
	last, terms := f.log.Last(), f.log.Terms()
	return &pb.QuorumStatus{
		Addr: f.cfg.Addr, Cluster: f.identity.Load().Cluster, Id: f.identity.Load().Id, State: state,
		Term: f.log.HardState().Term, LastTerm: last.Term, LastIndex: last.Index, AppliedIndex: f.store.Applied().Index,
		Roster: f.roster(), AdmittedBy: f.identity.Load().AdmittedBy, Forks: f.identity.Load().Forks,
		Committed: entryAt(&terms, f.hardState(0).Commit), Peers: f.cfg.Peers, CanRetire: true, GivenId: f.cfg.ID.Known(),
	}
}

// close can lose nothing: the log is synced, and the database is rebuilt from it.
func (f *folder) close() {
	db, log := f.store, f.log // Late callers still read the fields.
	if err := errors.Join(closeOnce(&f.receipts.file), closeOnce(&db), closeOnce(&log)); err != nil {
		f.cfg.Logger.Debug("closing the folder", "error", err)
	}
}

// closeOnce closes what is open, if anything, and leaves nil in its place.
func closeOnce[T io.Closer](open *T) error {
	var none T
	if any(*open) == any(none) {
		return nil
	}
	defer func() { *open = none }()
	return (*open).Close()
}
