package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	"github.com/lanternfeed/ebb/internal/quorum/store"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Why a session ends, other than the disk or Close.
var (
	errBehind = errors.New("this node lacks what its group believes it has")
	errReopen = errors.New("reopening the folder")
)

// Node is one member of a group. Its methods are safe for concurrent use.
//
// Its life is a series of sessions. Each opens the folder, goes through start-up,
// and then runs a replica until the disk fails or the node proves to be behind.
type Node struct {
	cfg    Config
	anchor *anchor
	peers  *peers
	reads  readWatch

	closing context.Context
	close   context.CancelCauseFunc
	loops   sync.WaitGroup
	orders  chan order

	damage  atomic.Pointer[damage] // nil unless the database awaits its replacement
	damaged wait.Signal
	// silentLenders counts the copies that were given up for want of progress.
	silentLenders atomic.Int64
	// splicing keeps the node from lending, which would flush its database past the copy that it is fetching.
	splicing atomic.Bool
	opening  wait.Turn  // held while the folder is being opened
	lending  sync.Mutex // held while lentDir is in use

	// These belong to the goroutine that runs the sessions.
	cluster uint64 // which the next three are about
	floor   *floor // nil until enough others have answered
	// committed is the last entry that any node was heard to have committed. Unlike the floor it is never
	// lowered: if no voter holds it any more, the group stays down until an operator accepts the loss.
	committed raftlog.Position
	roster    *pb.QuorumRoster // the newest heard of
	joinAs    uint64           // the id under which the node asks to rejoin; never saved before it is granted
	carried   order            // taken by a replica, for the next start-up to carry out

	mu      sync.Mutex
	session session          // the latest
	repair  repair           // for the next session
	status  *pb.QuorumStatus // immutable
	replica *replica         // nil between sessions and during start-up
	fault   error            // why the disk is failing
	leading Leadership
	changed chan struct{} // closed when leading changes
	started chan struct{} // closed when replica changes
}

// Open starts a node and returns without waiting for its group. It fails on a
// folder that is in use, corrupt beyond what its peers can mend, or another group's. On a disk that is merely
// full or failing, the node keeps trying.
func Open(cfg Config) (*Node, error) {
	cfg, err := cfg.withDefaults()
	if err != nil {
		return nil, err
	}
	n := &Node{
		cfg: cfg, anchor: &anchor{fs: cfg.FS, dir: cfg.Dir}, damaged: wait.NewSignal(), orders: make(chan order),
		status: &pb.QuorumStatus{Addr: cfg.Addr}, changed: make(chan struct{}), started: make(chan struct{}),
	}
	n.cfg.FS = watchedFS{n.anchor.guarded(), &n.reads}
	if err := n.anchor.claim(true); err != nil {
		return nil, fmt.Errorf("%s: %w", cfg.Group, err)
	}
	n.cfg.RetainBytes = cmp.Or(cfg.RetainBytes, cfg.usualRetention())
	n.closing, n.close = context.WithCancelCause(context.Background())
	n.peers = newPeers(n.closing, &n.cfg, &n.loops)
	cfg.discard(spareDir, splicedDir, lentDir)
	first := n.open()
	if err := context.Cause(first.ctx); cfg.hopeless(err) {
		if n.close(ErrClosed); first.folder != nil {
			first.folder.close()
		}
		return nil, errors.Join(fmt.Errorf("%s: %w", cfg.Group, cfg.explain(err)), n.anchor.release())
	}
	n.loops.Go(func() { n.run(first) })
	n.loops.Go(n.mendLoop)
	n.loops.Go(n.watchLoop)
	return n, nil
}

// hopeless says whether err, from opening the folder, is one that neither waiting nor a peer can mend.
func (c *Config) hopeless(err error) bool {
	if errors.Is(err, store.ErrDamaged) {
		return len(c.Peers) == 1 && !store.Unreadable(err)
	}
	return errors.Is(err, raftlog.ErrCorrupt) || errors.Is(err, errWrongFolder)
}

func (c *Config) explain(err error) error {
	if errors.Is(err, raftlog.ErrCorrupt) && !errors.Is(err, store.ErrDamaged) && len(c.Peers) > 1 {
		return fmt.Errorf("%w; if the rest of the group is healthy, empty %s and the node will copy it again", err, c.Dir)
	}
	return err
}

// session is one opening of the folder. Its context's cause is why it ended.
type session struct {
	ctx    context.Context
	end    context.CancelCauseFunc
	folder *folder // nil if it could not be opened
}

func (n *Node) open() session {
	n.opening.Lock()
	defer n.opening.Unlock()
	ctx, end := context.WithCancelCause(n.closing)
	n.mu.Lock()
	first := n.repair
	n.session, n.repair = session{ctx, end, nil}, repair{}
	n.mu.Unlock()
	f := newFolder(&n.cfg)
	if err := n.openFolder(f, first, end); err != nil {
		n.noteDamage(f, err)
		f.close()
		end(err)
		n.diskFailed(err)
		return session{ctx, end, nil}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.fault != nil {
		n.cfg.Logger.Info("the disk works again")
	}
	n.fault, n.status = nil, f.status(pb.QuorumState_QUORUM_STATE_STARTING)
	n.session.folder = f
	return n.session
}

func (n *Node) openFolder(f *folder, first repair, failed func(error)) (err error) {
	s, taken := first.spare, false
	if s != nil {
		defer func() { s.taken <- taken }()
	}
	// A group of one has nowhere to copy from, so it waits for its own folder to come back.
	if err := n.anchor.claim(!alone(n.probe().Roster)); err != nil {
		return err
	}
	if another, err := n.anchor.settle(); err != nil {
		return err
	} else if another {
		n.joinAs = 0 // This one may have a seat.
	}
	if err := f.openLog(); err != nil {
		return err
	}
	if err := retirement(f.identity.Load().Successor); err != nil {
		return fmt.Errorf("%w: %s: %w", errWrongFolder, n.cfg.Dir, err)
	}
	if first.empty {
		if err := n.emptyIfCovered(f); err != nil {
			return err
		}
	}
	// Start-up, which follows overrides, needs a database, and only a node of the same history lends one.
	if n.damage.Load() != nil && len(f.identity.Load().Solos) == 0 {
		if err := n.follow(f, n.peers.heard()); err != nil {
			return err
		}
	}
	if taken, err = f.takeSpare(n.closing, s); err != nil {
		return err
	} else if taken {
		n.damage.Store(nil)
		n.cfg.Logger.Info("replaced the damaged database", "index", s.at.Index)
	}
	if err := f.openStore(failed); err != nil {
		return err
	}
	return n.identify(f)
}

func (n *Node) run(s session) {
	for full := 0; ; s = n.open() {
		if s.folder != nil {
			n.serve(s)
			n.noteDamage(s.folder, context.Cause(s.ctx))
		}
		switch cause := context.Cause(s.ctx); {
		case n.closing.Err() != nil:
			return
		case errors.Is(cause, errBehind):
			n.cfg.Logger.Warn("rejoining under a new id", "because", cause)
			n.joinAs = randomID()
		case errors.Is(cause, errReopen):
		default:
			if n.diskFailed(cause); errors.Is(cause, syscall.ENOSPC) || errors.Is(cause, syscall.EDQUOT) {
				n.cfg.discard(snapshotCacheDir, spareCacheDir)
				if full++; full%(hungTicks/retryTicks) == 0 { // Each look costs a peer a flush.
					if !n.dropExpendable() {
						n.dropIfOutdated()
					}
				}
			}
			// Another disk may take its place. And a damaged database needs peers before start-up has dialed them.
			_ = n.anchor.release() // The lock ends with its file either way.
			n.peers.keep(slices.Concat(n.cfg.Peers, addrsOf(n.probe().Roster)))
			if !n.sleep(n.closing, retryTicks) {
				return
			}
		}
	}
}

// serve returns once s has ended and its folder is closed.
func (n *Node) serve(s session) {
	defer s.folder.close()
	if err := n.startUp(s.ctx, s.folder); err != nil {
		s.end(err)
		return
	}
	r := newReplica(n, s)
	n.setReplica(r)
	r.run()
	n.setReplica(nil)
	// What this process has promised is known without asking anyone.
	*n.floor = r.floor.raise(floor{r.hard.Term, s.folder.log.Last()})
	n.committed = later(n.committed, raftlog.Position{Term: r.applied.Term, Index: r.applied.Index})
	if n.closing.Err() != nil || len(r.roster.GetSeats()) != n.ID().Size {
		// Spares the next start the replay. If it fails, the log has everything.
		ctx, cancel := context.WithTimeout(context.Background(), stallTicks*n.cfg.tick)
		defer cancel()
		_ = s.folder.store.Flush(ctx)
	}
}

func (n *Node) sleep(ctx context.Context, ticks time.Duration) (awake bool) {
	return wait.Sleep(ctx, ticks*n.cfg.tick)
}

func (n *Node) diskFailed(cause error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	cause = n.cfg.explain(cause)
	if n.fault == nil && errors.Is(cause, errWrongFolder) {
		n.cfg.Logger.Error("the folder is not this node's to use", "error", cause)
	} else if n.fault == nil {
		n.cfg.Logger.Error("the disk is failing: acknowledging nothing until it works", "error", cause)
	}
	n.fault = fmt.Errorf("%w: %w", ErrDisk, cause)
	n.status = &pb.QuorumStatus{
		Addr: n.cfg.Addr, Cluster: n.status.Cluster, Id: n.status.Id, Roster: n.status.Roster, Forks: n.status.Forks, Peers: n.cfg.Peers,
		State: pb.QuorumState_QUORUM_STATE_DISK_FAILED, Detail: cause.Error(),
	}
	if d := n.damage.Load(); d != nil {
		n.status.Cluster, n.status.Forks, n.status.Committed = d.own.Cluster, d.own.Forks, d.base
	}
}

func (n *Node) latest() session {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.session
}

func (n *Node) setReplica(r *replica) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.replica = r
	close(n.started)
	n.started = make(chan struct{})
}

// running returns the replica, or why there is none and a channel that is closed when that may have changed.
func (n *Node) running() (*replica, <-chan struct{}, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case n.closing.Err() != nil:
		return nil, nil, ErrClosed
	case n.replica != nil:
		return n.replica, n.started, nil
	case n.fault != nil:
		return nil, n.started, n.fault
	}
	return nil, n.started, ErrNotReady
}

// publish replaces what probes and Leadership are told.
func (n *Node) publish(status *pb.QuorumStatus, leading Leadership) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if status.State != n.status.State {
		n.cfg.Logger.Info("now "+stateName(status.State), "term", status.Term, "awaits", status.Awaits)
	}
	if d := n.damage.Load(); d != nil && status.State != pb.QuorumState_QUORUM_STATE_REMOVED {
		status.Detail = "waits for a sound copy from another node: " + d.cause.Error()
	}
	n.status = status
	n.peers.own.Store(status)
	if leading != n.leading {
		n.leading = leading
		close(n.changed)
		n.changed = make(chan struct{})
	}
}

func (n *Node) probe() *pb.QuorumStatus {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.status
}

// Status describes this node.
func (n *Node) Status() Member { return memberOf(n.probe()) }

// Voters returns the addresses of the group's voters, by the newest roster that this node has heard of, if it has a seat there.
func (n *Node) Voters() []string { return identity.Voters(n.probe()) }

// Leadership returns the present view, and a channel that is closed when it changes.
// A deposed leader may take 600 ms to find out, so use ConfirmLeader where that matters.
func (n *Node) Leadership() (Leadership, <-chan struct{}) {
	heard := n.peers.heard()
	n.mu.Lock()
	defer n.mu.Unlock()
	// A loop that hangs in a read of the log publishes nothing, but probes go on.
	if next := heard.deposer(n.status); next != nil {
		return Leadership{Term: next.Term, Leader: next.Leader}, n.changed
	}
	return n.leading, n.changed
}

// Close hands leadership over if it can, and stops the node. Close the node before
// its gRPC server, and call it only once.
func (n *Node) Close() error {
	if r, _, err := n.running(); err == nil {
		r.resign()
	}
	n.close(ErrClosed)
	n.loops.Wait()
	return n.anchor.release()
}
