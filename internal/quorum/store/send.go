package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	chunkSize    = 1 << 20
	stampedBytes = 4 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Send streams a copy of the database's files, as of now or later, while writes go on. It only names
// the tables whose stamps the receiver holds.
// It returns ErrDamaged if they cannot be read. Only the receiver checks their contents.
func (s *Store) Send(ctx context.Context, held map[string]bool, send func(*pb.QuorumChunk) error) error {
	return s.withCopy(ctx, func(dir string) error { return s.cfg.SendFolder(dir, held, send) })
}

// ViewDamaged calls read with a copy of the database, in which damage fails only the read that meets it.
func (s *Store) ViewDamaged(ctx context.Context, read func(pebble.Reader) error) error {
	return s.withCopy(ctx, func(dir string) error {
		db, err := s.cfg.openDamaged(dir)
		if err != nil {
			return err
		}
		return errors.Join(read(db.DB), db.DB.Close())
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
		return db.guard.explain(db.DB.Checkpoint(dir))
	})
	if err != nil {
		return err
	}
	return use(dir)
}

// Link puts the live database's files in dir as well, without reading them. No Store may be open.
func (c Config) Link(dir string) error {
	live, err := c.liveDir()
	if err != nil {
		return err
	}
	_, err = vfs.Clone(c.FS, c.FS, live, dir, vfs.CloneTryLink)
	return err
}

// SendFolder is Send for the files in dir, which must not change.
func (c Config) SendFolder(dir string, held map[string]bool, send func(*pb.QuorumChunk) error) error {
	fs := c.FS
	names, err := fs.List(dir)
	if err != nil {
		return err
	}
	// The oldest tables go first, since they are the likeliest to outlive a copy that is cut short.
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
	type file struct{ name, stamp string }
	var lacking []file
	var total uint64
	for _, name := range names {
		if strings.HasPrefix(name, optionsPrefix) { // It has no checksum, and the receiver writes its own.
			continue
		}
		stamp, size, err := stampOf(fs, fs.PathJoin(dir, name))
		if err == nil && held[stamp] {
			err = send(&pb.QuorumChunk{File: name, Stamp: stamp, Held: true})
		} else {
			lacking, total = append(lacking, file{name, stamp}), total+size
		}
		if err != nil {
			return err
		}
	}
	var sum uint32
	for _, f := range lacking {
		err := readChunks(fs, fs.PathJoin(dir, f.name), func(data []byte) error {
			sum = crc32.Update(sum, castagnoli, data)
			return send(&pb.QuorumChunk{File: f.name, Stamp: f.stamp, Data: data, Checksum: sum, TotalBytes: total})
		})
		if err != nil {
			return err
		}
	}
	return send(&pb.QuorumChunk{Checksum: sum, End: true})
}

// stampOf names a table's contents without reading them all. Other files have no stamp.
//
// A table never changes, but its number is used again after a crash, a rollback or a copy. So the
// stamp also covers when it was written, its size, and its end, which holds its index and its totals.
func stampOf(fs vfs.FS, path string) (stamp string, size uint64, err error) {
	file, err := fs.Open(path)
	if err != nil {
		return "", 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return "", 0, err
	}
	if size = uint64(info.Size()); !strings.HasSuffix(path, tableSuffix) {
		return "", size, nil
	}
	hash := sha256.New()
	fmt.Fprintln(hash, fs.PathBase(path), size, info.ModTime().UnixNano())
	tail := min(info.Size(), stampedBytes)
	if _, err := io.CopyN(hash, io.NewSectionReader(file, info.Size()-tail, tail), tail); err != nil {
		return "", 0, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return hex.EncodeToString(hash.Sum(nil)[:16]), size, nil
}

// readChunks calls visit at least once, so that empty files travel too.
func readChunks(fs vfs.FS, path string, visit func([]byte) error) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for offset := int64(0); ; offset += chunkSize {
		data := make([]byte, chunkSize)
		n, err := file.ReadAt(data, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		if err := visit(data[:n]); err != nil || n < chunkSize {
			return err
		}
	}
}
