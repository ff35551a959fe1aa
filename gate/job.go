package gate

import (
	"context"
	"errors"
	"runtime/debug"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/failure"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/served"
	"github.com/lanternfeed/ebb/internal/host/sched"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// job is one call of extra work, from its arrival to its handler's return.
type job struct {
	g   *Gate
	key sched.Key
	*pb.Job
	from   *peer.Peer
	calls  extra.Calls // those that its handler makes
	tether extra.Tether
	served served.Log

	cancel     context.CancelCauseFunc // set, under the gate's lock, when it starts
	turn       atomic.Pointer[turn]
	sliceStart atomic.Int64 // a mono.Time
	waits      atomic.Int32 // in progress
	returned   atomic.Bool  // its handler has
	// answered is its handler, from when that returns a whole answer until the first call that begins afterwards.
	answered atomic.Pointer[extra.Code]
}

// turn is a time in one state. over is closed when it ends.
type turn struct {
	state state
	over  chan struct{}
}

type state int

const (
	running state = iota
	paused
	// ended is for good. Goroutines that keep the job's values may outlive it.
	ended
)

type jobKey struct{}

func jobOf(ctx context.Context) *job {
	j, _ := ctx.Value(jobKey{}).(*job)
	return j
}

func (j *job) newTurn(s state) {
	if old := j.turn.Swap(&turn{s, make(chan struct{})}); old != nil {
		close(old.over)
	}
}

// endLocked cancels first, so that a handler which it wakes finds its error.
func (j *job) endLocked() {
	j.cancel(nil)
	j.newTurn(ended)
}

func (j *job) runLocked() {
	j.newTurn(running)
	if j.cancel != nil {
		return
	}
	ctx := extra.With(context.Background(), extra.Mark{Plan: j.Plan, Zone: j.Zone, Priority: j.Priority, Units: j.Units, FinishBy: mono.Time(j.FinishBy), Work: j, Strays: &j.g.strays, Tether: &j.tether, Served: &j.served})
	j.served.Follow(j.VersionSeed, j.Versions)
	ctx, j.cancel = context.WithCancelCause(context.WithValue(ctx, jobKey{}, j))
	j.tether.Escapes, j.tether.Cut = &j.g.escapes, j.cancel
	j.g.runners.run(func() { j.serve(ctx) })
}

// serve runs the handler. A panic in it costs this call only.
func (j *job) serve(ctx context.Context) {
	var (
		reply  *pb.LaneReply
		inTime bool // the handler returned before its context ended
	)
	defer func() {
		if p := recover(); reply == nil { // It may also have called runtime.Goexit.
			j.finish(lanewire.Failure(status.Error(codes.Internal, "the handler of extra work panicked")))
			if n := j.g.failures.Add(mono.Now(), j.Plan, failure.Panic); n > 0 {
				j.g.cfg.Logger.Error("ebb gate: extra work panicked", "plan", j.Plan, "stage", j.Stage, "panic", p, "times", n, "stack", string(debug.Stack()))
			}
			return
		}
		wanted := (inTime || ctx.Err() == nil || trespassed(ctx)) && mono.Now() < mono.Time(j.FinishBy)
		if j.finish(reply); wanted {
			j.noteFailure(lanewire.ErrorOf(reply))
		}
	}()
	if stop := j.awaitCore(ctx); stop != nil {
		reply = lanewire.Failure(stop)
		return
	}
	call, bad := lanewire.CallOf(j.Job)
	if bad != nil {
		reply = lanewire.Failure(status.Error(codes.InvalidArgument, bad.Error()))
		return
	}
	reply = j.handle(ctx, call)
	inTime = ctx.Err() == nil
	if trespassed(ctx) {
		reply = lanewire.Failure(context.Cause(ctx))
	} else if lanewire.ErrorOf(reply) == nil {
		if err := j.vet(ctx, extra.Code{Plan: j.Plan, Method: call.Method}); err != nil {
			reply = lanewire.Failure(err)
		} else if err := j.stamp(reply); err != nil {
			reply = lanewire.Failure(err)
		}
	}
	reply.Blameless = lanewire.ErrorOf(reply) != nil && errors.As(j.calls.Err(), new(extra.NoRoom))
}

// handle calls the handler, in one of the server's slots if it has those.
func (j *job) handle(ctx context.Context, call *pb.LaneCall) *pb.LaneReply {
	leave, err := j.g.slots.Extra(ctx)
	if err != nil {
		return lanewire.Failure(err)
	}
	defer leave()
	return j.g.services.Serve(due{peer.NewContext(ctx, j.from), time.Now().Add(mono.Time(j.FinishBy).Sub(mono.Now()))}, call)
}

// Yield and SharesCore make a job a lanewire.Yielder. The coding of a call leaves the handler's slices alone, since one that it began would last through the call's wait.
func (j *job) Yield(ctx context.Context) error {
	if j.waits.Load() == 0 {
		return Yield(ctx)
	}
	j.giveWay(mono.Now(), 0)
	j.awaitTurn(ctx)
	return extra.Interrupted(ctx)
}

func (j *job) SharesCore() bool { return !j.g.host.Unsliced && j.g.shared.Load() }

// stamp says in an answer which versions of which models made it. The gate's own pool is named even with no version,
// since a stage that runs here through `or:` has another.
func (j *job) stamp(reply *pb.LaneReply) (mixed error) {
	reply.Version = j.g.cfg.Version
	mixed = j.served.Note(j.Pool, reply.Version, nil)
	reply.Versions = j.served.Answered()
	return mixed
}

// trespassed reports whether a job was ended by its own call on a baseline connection, which is then the context's cause.
func trespassed(ctx context.Context) bool {
	return ctx.Err() != nil && !errors.Is(context.Cause(ctx), context.Canceled)
}

// noteFailure counts a handler's error, if there is one, and logs it now and then.
func (j *job) noteFailure(err error) {
	if err == nil {
		return
	}
	cause, text := failure.Describe(err)
	if n := j.g.failures.Add(mono.Now(), j.Plan, cause); n > 0 {
		j.g.cfg.Logger.Warn("ebb gate: extra work failed", "plan", j.Plan, "stage", j.Stage, "cause", cause, "error", text, "times", n)
	}
}

// due shows a handler its deadline. It needs no timer, since the scheduler cancels a job that is late.
type due struct {
	context.Context
	at time.Time
}

func (d due) Deadline() (time.Time, bool) { return d.at, true }

func (d due) Err() error {
	err := d.Context.Err()
	if err != nil && !time.Now().Before(d.at) {
		return context.DeadlineExceeded
	}
	return err
}

func (j *job) finish(answer *pb.LaneReply) {
	reply, ok := lanewire.EncodeReply(answer)
	j.leaveCore(func(now mono.Time) {
		delete(j.g.jobs, j.key)
		j.g.sched.Done(now, j.key, reply, ok)
	})
}

// leaveCore ends the job's last slice and its context, and has tell inform the scheduler.
func (j *job) leaveCore(tell func(now mono.Time)) {
	j.returned.Store(true)
	slice := j.endSlice(mono.Now())
	j.cancel(nil)
	j.g.step(func(now mono.Time) {
		j.newTurn(ended)
		j.g.sched.Slice(slice)
		tell(now)
	})
}
