package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	chunkSize   = 1 << 20
	incomingDir = "incoming"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Send streams a copy of the database's files, as of now or later, while writes go on.
// It returns ErrDamaged if they cannot be read. Only the receiver checks their contents.
func (s *Store) Send(ctx context.Context, send func(*pb.QuorumChunk) error) error {
	return s.withCopy(ctx, func(dir string) error { return s.cfg.SendFolder(dir, send) })
}

// ViewDamaged calls read with a copy of the database, in which damage fails only the read that meets it.
func (s *Store) ViewDamaged(ctx context.Context, read func(pebble.Reader) error) error {
	return s.withCopy(ctx, func(dir string) error {
		db, err := s.cfg.openDamaged(dir)
		if err != nil {
			return err
		}
		return errors.Join(read(db.DB), db.Close())
	})
}

// withCopy calls use with a folder that links to the database's files, as of now or later.
func (s *Store) withCopy(ctx context.Context, use func(dir string) error) (err error) {
	fs, db := s.cfg.FS, s.live.Load()
	// A transfer may outlast its Store, and must not meet the next one's.
	dir := fs.PathJoin(s.cfg.Dir, "outgoing-"+rand.Text())
	defer func() { err = errors.Join(err, fs.RemoveAll(dir)) }()
	err = db.use(ctx, func(ctx context.Context) error {
		if err := db.flush(ctx); err != nil {
			return err
		}
		return db.guard.explain(db.Checkpoint(dir))
	})
	if err != nil {
		return err
	}
	return use(dir)
}

// Link puts the live database's files in dir as well, without reading them. No Store may be open.
func (c Config) Link(dir string) error {
	live, _, err := c.list()
	if err != nil {
		return err
	}
	from := c.FS.PathJoin(c.Dir, live)
	names, err := c.FS.List(from)
	err = errors.Join(err, c.FS.MkdirAll(dir, 0o700))
	for _, name := range names {
		err = errors.Join(err, vfs.LinkOrCopy(c.FS, c.FS.PathJoin(from, name), c.FS.PathJoin(dir, name)))
	}
	return err
}

// SendFolder is Send for the files in dir, which must not change.
func (c Config) SendFolder(dir string, send func(*pb.QuorumChunk) error) error {
	fs := c.FS
	names, err := fs.List(dir)
	if err != nil {
		return err
	}
	var sum uint32
	total := raftlog.FolderBytes(fs, dir)
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") { // It has no checksum, and the receiver writes its own.
			continue
		}
		err := readChunks(fs, fs.PathJoin(dir, name), func(data []byte) error {
			sum = crc32.Update(sum, castagnoli, data)
			return send(&pb.QuorumChunk{File: name, Data: data, Checksum: sum, TotalBytes: total})
		})
		if err != nil {
			return err
		}
	}
	return send(&pb.QuorumChunk{Checksum: sum, End: true})
}

// readChunks calls visit at least once, so that empty files travel too.
func readChunks(fs vfs.FS, path string, visit func([]byte) error) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	for left := info.Size(); ; {
		data := make([]byte, min(left, chunkSize))
		if _, err := io.ReadFull(file, data); err != nil {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		if err := visit(data); err != nil {
			return err
		}
		if left -= int64(len(data)); left == 0 {
			return nil
		}
	}
}

// Receive stores what Send sent beside the live database, checks it, and returns
// its position in the log. Install or Discard must follow before the next Receive.
func (s *Store) Receive(ctx context.Context, next func() (*pb.QuorumChunk, error)) (*pb.QuorumApplied, error) {
	return s.cfg.Receive(ctx, s.cfg.FS.PathJoin(s.cfg.Dir, incomingDir), next)
}

// Receive stores what Send sent in dir, checks it, and returns its position in
// the log. ErrDamaged means that it arrived as it was sent, and is not sound.
func (c Config) Receive(ctx context.Context, dir string, next func() (*pb.QuorumChunk, error)) (*pb.QuorumApplied, error) {
	// Damage on the sender's disk must not spread.
	if err := c.receiveFiles(dir, next, func(table string) error { return markDamage(c.checkTable(ctx, table)) }); err != nil {
		return nil, err
	}
	// Opening also proves that every table that the manifest names is there.
	db, err := c.openDatabase(dir)
	if err != nil {
		return nil, err
	}
	applied, err := db.applied()
	if err == nil && applied.Index == 0 {
		err = fmt.Errorf("%w: the snapshot is empty", ErrDamaged)
	}
	return applied, db.guard.explain(errors.Join(err, db.shut()))
}

// ReceiveDamaged is Receive for a copy that only Splice may use.
func (c Config) ReceiveDamaged(dir string, next func() (*pb.QuorumChunk, error)) (*pb.QuorumApplied, error) {
	if err := c.receiveFiles(dir, next, func(string) error { return nil }); err != nil {
		return nil, err
	}
	return c.positionOf(dir)
}

func (c Config) positionOf(dir string) (*pb.QuorumApplied, error) {
	db, err := c.openDamaged(dir)
	if err != nil {
		return nil, err
	}
	applied, err := db.applied()
	return applied, errors.Join(err, db.Close())
}

func (c Config) receiveFiles(dir string, next func() (*pb.QuorumChunk, error), check func(table string) error) error {
	if err := errors.Join(c.FS.RemoveAll(dir), raftlog.MakeDir(c.FS, dir)); err != nil {
		return err
	}
	var sum uint32
	checked := func() (*pb.QuorumChunk, error) {
		chunk, err := next()
		if err != nil {
			return nil, err
		}
		if sum = crc32.Update(sum, castagnoli, chunk.Data); sum != chunk.Checksum {
			return nil, fmt.Errorf("snapshot: bad checksum in %q", chunk.File)
		}
		return chunk, nil
	}
	chunk, err := checked()
	if err == nil {
		err = c.checkRoom(dir, chunk.TotalBytes)
	}
	for err == nil && !chunk.End {
		if !filepath.IsLocal(chunk.File) || chunk.File != filepath.Base(chunk.File) {
			return fmt.Errorf("snapshot: %q is not a plain file name", chunk.File)
		}
		path := c.FS.PathJoin(dir, chunk.File)
		if chunk, err = c.receiveFile(path, chunk, checked); err == nil && strings.HasSuffix(path, tableSuffix) {
			err = check(path)
		}
	}
	return err
}

// NoRoomError says that a copy was not begun, since it would fill the disk.
type NoRoomError struct{ Need, Free uint64 }

func (e *NoRoomError) Error() string {
	return fmt.Sprintf("the copy needs %d MiB of the disk, and %d MiB are free", e.Need>>20+1, e.Free>>20)
}

// checkRoom takes a file system that cannot say how full it is to have room.
func (c Config) checkRoom(dir string, size uint64) error {
	const mostSlack = 256 << 20 // for whatever else writes meanwhile
	need := size + min(size/16, mostSlack)
	if usage, err := c.FS.GetDiskUsage(dir); err == nil && usage.AvailBytes < need {
		return &NoRoomError{need, usage.AvailBytes}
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

// Install makes the received snapshot, which ends at index, the live database.
func (s *Store) Install(index uint64) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	fs := s.cfg.FS
	dir := fs.PathJoin(s.cfg.Dir, fmt.Sprintf(liveName, index))
	if err := fs.Rename(fs.PathJoin(s.cfg.Dir, incomingDir), dir); err != nil {
		return err
	}
	return s.adopt(dir) // which first syncs the rename
}

// Discard removes a received snapshot that was not installed.
func (s *Store) Discard() error {
	return s.cfg.FS.RemoveAll(s.cfg.FS.PathJoin(s.cfg.Dir, incomingDir))
}
