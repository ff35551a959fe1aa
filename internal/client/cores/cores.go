// Package cores shares a front end's own CPU between baseline and the stages that run in its process.
//
// A front end's requests mostly wait for other services, so their number says little of its CPU.
// Go's scheduler knows which goroutines want a core, and a stage gives way by that.
package cores

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// A turn looks at the scheduler every lookEvery, and sleeps for nap at a time while it gives way.
	lookEvery, nap = 200 * time.Microsecond, 50 * time.Microsecond
	// Baseline and extra work together are offered fullShare of the cores. Queues grow quickly past that.
	fullShare = 0.75
	// Use is measured over at least leastSpan. A longer pause than longestSpan counts as that long.
	leastSpan, longestSpan = 100 * time.Millisecond, time.Second
)

var (
	// slots keeps one of several cores free of extra work, since only an idle core notices the network at once.
	slots = sync.OnceValue(func() chan struct{} { return make(chan struct{}, max(runtime.GOMAXPROCS(0)-1, 1)) })
	// spent is the time of the turns that have ended since use was last measured.
	spent atomic.Int64
)

// Turn is one stage's time on a core.
type Turn struct {
	mu            sync.Mutex
	began, looked mono.Time
	paused        time.Duration
	wasFull       bool
	samples       [2]metrics.Sample
}

// Take waits for a core that baseline does not need. Unless it fails, End is due.
func Take(ctx context.Context) (*Turn, error) {
	select {
	case slots() <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	t := &Turn{began: mono.Now(), samples: [2]metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}}
	t.looked = t.began.Add(-lookEvery)
	if err := t.Yield(ctx); err != nil {
		t.End()
		return nil, err
	}
	return t, nil
}

// Yield sleeps while other goroutines need the core. It returns the context's error.
func (t *Turn) Yield(ctx context.Context) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := mono.Quick()
	if now.Sub(t.looked) < lookEvery {
		return ctx.Err()
	}
	// A goroutine whose socket is ready is counted only once a core polls for it. So with every core
	// in use at two looks in a row, the turn naps though nothing is known to wait.
	over := t.overbooked()
	gives := over > 0 || over == 0 && t.wasFull
	t.wasFull, t.looked = over == 0 && !gives, now
	for ; gives && ctx.Err() == nil; gives = t.overbooked() > 0 {
		time.Sleep(nap)
		t.looked = mono.Quick()
	}
	t.paused += t.looked.Sub(now)
	return ctx.Err()
}

// overbooked is how many more goroutines want a core than there are cores, this one included.
func (t *Turn) overbooked() int {
	metrics.Read(t.samples[:])
	return int(t.samples[0].Value.Uint64()+t.samples[1].Value.Uint64()) - runtime.GOMAXPROCS(0)
}

// End frees the core, and returns for how long the turn had it.
func (t *Turn) End() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	<-slots()
	ran := max(mono.Now().Sub(t.began)-t.paused, 0)
	spent.Add(int64(ran))
	return ran
}

// measuredAt is when use was last measured, and measuredCPU the process's CPU time then.
var measuredAt, measuredCPU atomic.Int64

// Due reports whether Use has something to say.
func Due(now mono.Time) bool { return now.Sub(mono.Time(measuredAt.Load())) >= leastSpan }

// Use accounts for the process's cores since the last call that did, or returns nil.
func Use(now mono.Time) *pb.GateUse {
	before := measuredAt.Load()
	span := now.Sub(mono.Time(before))
	if span < leastSpan || !measuredAt.CompareAndSwap(before, int64(now)) {
		return nil
	}
	cpu := int64(processCPU())
	baseline := max(float64(cpu-measuredCPU.Swap(cpu)-spent.Swap(0)), 0) / float64(span)
	if before == 0 {
		return nil
	}
	all, seconds := float64(runtime.GOMAXPROCS(0)), min(span, longestSpan).Seconds()
	usable := min(max(fullShare*all-baseline, 0), float64(cap(slots())))
	return &pb.GateUse{Total: all * seconds, Baseline: baseline * seconds, Usable: usable * seconds}
}
