package disk

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

const markName = "%d %s"

func marksDir(dir string) string { return filepath.Join(dir, ".unsynced") }

// mark is a hard link to a file, named for the length that is synced. One rename
// moves it, so a kill at any moment leaves it right.
type mark struct {
	dir, id string
	synced  int64
	info    fs.FileInfo // set by readMarks
}

func (m *mark) path() string {
	return filepath.Join(marksDir(m.dir), fmt.Sprintf(markName, m.synced, m.id))
}

func newMark(dir, file string) (*mark, error) {
	m := &mark{dir: dir, id: rand.Text()}
	return m, os.Link(file, m.path())
}

func (m *mark) advance(synced int64) error {
	next := *m
	next.synced = synced
	if err := os.Rename(m.path(), next.path()); err != nil {
		return err
	}
	*m = next
	return nil
}

// readMarks skips a mark that moves while it reads, which can only be an open file's.
func readMarks(dir string) ([]*mark, error) {
	entries, err := os.ReadDir(marksDir(dir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var marks []*mark
	for _, entry := range entries {
		m := &mark{dir: dir}
		if _, err := fmt.Sscanf(entry.Name(), markName, &m.synced, &m.id); err != nil {
			return nil, fmt.Errorf("%s in %s: %w", entry.Name(), marksDir(dir), err)
		}
		if m.info, err = entry.Info(); err == nil {
			marks = append(marks, m)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return marks, nil
}

func markOf(marks []*mark, file fs.FileInfo) *mark {
	for _, m := range marks {
		if os.SameFile(m.info, file) {
			return m
		}
	}
	return nil
}
