package gate

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/extra"
	"github.com/lanternfeed/ebb/internal/mono"
	"github.com/lanternfeed/ebb/internal/sched"
)

const (
	// extraPoll bounds how long a baseline call can lie unread behind extra work.
	extraPoll = 80 * time.Microsecond
	// baselinePoll is how often the gate reads its lanes when no baseline call can be
	// waiting on it: behind baseline on a one-core host, or on a host that serves none.
	baselinePoll = 400 * time.Microsecond
)

// baselinePollsUntil is the end of the lease of a gate in a process with one P.
// It is global because the network poller is.
var baselinePollsUntil atomic.Int64

// baselineNapsUntil is the same in a process with several.
var baselineNapsUntil atomic.Int64

// baselinePollsEvery is baselinePoll, or longer on a host with little idle time,
// where the same cost would lengthen baseline's queue more.
var baselinePollsEvery atomic.Int64

func pollBehindBaseline(until mono.Time, idleShare float64) {
	const roomy, least = 0.35, 0.01
	tight := max(1, roomy/max(idleShare, least))
	baselinePollsEvery.Store(int64(float64(baselinePoll) * tight * tight))
	baselinePollsUntil.Store(int64(until))
}

// Yield is where extra work gives way. Call it about every 50 to 100
// microseconds of computing, and stop if it returns an error. It blocks for as
// long as baseline needs the core. In a baseline call it never waits for extra
// work and returns nil, so the same code can serve both.
func Yield(ctx context.Context) error {
	j := jobOf(ctx)
	if j == nil {
		yieldInBaseline()
		return nil
	}
	g, now := j.g, mono.Now()
	if slice := j.endSlice(now); sched.LongSlice(slice) || now >= mono.Time(g.next.Load()) {
		g.step(func(now mono.Time) {
			g.sched.Slice(slice)
			g.sched.Advance(now)
		})
	}
	if g.procs > 1 && g.shared.Load() {
		leaveSharedCore(now, true)
		yieldCore()
	}
	if g.load.InFlight()+int(g.held.Load()) >= g.procs {
		every := baselinePoll
		if g.shared.Load() {
			every = extraPoll
		}
		pollNetwork(now, every)
	}
	return j.awaitCore(ctx)
}

func yieldInBaseline() {
	polls, naps := mono.Time(baselinePollsUntil.Load()), mono.Time(baselineNapsUntil.Load())
	if polls == 0 && naps == 0 {
		return
	}
	now := mono.Now()
	if now < polls {
		pollNetwork(now, time.Duration(baselinePollsEvery.Load()))
	}
	if now < naps {
		leaveSharedCore(now, false)
	}
}

// IsExtra reports whether ctx belongs to extra work, in a plan or in a gate.
func IsExtra(ctx context.Context) bool {
	_, ok := extra.From(ctx)
	return ok
}

// Preempted is for extra work that waits on something other than the CPU. The
// channel is closed when the gate wants the core back; call Yield then. The wait
// does not count as a failure to give way. In baseline the channel is nil.
func Preempted(ctx context.Context) <-chan struct{} {
	j := jobOf(ctx)
	if j == nil {
		return nil
	}
	j.sliceStart.Store(0)
	if t := j.turn.Load(); t.running {
		return t.over
	}
	return closedChannel
}

var closedChannel = func() chan struct{} {
	c := make(chan struct{})
	close(c)
	return c
}()

// awaitCore returns once the job may run, and begins a slice.
func (j *job) awaitCore(ctx context.Context) error {
	for t := j.turn.Load(); !t.running && ctx.Err() == nil; t = j.turn.Load() {
		select {
		case <-t.over:
		case <-ctx.Done():
		}
	}
	if !j.g.host.Unsliced {
		j.sliceStart.Store(int64(mono.Now()))
	}
	return ctx.Err()
}

// endSlice returns how long the job has computed since it last could give way.
func (j *job) endSlice(now mono.Time) time.Duration {
	if start := j.sliceStart.Swap(0); start != 0 {
		return now.Sub(mono.Time(start))
	}
	return 0
}
