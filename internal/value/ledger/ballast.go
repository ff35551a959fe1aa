package ledger

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfeed/ebb/internal/base/wait"
)

// ballastFile holds room that is given up when other programs have used the reserve. Without
// room to write, a node cannot even log a prune.
const ballastFile = "BALLAST"

func (n *Node) keepBallast(ctx context.Context) {
	for warned := false; ; {
		err := n.tendBallast(n.cfg.measureDisk())
		if err != nil && !warned {
			n.cfg.Quorum.Logger.Warn("cannot tend the ballast, so a disk that others fill may stop this node", "error", err)
		}
		if warned = err != nil; !wait.Sleep(ctx, diskInterval) {
			return
		}
	}
}

func (n *Node) tendBallast(disk diskState) error {
	q, fs := &n.cfg.Quorum, n.group.FS()
	path, size := fs.PathJoin(q.Dir, ballastFile), disk.ballast
	switch held, missing := fs.Stat(path); {
	case missing == nil && disk.free < size:
		q.Logger.Error("the ledger's disk is full: giving up its ballast, so that it can be backed up and pruned", "bytes", size)
		return fs.Remove(path)
	case size > 0 && disk.free > disk.reserve+2*size && (missing != nil || uint64(held.Size()) < size):
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		// Random bytes take their room on every file system, and in every copy of the folder.
		_, err = io.CopyN(file, rand.NewChaCha8([32]byte{}), int64(size))
		return errors.Join(err, file.Close())
	}
	return nil
}
