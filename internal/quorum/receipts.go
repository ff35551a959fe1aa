package quorum

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// The log alone cannot tell a last write that a crash cut short, which nobody was told of, from
// one that was damaged later. So after each sync a receipt is added to a file beside it. Each is
// true if it is there. Only a group's only voter relies on them, and so only it syncs them.

// receiptsPerFile bounds the file, of which only the last receipt counts.
const receiptsPerFile = 4096

type receipts struct {
	fs    vfs.FS
	path  string
	file  vfs.File
	count int

	durable  uint64 // the last receipt that was synced
	unlisted bool   // the file's name is not synced yet
}

// last returns the furthest entry that is known to have been synced.
func (r *receipts) last() (index uint64, err error) {
	data, err := raftlog.ReadFile(r.fs, r.path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	for receipt := new(pb.QuorumApplied); ; {
		size, whole := raftlog.ReadFrame(data, receipt)
		if !whole {
			return index, err
		}
		index, data = receipt.Index, data[size:]
	}
}

func (r *receipts) add(index uint64, durably bool) (err error) {
	if r.count%receiptsPerFile == 0 {
		if err := closeOnce(&r.file); err != nil {
			return err
		}
		file, err := r.fs.Create(r.path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		r.file, r.durable, r.unlisted = file, 0, true
	}
	r.count++
	data, err := raftlog.AppendFrame(nil, &pb.QuorumApplied{Index: index})
	if err == nil {
		_, err = r.file.Write(data)
	}
	if err != nil || !durably || index == r.durable {
		return err
	}
	err = r.file.SyncData()
	if r.unlisted {
		err = errors.Join(err, raftlog.SyncDir(r.fs, r.fs.PathDir(r.path)))
	}
	r.durable, r.unlisted = index, false
	return err
}

func (f *folder) onlyVoter() bool { return voterCount(f.roster()) == 1 }

// checkReceipts fails if the only voter has lost what it acknowledged. In a larger group that is an old disk like any other.
func (f *folder) checkReceipts() error {
	synced, err := f.receipts.last()
	if held := f.log.Last().Index; synced > held && f.onlyVoter() {
		return fmt.Errorf("%w: the log ends at entry %d, and entries up to %d were acknowledged; restore a backup into an empty folder, or delete %s to start without them",
			raftlog.ErrCorrupt, held, synced, f.receipts.path)
	}
	return err
}
