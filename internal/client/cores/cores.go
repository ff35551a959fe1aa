// Package cores shares a front end's own CPU between baseline and the stages that run in its process.
//
// A front end's requests mostly wait for other services, so their number says little of its CPU.
// Go's scheduler knows which goroutines want a core, and a stage gives way by that.
package cores

import (
	"context"
	"errors"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/netpoll"
	"github.com/lanternfeed/ebb/internal/base/owncpu"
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

// Turn is one stage's time on a core.
type Turn struct {
	// stage ends with the turn, or with the plan that took it.
	stage context.Context
	end   context.CancelFunc
	// unbook is nil unless the process has a quota that it could use up.
	unbook func()

	mu            sync.Mutex
	began, looked mono.Time
	paused        time.Duration
	samples       [2]metrics.Sample
}

// ErrNoQuota is for a stage that would get its process throttled.
var ErrNoQuota = errors.New("ebb: the process's CPU limit has no room for the local stage")

// Take waits for a core that baseline does not need, for a stage that should take so much CPU time. Unless it fails, End is due.
func Take(ctx context.Context, cost time.Duration) (*Turn, error) {
	if err := slots.take(ctx); err != nil {
		return nil, err
	}
	t := &Turn{began: mono.Now(), samples: [2]metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}}
	t.stage, t.end = context.WithCancel(ctx)
	t.looked = t.began.Add(-lookEvery)
	if quota := ownLimit.cpus(); quota < float64(runtime.GOMAXPROCS(0)) {
		if t.unbook = ownLimit.book(quota, cost); t.unbook == nil {
			t.End()
			return nil, ErrNoQuota
		}
	}
	if err := t.Yield(ctx); err != nil {
		t.End()
		return nil, err
	}
	return t, nil
}

// Yield sleeps while other goroutines need the core, or the quota is nearly spent. It returns the context's error.
// It never sleeps past the end of the turn or its plan: work that goes on then was detached, and baseline may be waiting for it.
func (t *Turn) Yield(ctx context.Context) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := mono.Quick()
	if now.Sub(t.looked) < lookEvery {
		return ctx.Err()
	}
	// A goroutine whose socket is ready is counted only once a core polls for it. A nap would
	// bring that about too, but lasts a millisecond in a process that has nothing else to do.
	over := t.overbooked()
	if t.looked = now; over == 0 {
		netpoll.Poll(now, lookEvery)
		netpoll.Await()
		over, t.looked = t.overbooked(), mono.Quick()
	}
	for ; over > 0 && ctx.Err() == nil && t.stage.Err() == nil; over = t.overbooked() {
		time.Sleep(nap)
		t.looked = mono.Quick()
	}
	for t.unbook != nil && ctx.Err() == nil && t.stage.Err() == nil && ownLimit.spent() {
		time.Sleep(noteEvery)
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
	if t.end(); t.unbook != nil {
		t.unbook()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	slots.free()
	return max(mono.Now().Sub(t.began)-t.paused, 0)
}

// Load is the CPU time that a process has used so far, and how many cores it can use at once.
type Load struct {
	CPU   time.Duration
	Cores int
	// Quota is how many CPUs it may use on average, or 0 if that is not known.
	Quota float64
}

// OwnLoad is this process's.
func OwnLoad() Load { return Load{owncpu.Used(), runtime.GOMAXPROCS(0), ownLimit.cpus()} }

// Account measures one process's spare CPU. The zero value is ready.
type Account struct {
	// measuredAt is when use was last measured, and measuredCPU the process's CPU time then. Extra work has since taken spent.
	measuredAt, measuredCPU, spent atomic.Int64
}

// Spend notes CPU time that was extra work's.
func (a *Account) Spend(cpu time.Duration) { a.spent.Add(int64(cpu)) }

// Due reports whether Use has something to say.
func (a *Account) Due(now mono.Time) bool {
	return now.Sub(mono.Time(a.measuredAt.Load())) >= leastSpan
}

// Use accounts for the process's cores since the last call that did, or returns nil.
func (a *Account) Use(now mono.Time, load Load) *pb.GateUse {
	before := a.measuredAt.Load()
	span := now.Sub(mono.Time(before))
	if span < leastSpan || !a.measuredAt.CompareAndSwap(before, int64(now)) {
		return nil
	}
	cpu := int64(load.CPU)
	baseline := max(float64(cpu-a.measuredCPU.Swap(cpu)-a.spent.Swap(0)), 0) / float64(span)
	if before == 0 {
		return nil
	}
	all, seconds := float64(load.Cores), min(span, longestSpan).Seconds()
	if load.Quota > 0 {
		all = min(all, load.Quota)
	}
	usable := min(max(fullShare*all-baseline, 0), float64(slotsOf(load.Cores)))
	return &pb.GateUse{Total: all * seconds, Baseline: baseline * seconds, Usable: usable * seconds}
}
