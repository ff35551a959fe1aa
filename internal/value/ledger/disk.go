package ledger

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	diskInterval = 250 * time.Millisecond
	peerInterval = time.Second
	// folderEvery is how many looks at the free space pass between sums of the folder's files.
	folderEvery = 20
	// growthMemory smooths the rate behind "days left".
	growthMemory = time.Hour
	// rowBytes is a little over what a row takes in the end. Counting rows keeps the forecast
	// clear of the swings of the log and of compaction.
	rowBytes = 28
)

type diskState struct {
	used, free, reserve uint64
	ballast             uint64 // Its size, whether or not it is there.
	full                bool
	growth              float64 // Bytes a second.
}

// diskWatch says when to refuse records: well before a write would fail, so that the group is
// still healthy enough to be backed up and pruned.
type diskWatch struct {
	node  *Node
	peers *ledgerclient.Client
	own   atomic.Pointer[diskState]
	// peersFull is set on a leader when a majority is short of room, or no majority answers without a voter whose reserve is spent.
	peersFull atomic.Bool
	// peerPinned is set on a leader when another voter is both short of room and being read.
	peerPinned atomic.Bool
	// majorityFree is, on a leader, the room that a majority of the voters have.
	majorityFree atomic.Uint64
	unseen       unseenWrites
}

func newDiskWatch(n *Node, peers *ledgerclient.Client) *diskWatch {
	w := &diskWatch{node: n, peers: peers}
	w.own.Store(new(n.cfg.measureDisk()))
	w.majorityFree.Store(math.MaxUint64)
	return w
}

// usualReserve is a tenth of the disk up to 1 GiB. Sealing and compacting take some megabytes on the smallest.
func usualReserve(total uint64) uint64 { return min(1<<30, max(total/10, min(16<<20, total/3))) }

func (c *Config) measureDisk() diskState { return c.gauge.read(c.askDisk) }

// askDisk takes a file system that cannot say how full it is to have room.
func (c *Config) askDisk() diskState {
	usage, err := c.Quorum.FS.GetDiskUsage(c.Quorum.Dir)
	if err != nil {
		return diskState{}
	}
	reserve := cmp.Or(c.ReserveBytes, usualReserve(usage.TotalBytes))
	return diskState{free: usage.AvailBytes, reserve: reserve, ballast: min(reserve/4, c.maxBallast), full: usage.AvailBytes <= reserve}
}

// spent says that the rest of the reserve is needed for a backup and a prune.
func (d diskState) spent() bool { return d.free < 3*d.ballast }

func (w *diskWatch) watchOwn(ctx context.Context) {
	q := &w.node.cfg.Quorum
	var used uint64
	var rows int64
	var grown, elapsed float64
	for look := 0; wait.Sleep(ctx, diskInterval); look++ {
		state := w.node.cfg.measureDisk()
		if look%folderEvery == 0 {
			used = raftlog.FolderBytes(q.FS, q.Dir)
		}
		const keep = 1 - float64(diskInterval)/float64(growthMemory)
		had := rows
		// A jump from nothing is a load or a snapshot, not growth.
		if rows = w.node.machine.meta.Load().Counts.Rows; had > 0 {
			grown = keep*grown + rowBytes*float64(max(rows-had, 0))
			elapsed = keep*elapsed + diskInterval.Seconds()
			if state.reserve > 0 {
				state.growth = grown / elapsed
			}
		}
		state.used = used
		if was := w.own.Swap(&state); state.full && !was.full {
			q.Logger.Error("the ledger's disk is nearly full", "free_bytes", state.free, "reserve_bytes", state.reserve)
		} else if was.full && !state.full {
			q.Logger.Info("the ledger's disk has room again", "free_bytes", state.free)
		}
	}
}

// watchPeers also has a leader that is short of room hand over, if another could take records.
func (w *diskWatch) watchPeers(ctx context.Context) {
	for wait.Sleep(ctx, peerInterval) {
		voters, full, spent, able := w.node.group.Voters(), 0, 0, 0
		var roomy []string
		var free []uint64
		var pinned bool
		var members []*ebbv1.LedgerNode
		switch seats := w.node.group.Claim().Present; {
		case !w.node.leadership().IsSelf:
		case len(seats) == 1:
			members = []*ebbv1.LedgerNode{{Info: w.node.Info()}}
		default:
			members = w.peers.DescribeAll(ctx, seats, peerInterval).Nodes
		}
		w.node.versions.hear(members)
		for _, node := range members {
			if len(voters) > 1 && slices.Contains(voters, node.Addr) {
				if node.Info.GetReserveSpent() {
					spent++
				} else if node.Info != nil {
					able++
				}
				if node.Info != nil {
					free = append(free, freeOf(node.Info))
				}
				if node.Info.GetFull() {
					full++
					pinned = pinned || node.Info.GetBeingRead() && !node.Info.GetLeader()
				} else if node.Info != nil {
					roomy = append(roomy, node.Addr)
				}
			}
		}
		w.peersFull.Store(full > 0 && len(voters)-full <= len(voters)/2 || spent > 0 && able <= len(voters)/2)
		w.peerPinned.Store(pinned)
		w.majorityFree.Store(ofMajority(free, len(voters)))
		w.unseen.age()
		if w.own.Load().full && len(roomy) > 0 && !w.peersFull.Load() {
			w.node.group.HandOver(roomy)
		}
	}
}
