// Package ledger is one node of the replicated store of assignments and outcomes.
//
// The leader checks each batch's tokens and proposes the rows. Every node then applies them alike:
// it drops what it has seen, stores the rest, and feeds its estimators. Callers use package
// ledgerclient. docs/ledger.md states the promises and the limits.
package ledger

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/quorum"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// DefaultHorizon is how long after an assignment its outcome is taken.
const DefaultHorizon = 7 * 24 * time.Hour

// Config describes one node.
type Config struct {
	// Quorum places the node in its group. Open sets StateMachine, Tune, WrittenOnce, Unchanged and Expendable, and Group if it is empty.
	Quorum quorum.Config
	// Horizon defaults to DefaultHorizon.
	Horizon time.Duration
	// ReserveBytes is the free space under which records are refused, so that the node can still
	// compact, replicate and prune. Zero picks it by the size of the disk.
	ReserveBytes uint64
	// WallClock defaults to time.Now. Neither a wrong step nor a wrong start, once it is put right, expires a token.
	WallClock func() time.Time
	// GiveKeys, if set, passes on the signing keys in SalvageFolder's place, once the records are in.
	GiveKeys func(done *ebbv1.RestoreResponse, keys [][]byte) error

	layout     layout
	maxBallast uint64
	gauge      *gauge
}

// A Node is a running member of the ledger. It is safe for concurrent use.
type Node struct {
	cfg       Config
	group     *quorum.Node
	machine   *machine
	disk      *diskWatch
	reading   *semaphore.Weighted // Batches that are arriving.
	inFlight  *semaphore.Weighted // Entries between arrival and answer.
	reporting *semaphore.Weighted // Reports that are being made.
	scans     atomic.Int64        // In progress.
	taught    atomic.Uint64       // How many batches have come with a key.
	doubted   atomic.Uint64       // The history in which this process has doubted the gains; see doubtIfDue.
	resuming  *semaphore.Weighted // Keeps live rows out while a backup's estimators take the place of young ones.
	versions  versions
	upkeep    upkeep

	startWall time.Time
	startMono mono.Time
	stop      context.CancelFunc
	watching  sync.WaitGroup
}

// Open starts a node without waiting for its group. Serve it with [Node.Register] and quorum.Register.
func Open(cfg Config) (*Node, error) {
	cfg.Horizon, cfg.gauge = cmp.Or(cfg.Horizon, DefaultHorizon), new(gauge)
	cfg.layout, cfg.maxBallast = cmp.Or(cfg.layout, standardLayout), cmp.Or(cfg.maxBallast, 64<<20)
	if cfg.WallClock == nil {
		cfg.WallClock = time.Now
	}
	m, q := newMachine(cfg.layout), &cfg.Quorum
	q.Group, q.Logger, q.FS = cmp.Or(q.Group, "ledger"), cmp.Or(q.Logger, slog.Default()), cmp.Or(q.FS, vfs.Default)
	q.StateMachine, q.Tune = m, func(o *pebble.Options) { tune(o, cfg.measureDisk().blocksPerFile()) }
	q.WrittenOnce, q.Unchanged, q.Expendable = tableJournal.holds, unchangedBlocks, expendable()

	peers, err := ledgerclient.New(ledgerclient.Config{Addrs: []string{q.Addr}, Transport: q.Transport})
	if err != nil {
		return nil, err
	}
	group, err := quorum.Open(*q)
	if err != nil {
		return nil, errors.Join(err, peers.Close())
	}
	ctx, stop := context.WithCancel(context.Background())
	n := &Node{
		cfg: cfg, group: group, machine: m, reading: semaphore.NewWeighted(maxReading), reporting: semaphore.NewWeighted(maxReports),
		resuming:  semaphore.NewWeighted(resumingWhole),
		startWall: cfg.WallClock(), startMono: mono.Now(), stop: stop, upkeep: upkeep{dooming: semaphore.NewWeighted(doomingWhole)},
	}
	n.disk = newDiskWatch(n, peers)
	n.inFlight = semaphore.NewWeighted(inFlightLimit(n.disk.own.Load().reserve))
	sweeper := newSweeper(ctx, n)
	m.sweeper.Store(sweeper)
	n.watching.Go(sweeper.run)
	n.watching.Go(func() { n.keepBallast(ctx) })
	n.watching.Go(func() { n.disk.watchOwn(ctx) })
	n.watching.Go(func() { n.disk.watchPeers(ctx) })
	n.watching.Go(func() { n.keepUp(ctx) })
	n.watching.Go(func() { n.freeThinned(ctx) })
	return n, nil
}

func tune(o *pebble.Options, blocksPerFile uint64) {
	o.MemTableSize = 64 << 20
	o.CacheSize = 160 << 20 // Memtables are charged to the cache.
	// No file holds keys of two tables. So sealed blocks are not rewritten with what changes
	// beside them, which would take as much room again, and deleted ones are dropped as whole files.
	o.Experimental.SpanPolicyFunc = func(start []byte) (pebble.SpanPolicy, []byte, error) {
		if table(start[0]) == tableBlocks && len(start) >= len(tableBlocks.key(0)) {
			return pebble.SpanPolicy{}, tableBlocks.key((be.Uint64(start[1:])/blocksPerFile + 1) * blocksPerFile), nil
		}
		return pebble.SpanPolicy{}, table(start[0]).end(), nil
	}
	// Gives back the space of a prune, even if nothing else is being written.
	o.FlushDelayDeleteRange = 3 * time.Second
	// Nearly every look-up is for a page of the seen set that does not exist yet.
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
}

// Register serves the ledger's own calls on s.
func (n *Node) Register(s grpc.ServiceRegistrar) { s.RegisterService(serviceDesc(), service{Node: n}) }

// Group is the node's member of the Raft group.
func (n *Node) Group() *quorum.Node { return n.group }

// Info describes this node's copy. It waits for nothing.
func (n *Node) Info() *ebbv1.LedgerInfo { return n.info(n.machine.meta.Load()) }

func (n *Node) info(m *meta) *ebbv1.LedgerInfo {
	disk := n.disk.own.Load()
	info := &ebbv1.LedgerInfo{
		Rows: uint64(m.Counts.Rows), Assignments: uint64(m.Counts.Assignments), Outcomes: uint64(m.Counts.Outcomes),
		PrunedBefore: m.PrunedBefore, HorizonSeconds: int64(n.cfg.Horizon / time.Second), Leader: n.leadership().IsSelf,
		DiskUsedBytes: disk.used, DiskFreeBytes: disk.free, Full: disk.full, LastCommand: uint32(commandForget),
		BeingRead: n.scans.Load() > 0, ReserveSpent: disk.spent(), NextBlock: m.Blocks, OpensSealed: true,
	}
	info.Group, info.Voters, info.Held = n.group.History(), n.group.Voters(), n.group.Claim().Former
	info.FoundedAs = n.group.Claim().ID.Ledger.Name
	info.Self, info.LeaderAddr = n.cfg.Quorum.Addr, n.leadership().Leader
	if disk.growth > 0 {
		info.DaysLeft = new(float64(disk.free-min(disk.free, disk.reserve)) / disk.growth / (24 * time.Hour).Seconds())
	}
	return info
}

func (n *Node) leadership() quorum.Leadership {
	l, _ := n.group.Leadership()
	return l
}

// steady is the time by the wall clock at the start, which no step moves.
func (n *Node) steady() time.Time { return n.startWall.Add(mono.Now().Sub(n.startMono)) }

// surelyNow is the Unix time to go by for what cannot be undone. Either clock may be wrong, so it is the earlier.
func (n *Node) surelyNow() int64 { return min(n.steady().Unix(), n.cfg.WallClock().Unix()) }

// oldest is the earliest issue time within the horizon.
func (n *Node) oldest() int64 { return n.surelyNow() - int64(n.cfg.Horizon/time.Second) }

// Close stops the node. All that it acknowledged is already on disk.
func (n *Node) Close() error {
	n.stop()
	n.watching.Wait()
	return errors.Join(n.group.Close(), n.disk.peers.Close())
}
