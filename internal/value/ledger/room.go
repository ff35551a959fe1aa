package ledger

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/lanternfeed/ebb/internal/base/wait"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Records come first. What can be made again from them is written only well above the reserve, and is deleted when records are refused.

const (
	// optionalReserves is how many times the reserve stays free of tallies and indexes.
	optionalReserves = 2
	// A proposal may be on disk so many times at once: in the log, in a table, and in the compaction of that.
	proposalCopies = 3
)

var errNoRoom = errors.New("the disks are short of room")

// A floor says how much room some kind of write must leave.
type floor func(diskState) uint64

func optionalFloor(d diskState) uint64 { return optionalReserves * d.reserve }

// keepFloor lets kept tallies use the room above the reserve, since they take the place of those that were shed to free it.
// A prune that began with less may borrow a quarter of the reserve, since it gives room back.
// If it does not, because light traffic's tallies are larger than its records, it stops there.
func keepFloor(began uint64) floor {
	return func(d diskState) uint64 {
		return max(min(d.reserve, began-min(began, d.reserve/4)), 2*d.ballast)
	}
}

func noFloor(diskState) uint64 { return 0 }

// freeOf takes a node that cannot say how full it is to have room.
func freeOf(info *ebbv1.LedgerInfo) uint64 {
	if info.DiskFreeBytes == 0 && !info.Full {
		return math.MaxUint64
	}
	return info.DiskFreeBytes
}

// ofMajority returns the room that a majority of so many voters have, given that of those which answer.
func ofMajority(free []uint64, voters int) uint64 {
	if len(free) == 0 {
		return math.MaxUint64
	}
	slices.Sort(free)
	return free[max(len(free)-1-voters/2, 0)]
}

// unseenWrites counts the bytes that measurements of the disks may not show yet.
type unseenWrites struct {
	mu           sync.Mutex
	newer, older uint64
}

// age follows each look at the peers.
func (u *unseenWrites) age() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.newer, u.older = 0, u.newer
}

// take counts a write if it fits in room. Otherwise it reports whether waiting could help.
func (u *unseenWrites) take(size, room uint64) (fits, mayFit bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if fits = u.newer+u.older+size <= room; fits {
		u.newer += size
	}
	return fits, size <= room
}

// roomAbove returns how much this node and a majority have free beyond a floor.
func (w *diskWatch) roomAbove(least floor) uint64 {
	own := w.node.cfg.measureDisk()
	free := w.majorityFree.Load()
	if own.reserve > 0 {
		free = min(free, own.free)
	}
	return free - min(free, least(own))
}

// claim returns once a proposal of some size would leave the floor free, or with errNoRoom.
func (w *diskWatch) claim(ctx context.Context, size int, least floor) error {
	for {
		switch fits, mayFit := w.unseen.take(proposalCopies*uint64(size), w.roomAbove(least)); {
		case fits:
			return nil
		case !mayFit:
			return errNoRoom
		case !wait.Sleep(ctx, diskInterval):
			return context.Cause(ctx)
		}
	}
}
