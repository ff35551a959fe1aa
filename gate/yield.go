package gate

import (
	"context"
	"time"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/netpoll"
	"github.com/lanternfeed/ebb/internal/host/sched"
)

const (
	// extraPoll bounds how long a baseline call can lie unread behind extra work.
	extraPoll = 80 * time.Microsecond
	// widePoll is the same with several Ps, which share its cost.
	widePoll = 25 * time.Microsecond
	// baselinePoll is how often the gate reads its lanes when no baseline call can be
	// waiting on it: behind baseline on a one-core host, or on a host that serves none.
	baselinePoll = 400 * time.Microsecond
	// pollPatience is how long a poll may be under way before other Ps stop for it. Its own P usually ends it at once.
	pollPatience = 30 * time.Microsecond
	// usualSlice is the most that a handler is asked to compute between two calls of Yield.
	usualSlice = 100 * time.Microsecond
)

// Yield is where extra work gives way. Call it about every 50 to 100
// microseconds of computing, and stop if it returns an error. It blocks for as
// long as baseline needs the core, and never past the end of the job. In a baseline
// call it never waits for extra work and returns nil, so the same code can serve both.
//
// Its only error is ctx's, and fails the job even if it is ignored. So work that was detached with context.WithoutCancel,
// which baseline may be waiting for too, runs on once its job has ended.
func Yield(ctx context.Context) error {
	j := jobOf(ctx)
	if j == nil {
		inBaseline.yield()
		if ctx.Err() != nil {
			if mark, inPlan := extra.From(ctx); inPlan && (mark.Shared == nil || !mark.Shared.Load()) {
				return extra.Interrupted(ctx)
			}
		}
		return nil
	}
	now := mono.Now()
	j.giveWay(now, j.endSlice(now))
	return j.awaitCore(ctx)
}

// giveWay lets baseline's threads and calls go first, after a slice of the given length.
func (j *job) giveWay(now mono.Time, slice time.Duration) {
	g, procs := j.g, int(j.g.procs.Load())
	if sched.LongSlice(slice) || now >= mono.Time(g.next.Load()) {
		g.step(func(now mono.Time) {
			g.sched.Slice(slice)
			g.sched.Advance(now)
		})
	}
	// The kernel may leave a woken thread waiting for milliseconds behind a running one, and
	// that thread may carry the whole machine's packets: see journal/the-kernels-own-threads.md.
	if procs == 1 || !keepApart(now, true) {
		yieldCore()
	}
	// With no P to spare, baseline waited as long as the other thread ran.
	full := g.load.InFlight()+max(int(g.held.Load()), 1) >= procs
	if away := mono.Now().Sub(now); full && sched.LongSlice(away) {
		g.step(func(mono.Time) { g.sched.Slice(away) })
	}
	every := baselinePoll
	if g.shared.Load() {
		if every = extraPoll; procs > 1 {
			every = widePoll
		}
	}
	if full || allProcessors.filled(now, every, procs) {
		// Baseline lay unread through a slice of each goroutine that joined. Any more time may have been its own.
		took, joined := netpoll.Poll(now, every)
		if slice := min(took, time.Duration(joined)*usualSlice/time.Duration(procs)); sched.LongSlice(slice) {
			g.step(func(mono.Time) { g.sched.Slice(slice) })
		}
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
	switch t := j.turn.Load(); t.state {
	case running:
		return t.over
	case paused:
		return closedChannel
	}
	return ctx.Done()
}

var closedChannel = func() chan struct{} {
	c := make(chan struct{})
	close(c)
	return c
}()

// awaitCore returns once the job may run or has ended, and begins a slice.
func (j *job) awaitCore(ctx context.Context) error {
	j.awaitTurn(ctx)
	j.beginSlice()
	return extra.Interrupted(ctx)
}

func (j *job) awaitTurn(ctx context.Context) {
	// A wait ends for all of a job's goroutines at once, and each then queues for a processor. So each
	// looks again when it has one, or the next poll or pause would wait for a slice of them all.
	for wide := j.g.procs.Load() > 1; ctx.Err() == nil; {
		if t := j.turn.Load(); t.state == paused {
			select {
			case <-t.over:
				if wide { // Its thread has just been woken, perhaps on baseline's core.
					keepApart(mono.Now(), true)
				}
			case <-ctx.Done():
			}
		} else if wide && !netpoll.Overdue(pollPatience) || !netpoll.Await() {
			break
		}
	}
}

func (j *job) beginSlice() {
	if !j.g.host.Unsliced && !j.returned.Load() {
		j.sliceStart.Store(int64(mono.Now()))
	}
}

// endSlice returns how long the job has computed since it last could give way.
func (j *job) endSlice(now mono.Time) time.Duration {
	if start := j.sliceStart.Swap(0); start != 0 {
		return now.Sub(mono.Time(start))
	}
	return 0
}

// Fail implements extra.Work.
func (j *job) Fail(err error) { j.calls.Fail(err) }

// Spoil implements extra.Work.
func (j *job) Spoil(why error) { j.calls.Spoil(why) }
