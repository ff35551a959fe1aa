package store

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// LinksOptional returns a disk on which pebble copies any file that it may not link. Pebble takes EPERM and EACCES
// to mean that a copy would fail too, but that is how many file systems and sandboxes say that they have no links.
func LinksOptional(disk vfs.FS) vfs.FS { return linksOptional{disk} }

type linksOptional struct{ vfs.FS }

func (d linksOptional) Unwrap() vfs.FS { return d.FS }

func (d linksOptional) Link(oldname, newname string) error {
	err := d.FS.Link(oldname, newname)
	if errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("%s: %w", err.Error(), errors.ErrUnsupported)
	}
	return err
}
