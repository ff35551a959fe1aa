package ledger

import (
	"context"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfeed/ebb/internal/base/wait"
)

// This file makes sure that a prune can run, and that it gives room back.

// reclaim frees the room of pruned records now. Pebble and the log would do so only as more is written.
func (n *Node) reclaim(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.machine.pruned:
		}
		// The pause lets a prune's steps share one flush.
		for wait.Sleep(ctx, diskInterval) && n.free(ctx) != nil {
		}
	}
}

// free compacts no block that is kept, since that would need room for a second copy.
func (n *Node) free(ctx context.Context) error {
	if err := n.group.ShedLog(ctx); err != nil {
		return err
	}
	var firstKept uint64
	if err := n.group.View(ctx, func(_ context.Context, db pebble.Reader) error {
		firstKept = n.machine.meta.Load().Blocks
		return tableSummaries.each(db, tableSummaries.key(), func(key, _ []byte) error {
			firstKept = be.Uint64(key[1:])
			return io.EOF
		})
	}); err != nil {
		return err
	}
	err := n.group.Compact(ctx, tableJournal.key(), tableKeys.key())
	if err == nil && firstKept > 0 {
		err = n.group.Compact(ctx, tableBlocks.key(), tableBlocks.key(firstKept-1))
	}
	return err
}

// ballastFile holds room that is given up when other programs have used the reserve. Without
// room to write, a node cannot even log a prune.
const ballastFile = "BALLAST"

func (w *diskWatch) tendBallast(disk diskState) {
	q := &w.node.cfg.Quorum
	path, size := q.FS.PathJoin(q.Dir, ballastFile), min(disk.reserve/4, 64<<20)
	var err error
	switch _, missing := q.FS.Stat(path); {
	case missing == nil && disk.free < size:
		q.Logger.Error("the ledger's disk is full: giving up its ballast, so that it can be backed up and pruned", "bytes", size)
		err = q.FS.Remove(path)
	case missing != nil && size > 0 && disk.free > disk.reserve+2*size:
		var file vfs.File
		if file, err = q.FS.Create(path, vfs.WriteCategoryUnspecified); err == nil {
			err = errors.Join(file.Preallocate(0, int64(size)), file.Close())
		}
	}
	if err != nil {
		q.Logger.Debug("tending the ballast", "error", err)
	}
}
