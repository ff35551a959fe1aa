package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/quorum/store"
)

// maxPendingBytes bounds the proposals that are under way. Later ones wait.
const maxPendingBytes = 32 << 20

// reply is the loop's answer to a caller.
type reply[T any] struct {
	value T
	err   error
}

// call runs start on the loop and waits until the loop calls finish. If the session ends first, it returns cutShort or the disk's error.
func call[T any](ctx context.Context, r *replica, cutShort error, start func(finish func(T, error))) (value T, err error) {
	done := make(chan reply[T], 1)
	r.post(func() { start(func(value T, err error) { done <- reply[T]{value, err} }) })
	select {
	case answer := <-done:
		return answer.value, answer.err
	case <-ctx.Done():
		return value, context.Cause(ctx)
	case <-r.ctx.Done():
		return value, r.ended(cutShort)
	}
}

// leader returns the replica of a node that may be the leader.
func (n *Node) leader() (*replica, error) {
	r, _, err := n.running()
	if errors.Is(err, ErrNotReady) {
		err = ErrNotLeader
	}
	return r, err
}

// lead repeats step on the leader's loop until it is done or fails.
func (n *Node) lead(ctx context.Context, step func(*replica) (done bool, err error)) error {
	r, err := n.leader()
	if err != nil {
		return err
	}
	for {
		done, err := call(ctx, r, ErrNotLeader, func(finish func(bool, error)) {
			if r.leading.IsSelf && r.office != nil {
				finish(step(r))
			} else {
				finish(false, ErrNotLeader)
			}
		})
		if done || err != nil {
			return err
		}
		n.sleep(ctx, 1)
	}
}

// Propose returns Apply's result once a majority has synced data and this node,
// the leader, has applied it. Concurrent calls share syncs. After ErrNotLeader or
// ErrTooLarge the proposal will never take effect; after any other error it may.
func (n *Node) Propose(ctx context.Context, data []byte) ([]byte, error) {
	if len(data) > MaxProposal {
		return nil, fmt.Errorf("%w: %d bytes, and the limit is %d", ErrTooLarge, len(data), MaxProposal)
	}
	r, err := n.leader()
	if err = cmp.Or(n.Retired(), err); err != nil {
		return nil, err
	}
	cost := int64(len(data)) + entryCost
	if err := r.reserve(ctx, cost); err != nil {
		return nil, err
	}
	entry := append(make([]byte, idSize, idSize+len(data)), data...)
	return call(ctx, r, ErrUncertain, func(finish func([]byte, error)) {
		r.requests.propose(proposal{entry, func(result []byte, err error) {
			r.room.Release(cost)
			finish(result, err)
		}})
	})
}

// reserve waits for room for a proposal.
func (r *replica) reserve(ctx context.Context, cost int64) error {
	if err := ctx.Err(); err != nil || r.room.TryAcquire(cost) {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.ctx, cancel)()
	err := r.room.Acquire(ctx, cost)
	if r.ctx.Err() != nil {
		return r.ended(ErrNotLeader)
	}
	return err
}

// ConfirmLeader returns the term once a majority has confirmed, after the call
// began, that this node leads. It costs one round of heartbeats and touches no disk.
func (n *Node) ConfirmLeader(ctx context.Context) (term uint64, err error) {
	r, err := n.leader()
	if err != nil {
		return 0, err
	}
	return r.read(ctx, true, ErrNotLeader)
}

func (r *replica) read(ctx context.Context, ownTerm bool, cutShort error) (term uint64, err error) {
	return call(ctx, r, cutShort, func(finish func(uint64, error)) {
		r.requests.read(&read{ctx: ctx, ownTerm: ownTerm, finish: finish})
	})
}

// CatchUp returns, on any node, once it has applied everything that was
// acknowledged before the call. It waits out start-up, elections and a failing
// disk until ctx ends.
func (n *Node) CatchUp(ctx context.Context) error {
	for {
		r, changed, err := n.running()
		if err == nil {
			if _, err = r.read(ctx, false, ErrNotReady); err == nil {
				r.caughtUp.Store(true)
				return nil
			}
		}
		select {
		case <-changed:
		case <-n.closing.Done():
			return ErrClosed
		case <-ctx.Done():
			if errors.Is(err, ErrDisk) {
				return fmt.Errorf("%w: %w", err, context.Cause(ctx))
			}
			return fmt.Errorf("%w: %w", ErrNotReady, context.Cause(ctx))
		}
	}
}

// View calls read with a consistent snapshot of the database, which on a follower
// may lag: call CatchUp first to see every acknowledged proposal. A node that has
// not caught up since it started returns ErrNotReady. read must return soon after
// its context ends, since the database cannot close or be replaced before.
func (n *Node) View(ctx context.Context, read func(context.Context, pebble.Reader) error) error {
	r, _, err := n.running()
	if err != nil {
		return err
	}
	if !r.caughtUp.Load() {
		return ErrNotReady
	}
	if err = r.folder.store.View(ctx, read); errors.Is(err, store.ErrReplaced) {
		return fmt.Errorf("%w: %w", ErrNotReady, err)
	}
	return err
}

// Compact frees the space of this node's deleted keys from start to end now, rather than in time.
// The state machine may call it from Apply, even while the node catches up.
func (n *Node) Compact(ctx context.Context, start, end []byte) error {
	f := n.latest().folder
	if f == nil {
		return ErrNotReady
	}
	return f.store.Compact(ctx, start, end)
}

// Freeing reports whether this node's database is about to give room back by itself.
func (n *Node) Freeing(ctx context.Context) (bool, error) {
	f := n.latest().folder
	if f == nil {
		return false, ErrNotReady
	}
	return f.store.Freeing(ctx)
}

// HandOver offers leadership to the follower among addrs that has the longest log, if this node leads.
// It does not wait for the outcome.
func (n *Node) HandOver(addrs []string) {
	if r, _, err := n.running(); err == nil {
		r.post(func() { r.offerOffice(r.heirAmong(addrs)) })
	}
}

// ShedLog has this node cut all of the log that it has now. What another node still needs goes once that has it.
func (n *Node) ShedLog(ctx context.Context) error {
	r, _, err := n.running()
	if err != nil {
		return err
	}
	// Sealing comes first: one entry that joined the segment after the flush would keep all of it.
	sealed, err := call(ctx, r, ErrNotReady, func(finish func(uint64, error)) {
		r.appends.push(appendJob{hard: r.hard, seal: true, then: func() { finish(r.terms.Last().Index, nil) }})
	})
	if err != nil {
		return err
	}
	// As in flush, Raft must know that an entry is applied before it is cut.
	applied, err := r.awaitApplied(ctx, sealed)
	if err = cmp.Or(err, r.folder.store.Flush(ctx)); err != nil {
		return err
	}
	_, err = call(ctx, r, ErrNotReady, func(finish func(struct{}, error)) {
		r.noteFlushed(applied)
		r.shedTo.Store(max(r.shedTo.Load(), applied))
		r.appends.push(appendJob{hard: r.hard, then: func() {
			// The log is cut after a job's answer, so it takes the next one to know that it has been.
			r.appends.push(appendJob{hard: r.hard, then: func() { finish(struct{}{}, nil) }})
		}})
	})
	return err
}

// awaitApplied returns the last applied index, once that covers what the log still has up to index.
func (r *replica) awaitApplied(ctx context.Context, index uint64) (uint64, error) {
	type progress struct{ applied, last uint64 }
	for {
		at, err := call(ctx, r, ErrNotReady, func(finish func(progress, error)) { finish(progress{r.applied.Index, r.terms.Last().Index}, nil) })
		if err != nil || at.applied >= min(index, at.last) {
			return at.applied, err
		}
		if !r.node.sleep(ctx, 1) {
			return 0, context.Cause(ctx)
		}
	}
}
