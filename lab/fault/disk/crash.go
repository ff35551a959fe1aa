package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// PowerLoss drops every unsynced write in dir, whose process must be dead.
func PowerLoss(dir string) error {
	marks, err := readMarks(dir)
	for _, m := range marks {
		err = errors.Join(err, os.Truncate(m.path(), m.synced), os.Remove(m.path()))
	}
	return err
}

// CopyTo replaces dst with the folder as a power loss would leave it now, while the
// node runs. Finished files are hard links, so dst must be on the same file system,
// and outside the folder.
func (f *FS) CopyTo(dst string) error {
	if err := os.RemoveAll(dst); err != nil {
		return err
	}
	f.frozen.Lock()
	defer f.frozen.Unlock()
	return copyTree(f.dir, dst)
}

// Restore replaces dir, whose process must be dead, with what CopyTo left in saved, which stays usable.
func Restore(dir, saved string) error {
	if _, err := os.Stat(saved); err != nil {
		return err
	}
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	return copyTree(saved, dir)
}

func copyTree(src, dst string) error {
	marks, err := readMarks(src)
	if err != nil {
		return err
	}
	return filepath.WalkDir(src, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		rel, err := filepath.Rel(src, path)
		if err != nil {
			return err
		}
		target := filepath.Join(dst, rel)
		switch info, err := entry.Info(); {
		case err != nil:
			return err
		case path == marksDir(src):
			return fs.SkipDir
		case entry.IsDir():
			return os.MkdirAll(target, 0o700)
		case markOf(marks, info) != nil:
			return copyPrefix(path, target, markOf(marks, info).synced)
		case info.Size() == 0: // such as a lock, which must not be shared
			return os.WriteFile(target, nil, 0o600)
		}
		return os.Link(path, target)
	})
}

func copyPrefix(src, dst string, length int64) error {
	in, err := os.Open(src)
	if err != nil {
		return err
	}
	defer in.Close()
	out, err := os.Create(dst)
	if err != nil {
		return err
	}
	_, err = io.CopyN(out, in, length)
	return errors.Join(err, out.Close())
}
