package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/quorum/store"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// sendSnapshot has the receiver of a MsgSnap copy a database. The database may
// be newer than the message says: the receiver goes by what it finds in it.
func (r *replica) sendSnapshot(l letter) {
	if r.office == nil {
		return
	}
	to, office := l.message.GetTo(), r.office
	addr := r.addrs[to]
	r.spawn(func() error {
		result := raft.SnapshotFinish
		if err := r.orderCopy(office.ctx, addr, l); err != nil && office.ctx.Err() == nil {
			r.cfg.Logger.Warn("a node could not copy the database", "node", addr, "error", err)
			// The fault may be the receiver's disk, so only this node's own reads condemn its database.
			if r.node.noteDamage(r.folder, err); status.Code(err) == codes.DataLoss {
				r.accused.Raise()
			}
			result = raft.SnapshotFailure
			r.node.sleep(office.ctx, retryTicks)
		}
		r.post(func() {
			if r.office == office {
				r.raft.ReportSnapshot(to, result)
			}
		})
		return nil
	})
}

func (r *replica) orderCopy(ctx context.Context, addr string, l letter) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client, err := r.node.peers.dial(ctx, addr)
	if err != nil {
		return err
	}
	stream, err := client.Snapshot(ctx)
	if err != nil {
		return err
	}
	header, err := l.seal()
	if err != nil {
		return err
	}
	err = stream.Send(&pb.QuorumChunk{Group: r.cfg.Group, Header: header})
	if err == nil && !r.node.peers.heard()[addr].GetCanRetire() { // A node of version 0.3 does not fetch the files.
		err = r.folder.store.Send(ctx, nil, stream.Send)
	}
	if err == nil || errors.Is(err, io.EOF) { // the receiver's reason comes with its reply
		_, err = stream.CloseAndRecv()
	}
	return err
}

// intake admits one incoming snapshot at a time. A newer one ends the transfer of
// an older, whose sender may be frozen.
type intake struct {
	turn   wait.Turn
	cancel atomic.Pointer[context.CancelFunc]
}

// receiveSnapshot returns once the snapshot is installed, or Raft has ignored it.
func (r *replica) receiveSnapshot(ctx context.Context, l letter) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if older := r.intake.cancel.Swap(&cancel); older != nil {
		(*older)()
	}
	_, err := call(ctx, r, ErrNotReady, func(finish func(struct{}, error)) {
		r.copying = cmp.Or(r.copying, "is copying the leader's database")
		r.spawn(func() error {
			r.intake.turn.Lock()
			defer r.intake.turn.Unlock()
			at, err := r.copyFor(ctx, l)
			if err == nil {
				_, err = call(context.Background(), r, ErrNotReady, func(finish func(struct{}, error)) {
					r.offer(l, at, func() { finish(struct{}{}, nil) })
				})
			}
			if r.ctx.Err() == nil { // otherwise Install may be running, and the next Open tidies up
				err = errors.Join(err, r.folder.store.Discard())
			}
			r.post(func() {
				if r.dropCacheOnceCurrent(); err == nil {
					r.copying = ""
				} else if r.copying != "" {
					r.copying = "cannot copy the leader's database: " + err.Error()
				}
			})
			finish(struct{}{}, err)
			return nil
		})
	})
	if store.Unreadable(err) && !errors.Is(err, ErrDisk) { // It is this node's disk, and says nothing of either database.
		r.end(errors.New("cannot read the copy that it has received: " + err.Error()))
		return r.ended(ErrNotReady)
	}
	r.node.makeRoom(r.folder.identity.Load(), err)
	return err
}

// copyFor fetches a database that the sender of a MsgSnap can continue from. That is its own, unless
// a node that led before it has already sent more. The error is always about the sender's.
func (r *replica) copyFor(ctx context.Context, l letter) (at *pb.QuorumApplied, failure error) {
	n, leader, term := r.node, l.envelope.FromAddr, l.message.GetTerm()
	c := copier{node: n, own: r.folder.identity.Load(), dir: r.folder.store.Incoming(), cacheDir: snapshotCacheDir, leader: leader}
	// What a node last said may be from before this leader's election.
	c.lenders = func(heard statuses) []string {
		addrs := []string{leader}
		for addr, s := range heard {
			if addr != leader && soundVoter(s, r.cluster) && len(c.cache(addr).Stamps()) > 0 {
				addrs = append(addrs, addr)
			}
		}
		return addrs
	}
	c.progress = func(lender string, left uint64) {
		r.post(func() {
			r.copying = fmt.Sprintf("is copying the database of %s, with %d MiB to go", lender, left>>20+1)
		})
	}
	copied := c.tryEach(func(addr string) (err error) {
		if addr == leader {
			at, failure = c.fetch(ctx, addr)
			return failure
		}
		// The leader holds its log from the message's index on, and a follower is a little behind that.
		for waited := 0; ; waited++ {
			s := n.peers.heard()[addr]
			if s.GetCommitted().GetTerm() == term && s.AppliedIndex >= snapshotPosition(l.message.Snapshot).Index {
				break
			}
			if waited == hungTicks || !soundVoter(s, r.cluster) || !n.sleep(ctx, 1) {
				return ErrNotReady
			}
		}
		// Only an entry of its own term is sure to be in the log of a leader that may have been deposed.
		if at, err = c.fetch(ctx, addr); err == nil && at.Term != term {
			return ErrNotReady
		}
		return err
	})
	if !copied {
		return nil, cmp.Or(failure, ErrClosed)
	}
	return at, nil
}

// dropCacheOnceCurrent keeps the tables of past copies until the log alone has brought the node up to date.
func (r *replica) dropCacheOnceCurrent() {
	r.keepCache()
	ctx, cancel := context.WithCancel(r.ctx)
	r.keepCache = cancel
	r.requests.read(&read{ctx: ctx, finish: func(uint64, error) {
		r.spawn(func() error {
			r.intake.turn.Lock()
			defer r.intake.turn.Unlock()
			if ctx.Err() == nil {
				r.cfg.discard(snapshotCacheDir)
			}
			return nil
		})
	}})
}

// offer steps a received snapshot, and calls then once the log's writer has no more use for it.
func (r *replica) offer(l letter, at *pb.QuorumApplied, then func()) {
	r.keepCache()
	r.advance()
	l.message.Type, l.message.Snapshot = raftpb.MsgSnap.Enum(), snapshotOf(at)
	r.receive(l)
	// Raft has taken it, and its roster, if the log now begins there.
	taken := r.ctx.Err() == nil && r.raft.BasicStatus().GetCommit() == at.Index && r.hard.Commit < at.Index
	if term, ok := r.terms.At(at.Index); taken && (!ok || term != at.Term) {
		r.roster = at.Roster
		r.hear()
	}
	r.advance()
	r.appends.push(appendJob{hard: r.hard, then: then})
}
