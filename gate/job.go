package gate

import (
	"context"
	"runtime/debug"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/extra"
	"github.com/lanternfeed/ebb/internal/lanewire"
	"github.com/lanternfeed/ebb/internal/link"
	"github.com/lanternfeed/ebb/internal/mono"
	"github.com/lanternfeed/ebb/internal/sched"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// job is one call of extra work, from its arrival to its handler's return.
type job struct {
	g    *Gate
	key  sched.Key
	link *link.Conn
	call *pb.LaneCall

	cancel     context.CancelFunc // set, under the gate's lock, when it starts
	turn       atomic.Pointer[turn]
	sliceStart atomic.Int64 // a mono.Time
}

// turn is a spell on a core or off it. over is closed when the spell ends.
type turn struct {
	running bool
	over    chan struct{}
}

type jobKey struct{}

func jobOf(ctx context.Context) *job {
	j, _ := ctx.Value(jobKey{}).(*job)
	return j
}

func (j *job) newTurn(running bool) {
	if old := j.turn.Swap(&turn{running, make(chan struct{})}); old != nil {
		close(old.over)
	}
}

func (j *job) pauseLocked() { j.newTurn(false) }

func (j *job) runLocked(t *pb.LaneTicket, finishBy mono.Time) {
	j.newTurn(true)
	if j.cancel != nil {
		return
	}
	ctx := lanewire.WithMetadata(context.Background(), j.call)
	ctx = extra.With(ctx, extra.Mark{Plan: t.Plan, Priority: t.Priority, FinishBy: finishBy})
	ctx, j.cancel = context.WithCancel(context.WithValue(ctx, jobKey{}, j))
	go j.serve(ctx)
}

// serve runs the handler. A panic in it costs this call only.
func (j *job) serve(ctx context.Context) {
	var out []byte
	err := status.Error(codes.Internal, "the handler of extra work panicked")
	defer func() {
		if p := recover(); p != nil {
			j.g.cfg.Logger.Error("ebb gate: extra work panicked", "method", j.call.Method, "panic", p, "stack", string(debug.Stack()))
		}
		j.finish(ctx, out, err)
	}()
	if stop := j.awaitCore(ctx); stop != nil {
		err = stop
		return
	}
	out, err = j.g.services.Invoke(ctx, j.call.Method, j.call.Payload, nil)
}

func (j *job) finish(ctx context.Context, out []byte, err error) {
	slice := j.endSlice(mono.Now())
	if ctx.Err() == nil { // An aborted job's client has been told, or has gone.
		lanewire.SendReply(j.link, j.key.Call, out, err)
	}
	j.cancel()
	j.g.step(func(now mono.Time) {
		j.g.sched.Slice(slice)
		j.g.sched.Done(now, j.key, err == nil)
		delete(j.g.jobs, j.key)
	})
}
