package store

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Incoming is the folder that Install takes a received database from. Install or Discard must follow each use.
func (s *Store) Incoming() string { return s.cfg.FS.PathJoin(s.cfg.Dir, "incoming") }

// Receive stores what Send sent in dir, checks it, and returns its position in the log. Each sound
// table stays in cache even if the copy fails. ErrDamaged means that it arrived as it was sent, and does not read back sound, for which either disk may be to blame.
func (c Config) Receive(ctx context.Context, dir string, cache Cache, next func() (*pb.QuorumChunk, error)) (*pb.QuorumApplied, error) {
	err := c.receiveFiles(dir, cache, next, func(table, stamp string) error {
		// Damage on the sender's disk must not spread.
		if err := c.checkTable(ctx, table); err != nil {
			return markDamage(err)
		}
		return cache.add(table, stamp)
	})
	if err != nil {
		return nil, err
	}
	// Opening it proves that every table that its manifest names is there.
	applied, err := positionOf(dir, c.openDatabase)
	if err == nil && applied.Index == 0 {
		err = fmt.Errorf("%w: the snapshot is empty", ErrDamaged)
	}
	if errors.Is(err, ErrDamaged) { // The fault may be in a table from the cache.
		err = errors.Join(err, cache.keepOnly(nil))
	}
	return applied, err
}

// ReceiveDamaged is Receive for a copy that only Splice may use. It adds nothing to cache.
func (c Config) ReceiveDamaged(dir string, cache Cache, next func() (*pb.QuorumChunk, error)) (*pb.QuorumApplied, error) {
	if err := c.receiveFiles(dir, cache, next, func(_, _ string) error { return nil }); err != nil {
		return nil, err
	}
	return positionOf(dir, c.openDamaged)
}

func positionOf(dir string, open func(dir string) (*database, error)) (*pb.QuorumApplied, error) {
	db, err := open(dir)
	if err != nil {
		return nil, err
	}
	applied, err := db.applied()
	return applied, db.guard.explain(errors.Join(err, db.DB.Close()))
}

func (c Config) receiveFiles(dir string, cache Cache, next func() (*pb.QuorumChunk, error), arrived func(table, stamp string) error) error {
	if err := errors.Join(c.FS.RemoveAll(dir), raftlog.MakeDir(c.FS, dir)); err != nil {
		return err
	}
	next = checked(next)
	chunk, err := cache.linkHeld(dir, next)
	if err == nil {
		err = c.checkRoom(dir, chunk.TotalBytes, cache.othersBytes())
	}
	for err == nil && !chunk.End {
		// Other lenders' tables stay for as long as they can, since those lenders may come back.
		if c.checkRoom(dir, min(chunk.TotalBytes, roomForATable), 0) != nil {
			if err := cache.dropOthers(); err != nil {
				return err
			}
		}
		path, stamp := c.FS.PathJoin(dir, chunk.File), chunk.Stamp
		if chunk, err = c.receiveFile(path, chunk, next); err == nil && strings.HasSuffix(path, tableSuffix) {
			err = arrived(path, stamp)
		}
	}
	return err
}

// checked fails a chunk that was changed on its way, or that would be stored outside its folder.
func checked(next func() (*pb.QuorumChunk, error)) func() (*pb.QuorumChunk, error) {
	plain := func(name string) bool { return filepath.IsLocal(name) && name == filepath.Base(name) }
	var sum uint32
	return func() (*pb.QuorumChunk, error) {
		chunk, err := next()
		if err != nil {
			return nil, err
		}
		if sum = crc32.Update(sum, castagnoli, chunk.Data); sum != chunk.Checksum {
			return nil, fmt.Errorf("snapshot: bad checksum in %q", chunk.File)
		}
		if !chunk.End && !plain(chunk.File) || chunk.Stamp != "" && !plain(chunk.Stamp) {
			return nil, fmt.Errorf("snapshot: %q or its stamp %q is not a plain file name", chunk.File, chunk.Stamp)
		}
		return chunk, nil
	}
}

// NoRoomError says that a copy was not begun, since it would fill the disk.
type NoRoomError struct{ Need, Free uint64 }

func (e *NoRoomError) Error() string {
	return fmt.Sprintf("the copy needs %d MiB of the disk, and %d MiB are free", e.Need>>20+1, e.Free>>20)
}

// roomForATable is several times the largest that pebble writes.
const roomForATable = 1 << 30

// checkRoom counts as free the bytes that the caller can delete. It takes a file system that
// cannot say how full it is to have room.
func (c Config) checkRoom(dir string, size, deletable uint64) error {
	const mostSlack = 256 << 20 // for whatever else writes meanwhile
	need := size + min(size/16, mostSlack)
	if usage, err := c.FS.GetDiskUsage(dir); err == nil && usage.AvailBytes+deletable < need {
		return &NoRoomError{need, usage.AvailBytes + deletable}
	}
	return nil
}

// receiveFile writes chunk and the rest of its file, and returns the chunk after them.
func (c Config) receiveFile(path string, chunk *pb.QuorumChunk, next func() (*pb.QuorumChunk, error)) (*pb.QuorumChunk, error) {
	raw, err := c.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	// Steady write-back, so that no single sync holds up the disk.
	file := vfs.NewSyncingFile(raw, vfs.SyncingFileOptions{BytesPerSync: chunkSize})
	for name := chunk.File; err == nil && chunk.File == name; {
		if _, err = file.Write(chunk.Data); err == nil {
			chunk, err = next()
		}
	}
	return chunk, errors.Join(err, file.Sync(), file.Close())
}

// Install makes the database in Incoming, which ends at index, the live one.
func (s *Store) Install(index uint64) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	dir := s.cfg.FS.PathJoin(s.cfg.Dir, fmt.Sprintf(liveName, index))
	if err := s.cfg.FS.Rename(s.Incoming(), dir); err != nil {
		return err
	}
	return s.adopt(dir) // which first syncs the rename
}

// Discard removes a received snapshot that was not installed.
func (s *Store) Discard() error { return s.cfg.FS.RemoveAll(s.Incoming()) }
