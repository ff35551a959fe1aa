package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/quorum/store"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// sendSnapshot streams the database to the receiver of a MsgSnap. The database may
// be newer than the message says: the receiver goes by what it finds in it.
func (r *replica) sendSnapshot(l letter) {
	if r.office == nil {
		return
	}
	to, office := l.message.GetTo(), r.office
	addr := r.addrs[to]
	r.spawn(func() error {
		result := raft.SnapshotFinish
		if err := r.streamSnapshot(office.ctx, addr, l); err != nil && office.ctx.Err() == nil {
			r.cfg.Logger.Warn("sending a snapshot failed", "to", addr, "error", err)
			r.node.noteDamage(r.folder, err)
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

func (r *replica) streamSnapshot(ctx context.Context, addr string, l letter) error {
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
	if err = stream.Send(&pb.QuorumChunk{Group: r.cfg.Group, Header: header}); err == nil {
		err = r.folder.store.Send(ctx, stream.Send)
	}
	if err == nil || errors.Is(err, io.EOF) { // the receiver's reason comes with its reply
		_, err = stream.CloseAndRecv()
	}
	if status.Code(err) == codes.DataLoss {
		return fmt.Errorf("%w, says %s: %s", store.ErrDamaged, addr, status.Convert(err).Message())
	}
	return err
}

// intake admits one incoming snapshot at a time. A newer one ends the transfer of
// an older, whose sender may be frozen.
type intake struct {
	turn   sync.Mutex
	cancel atomic.Pointer[context.CancelFunc]
}

// receiveSnapshot returns once the snapshot is installed, or Raft has ignored it.
// If it returns early, the caller must make next fail.
func (r *replica) receiveSnapshot(ctx context.Context, l letter, next func() (*pb.QuorumChunk, error)) error {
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
			at, err := r.folder.store.Receive(ctx, next)
			if err == nil {
				_, err = call(context.Background(), r, ErrNotReady, func(finish func(struct{}, error)) {
					r.offer(l, at, func() { finish(struct{}{}, nil) })
				})
			}
			if r.ctx.Err() == nil { // otherwise Install may be running, and the next Open tidies up
				err = errors.Join(err, r.folder.store.Discard())
			}
			r.post(func() {
				if err == nil {
					r.copying = ""
				} else if r.copying != "" {
					r.copying = "cannot copy the leader's database: " + err.Error()
				}
			})
			finish(struct{}{}, err)
			return nil
		})
	})
	r.node.makeRoom(r.folder.identity.Load(), err)
	return err
}

// offer steps a received snapshot, and calls then once the log's writer has no more use for it.
func (r *replica) offer(l letter, at *pb.QuorumApplied, then func()) {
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
