// Package store keeps a replicated state machine's pebble database together with
// its position in the Raft log, and moves it whole between nodes.
//
// The database has no write-ahead log. After a crash it is as of its last flush,
// and the caller applies the rest of the Raft log again.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A database's folder is named for the snapshot that it began as. The highest is
// the live one, so that one rename installs a snapshot.
const (
	livePrefix = "db-"
	liveName   = livePrefix + "%016x"
)

// Config describes a Store.
type Config struct {
	FS  vfs.FS
	Dir string
	// Tune, if set, adjusts pebble's options.
	Tune func(*pebble.Options)
	// Load is told of each database that becomes the live one.
	Load func(pebble.Reader) error
	// Failed is told, from any goroutine, when the disk fails in the background.
	// The Store must then be closed and opened again.
	Failed func(error)
	Logger *slog.Logger

	noCompactions bool
}

// Store is safe for concurrent use, but nothing may overlap Close except reads.
type Store struct {
	cfg       Config
	live      atomic.Pointer[database]
	applied   atomic.Pointer[pb.QuorumApplied]
	compacted atomic.Uint64 // calls of Compact that have ended

	writing wait.Turn // orders Apply and Install
}

// Open opens the live database in cfg.Dir, or creates one, and removes what
// unfinished snapshots left behind.
func Open(cfg Config) (*Store, error) {
	live, err := cfg.liveDir()
	if err := errors.Join(err, raftlog.SyncDir(cfg.FS, cfg.Dir)); err != nil {
		return nil, err
	}
	if err := removeAllBut(cfg.FS, cfg.Dir, map[string]bool{cfg.FS.PathBase(live): true}); err != nil {
		return nil, err
	}
	s := &Store{cfg: cfg}
	if err := s.adopt(live); err != nil {
		return nil, err
	}
	return s, nil
}

// liveDir returns the live database's folder, which may not exist yet.
func (c Config) liveDir() (string, error) {
	names, err := raftlog.MakeAndList(c.FS, c.Dir)
	live := fmt.Sprintf(liveName, 0)
	for _, name := range names {
		if strings.HasPrefix(name, livePrefix) {
			live = max(live, name)
		}
	}
	return c.FS.PathJoin(c.Dir, live), err
}

func removeAllBut(fs vfs.FS, dir string, keep map[string]bool) (err error) {
	names, _ := fs.List(dir) // What cannot be listed only takes room.
	for _, name := range names {
		if !keep[name] {
			err = errors.Join(err, fs.RemoveAll(fs.PathJoin(dir, name)))
		}
	}
	return err
}

// Replace makes the database received in dir the one that the next Open finds. No Store may be open.
func (c Config) Replace(dir string) error {
	live, err := c.liveDir()
	if err != nil {
		return err
	}
	// The name sorts after the live one, and before that of any later snapshot.
	snapshot, count, _ := strings.Cut(strings.TrimRight(c.FS.PathBase(live), "+"), "~") // Version 0.4 added a + each time.
	repairs, _ := strconv.ParseUint(count, 16, 64)
	return c.FS.Rename(dir, c.FS.PathJoin(c.Dir, fmt.Sprintf("%s~%016x", snapshot, repairs+1)))
}

// adopt makes the database in dir the live one.
func (s *Store) adopt(dir string) error {
	db, err := s.cfg.openDatabase(dir)
	if err != nil {
		return err
	}
	applied, err := db.applied()
	if err == nil {
		err = s.cfg.Load(db.DB)
	}
	if err != nil {
		return errors.Join(db.guard.explain(err), db.shut())
	}
	context.AfterFunc(db.guard.failed, func() { s.cfg.Failed(db.guard.err()) })
	s.applied.Store(applied)
	if old := s.live.Swap(db); old != nil {
		return errors.Join(old.shut(), s.cfg.FS.RemoveAll(old.dir))
	}
	return nil
}

// Applied returns the position in the log. It must not be changed.
func (s *Store) Applied() *pb.QuorumApplied { return s.applied.Load() }

// Apply commits what write puts in its batch together with the position that it
// returns. It does nothing if a snapshot has already brought the database past index.
func (s *Store) Apply(index uint64, write func(pebble.Reader, *pebble.Batch) (*pb.QuorumApplied, error)) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if index <= s.Applied().Index {
		return nil
	}
	db := s.live.Load()
	batch := db.DB.NewBatch()
	defer batch.Close()
	applied, err := write(db.DB, batch)
	if err != nil {
		return db.guard.explain(err)
	}
	value, err := proto.Marshal(applied)
	if err != nil {
		return err
	}
	if err := batch.Set(appliedKey, value, nil); err != nil {
		return err
	}
	if err := errors.Join(batch.Commit(pebble.NoSync), db.guard.err()); err != nil {
		return err
	}
	s.applied.Store(applied)
	return nil
}

// Flush makes everything applied so far durable.
func (s *Store) Flush(ctx context.Context) error {
	db := s.live.Load()
	return db.use(ctx, db.flush)
}

// View calls read with a snapshot of the database, and ends read's context if the database must close.
func (s *Store) View(ctx context.Context, read func(context.Context, pebble.Reader) error) error {
	db, compacted := s.live.Load(), s.compacted.Load()
	return db.use(ctx, func(ctx context.Context) error {
		// This kind holds on to files. A plain one would have old values copied into new files, where they outlast it.
		snapshot := db.DB.NewEventuallyFileOnlySnapshot([]pebble.KeyRange{{Start: []byte{0}, End: []byte{0xff}}})
		err := cmp.Or(read(ctx, snapshot), snapshot.Close())
		// Pebble deletes the files that a snapshot held only at its next flush, which on a full disk no write will cause.
		if s.compacted.Load() != compacted {
			_, _ = db.DB.AsyncFlush() // The guard reports a failure.
		}
		return err
	})
}

// Compact rewrites the keys from start to end, which frees what was deleted there.
func (s *Store) Compact(ctx context.Context, start, end []byte) error {
	db := s.live.Load()
	defer s.compacted.Add(1)
	return db.use(ctx, func(ctx context.Context) error { return db.DB.Compact(ctx, start, end, false) })
}

// Freeing reports whether room is about to come back with no further write: files are being merged, or await their removal.
func (s *Store) Freeing(ctx context.Context) (freeing bool, err error) {
	db := s.live.Load()
	err = db.use(ctx, func(context.Context) error {
		m := db.DB.Metrics()
		freeing = m.Compact.NumInProgress > 0 || m.Table.ObsoleteCount > 0
		return nil
	})
	return freeing, err
}

// Close ends all reads and closes the database without flushing it.
func (s *Store) Close() error { return s.live.Load().shut() }
