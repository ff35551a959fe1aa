package quorum

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// fadeTicks is how many ticks it takes to forget one tick of a slow sync.
const fadeTicks = 4

// replica runs Raft for one session. Its loop never waits for a sync: one
// goroutine appends to the log and another applies, and both report back through
// post. So heartbeats and leases go on while the disk is slow.
type replica struct {
	session
	node    *Node
	cfg     *Config
	id      uint64
	cluster uint64

	tasks   chan func() // run by the loop
	appends queue[appendJob]
	applies queue[*raftpb.Message]
	workers sync.WaitGroup

	shedTo   atomic.Uint64 // the log is to be cut up to here, whatever RetainBytes says
	flushed  atomic.Uint64 // the database is durable up to here
	needed   atomic.Uint64 // every reachable node has the log up to here
	caughtUp atomic.Bool   // the database has been current once in this session
	intake   intake
	accused  wait.Signal         // raised when a peer has found its copy of the database damaged
	room     *semaphore.Weighted // bytes of proposals that may yet be started

	// The rest belongs to the loop.
	raft    *raft.RawNode
	hard    raftlog.HardState
	terms   raftlog.Terms     // of Raft's log, unsynced entries included
	applied *pb.QuorumApplied // as Raft has been told
	roster  *pb.QuorumRoster  // what Raft's configuration follows
	addrs   map[uint64]string
	floor   floor
	proven  bool   // the log has reached the floor
	copying string // what keeps the node waiting for a snapshot, if it is
	heard   statuses
	leading Leadership
	ticks   int
	ledAt   int // the last tick at which a leader was known

	keepCache  func() // calls off dropCacheOnceCurrent
	promotedAt uint64 // the roster that gave the node its vote, if it had none when the session began

	unsavedVotes int // term or vote changes that are not synced yet
	unsaved      int // all writes that are not synced yet
	savedAt      int // the tick at which the disk last kept up
	slowness     int // the ticks that recent syncs, reads and entries took; it fades
	lags         lags
	readFor      time.Duration // how long the loop has read the log for since the last tick

	requests requests
	office   *office // nil unless Raft says that this node leads
}

func newReplica(n *Node, s session) *replica {
	f := s.folder
	r := &replica{
		session: s, node: n, cfg: &n.cfg, id: f.identity.Load().Id, cluster: f.identity.Load().Cluster,
		tasks: make(chan func(), 256), appends: newQueue[appendJob](), applies: newQueue[*raftpb.Message](), accused: wait.NewSignal(),
		hard: f.hardState(n.floor.term), terms: f.log.Terms(), applied: f.store.Applied(),
		addrs: map[uint64]string{}, floor: n.floor.raise(floor{log: n.committed}), requests: newRequests(), room: semaphore.NewWeighted(maxPendingBytes),
	}
	r.roster, r.keepCache = r.applied.Roster, func() {}
	r.flushed.Store(r.applied.Index)
	r.needed.Store(math.MaxUint64)
	return r
}

// run returns once the session has ended and nothing uses its folder any more.
func (r *replica) run() {
	r.spawn(r.appendLoop)
	r.spawn(r.applyLoop)
	r.spawn(r.scanLoop)
	r.end(r.loop())
	status := proto.CloneOf(r.node.probe())
	status.State, status.Leader = pb.QuorumState_QUORUM_STATE_STARTING, ""
	r.node.publish(status, Leadership{Term: r.hard.Term})
	r.workers.Wait()
}

// spawn runs work beside the loop, which alone may call it. An error ends the session.
func (r *replica) spawn(work func() error) {
	r.workers.Go(func() {
		if err := work(); err != nil {
			r.end(err)
		}
	})
}

// post has the loop run task, unless the session ends first.
func (r *replica) post(task func()) {
	select {
	case r.tasks <- task:
	case <-r.ctx.Done():
	}
}

func (r *replica) loop() (err error) {
	defer recoverReadFault(&err)
	r.raft, err = raft.NewRawNode(&raft.Config{
		ID: r.id, Applied: r.applied.Index, Storage: raftStorage{r.folder.log, r}, Logger: raftLogger(r.cfg.Logger),
		HeartbeatTick: heartbeatTicks, ElectionTick: electionTicks,
		PreVote: true, CheckQuorum: true, StepDownOnRemoval: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true,
		MaxSizePerMsg: batchBytes, MaxInflightMsgs: linkQueue / 2, MaxInflightBytes: 16 << 20,
		MaxCommittedSizePerReady: 16 << 20,
	})
	if err != nil {
		return err
	}
	r.hear()
	r.requests.read(&read{ctx: r.ctx, finish: func(uint64, error) { r.caughtUp.Store(true) }})
	r.dropCacheOnceCurrent()
	if voters := confState(r.roster).Voters; len(voters) == 1 && voters[0] == r.id {
		_ = r.raft.Campaign() // cannot fail for a voter
	}
	ticker := time.NewTicker(r.cfg.tick)
	defer ticker.Stop()
	for r.ctx.Err() == nil {
		r.advance()
		select {
		case <-r.ctx.Done():
		case <-ticker.C:
			r.tick()
		case <-r.node.peers.news:
			r.hear()
		case r.node.carried = <-r.node.orders:
			return errReopen
		case task := <-r.tasks:
			task()
			for waiting := len(r.tasks); waiting > 0 && r.ctx.Err() == nil; waiting-- {
				(<-r.tasks)()
			}
		}
	}
	return context.Cause(r.ctx)
}

func (r *replica) tick() {
	r.ticks++
	if r.unsaved == 0 {
		r.savedAt = r.ticks
	}
	if r.ticks%fadeTicks == 0 {
		r.slowness--
	}
	r.lags.tick(r.folder.store.Applied().Index, r.node.reads.turn())
	r.slowness, r.readFor = max(r.slowness, r.ticks-r.savedAt, r.lags.applying, r.lags.reading), 0
	// An election's clock starts once the vote is on disk. Otherwise a sync longer
	// than the timeout would make every election time out.
	if r.unsavedVotes == 0 || r.office != nil {
		r.tickRaft()
	}
	if r.ticks%retryTicks == 0 {
		r.requests.retry()
	}
	r.govern()
}

// advance carries out everything that Raft wants done.
func (r *replica) advance() {
	for busy := true; busy; {
		var ready raft.Ready
		if busy = r.raft.HasReady(); busy {
			ready = r.raft.Ready()
			r.track(&ready)
		}
		// Before anything is sent: a probe must cover every entry that a peer may acknowledge.
		r.publish()
		r.requests.settle(ready.ReadStates, r.applied.Index)
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				r.save(m)
			case raft.LocalApplyThread:
				r.lags.released = m.Entries[len(m.Entries)-1].GetIndex()
				r.applies.push(m)
			default:
				r.send(m)
			}
		}
		busy = r.requests.submitReads(r.raft, r.leading, r.cfg.Addr) || busy
		// Nothing follows a roster change until it is applied. So whatever a promoted
		// node helps to commit reaches it together with the news of its promotion.
		if r.office == nil || r.applied.Index >= r.office.changeIndex {
			busy = r.requests.submitProposals(r.raft, r.leading) || busy
		}
	}
}

// track follows the changes that Raft has made to its log.
func (r *replica) track(ready *raft.Ready) {
	if !raft.IsEmptySnap(ready.Snapshot) {
		r.terms = raftlog.NewTerms(snapshotPosition(ready.Snapshot))
	}
	for _, e := range ready.Entries {
		r.terms.Put(raftlog.Position{Term: e.GetTerm(), Index: e.GetIndex()})
		if r.office != nil && e.GetType() == raftpb.EntryConfChangeV2 {
			r.office.changeIndex = e.GetIndex()
		}
	}
}

// ended names the end of the session for a caller whose request was under way.
func (r *replica) ended(otherwise error) error {
	switch cause := context.Cause(r.ctx); {
	case errors.Is(cause, ErrClosed), errors.Is(cause, errBehind), errors.Is(cause, errReopen):
		return otherwise
	default:
		return fmt.Errorf("%w: %w", ErrDisk, cause)
	}
}
