package raftlog

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	segmentSuffix = ".log"
	segmentName   = "%016x" + segmentSuffix
)

type segment struct {
	number  uint64
	path    string
	size    int64  // of its whole frames
	highest uint64 // the furthest that the log reached while it was written
}

// Open reads the log in dir, or starts an empty one. It writes and syncs, so it
// fails while the disk does.
func Open(fs vfs.FS, dir string, segmentSize int64) (*Log, error) {
	names, err := MakeAndList(fs, dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	l := &Log{fs: fs, dir: dir, segmentSize: segmentSize}
	last, alone := &pb.QuorumFrame{Restart: true}, false
	for _, name := range names {
		s := &segment{path: fs.PathJoin(dir, name)}
		if _, err := fmt.Sscanf(name, segmentName, &s.number); err != nil {
			continue
		}
		data, err := ReadFile(fs, s.path)
		if err != nil {
			return nil, err
		}
		l.segments = append(l.segments, s)
		err = scanFrames(data, func(f *pb.QuorumFrame, offset int64, size int) error {
			last, alone = f, offset == 0
			return l.index(f, offset, size)
		})
		if err == nil && s.size == 0 && name == names[len(names)-1] {
			l.segments, err = l.segments[:len(l.segments)-1], fs.Remove(s.path)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", s.path, err)
		}
	}
	// The last frame may be only in the page cache: its sync was cut short, or
	// failed, and Linux then marks the pages clean, so syncing again proves
	// nothing. Writing it again changes no entry and makes it durable.
	last.SecondChecksum = nil // write adds it
	if err = l.write(last, true); err == nil && alone {
		err = l.dropRewritten()
	}
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// CompactClosed is Compact for a log that there is no room to open. It keeps the last segment that has a frame.
func CompactClosed(fs vfs.FS, dir string, index uint64) error {
	names, err := fs.List(dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	var covered string
	for _, name := range names {
		if !strings.HasSuffix(name, segmentSuffix) {
			continue
		}
		path := fs.PathJoin(dir, name)
		data, err := ReadFile(fs, path)
		var frames, highest uint64
		if err := errors.Join(err, scanFrames(data, func(f *pb.QuorumFrame, _ int64, _ int) error {
			frames, highest = frames+1, max(highest, f.PrevIndex+uint64(len(f.Entries)))
			return nil
		})); err != nil || frames == 0 {
			return err
		}
		// A segment's only frame may not have been synced, and then the one before it has the hard state.
		if covered != "" && (frames > 1 || name != names[len(names)-1]) {
			if err := errors.Join(fs.Remove(covered), SyncDir(fs, dir)); err != nil {
				return err
			}
		}
		if covered = path; highest > index {
			break
		}
	}
	return nil
}

// dropRewritten deletes the segment before the newest, whose only frame the newest
// repeats. A node that cannot get past start-up opens its log again and again, and
// would otherwise fill the disk with copies.
func (l *Log) dropRewritten() error {
	i := len(l.segments) - 2
	path := l.segments[i].path
	l.segments = slices.Delete(l.segments, i, i+1)
	return errors.Join(l.fs.Remove(path), SyncDir(l.fs, l.dir))
}

func (l *Log) newest() *segment { return l.segments[len(l.segments)-1] }

func (l *Log) roll() (err error) {
	if err := l.Close(); err != nil {
		return err
	}
	s := &segment{number: 1}
	if len(l.segments) > 0 {
		s.number = l.newest().number + 1
	}
	s.path = l.fs.PathJoin(l.dir, fmt.Sprintf(segmentName, s.number))
	file, err := l.fs.Create(s.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	l.file, l.segments = file, append(l.segments, s)
	return SyncDir(l.fs, l.dir)
}

// ReadFile returns a file's contents.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// SyncDir makes the creation, renaming and removal of dir's files durable.
func SyncDir(fs vfs.FS, dir string) error {
	d, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// MakeDir creates dir and its missing parents durably.
func MakeDir(fs vfs.FS, dir string) error {
	parent := fs.PathDir(dir)
	if _, err := fs.Stat(parent); err != nil && parent != dir {
		if err := MakeDir(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(fs, parent)
}

// MakeAndList returns the names in dir, which it creates if need be.
func MakeAndList(fs vfs.FS, dir string) ([]string, error) {
	if err := MakeDir(fs, dir); err != nil {
		return nil, err
	}
	return fs.List(dir)
}

// FolderBytes returns the size of all that is under dir. It passes over files that vanish while it counts.
func FolderBytes(fs vfs.FS, dir string) (total uint64) {
	names, _ := fs.List(dir)
	for _, name := range names {
		path := fs.PathJoin(dir, name)
		if info, err := fs.Stat(path); err == nil && info.IsDir() {
			total += FolderBytes(fs, path)
		} else if err == nil {
			total += uint64(info.Size())
		}
	}
	return total
}
