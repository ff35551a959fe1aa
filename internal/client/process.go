package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/owncpu"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/cores"
)

// Process is what is known of the CPU of a process that serves requests: this one, or one that uses an agent.
// The zero value is ready.
type Process struct {
	// Room is for a process that uses an agent, which enters its requests in the order that they came.
	Room Room
	// stalls is nil until there has been one.
	stalls atomic.Pointer[choose.Stalls]
	pauses owncpu.Pauses
	cores  cores.Account
	load   atomic.Pointer[cores.Load]
}

// thisProcess serves all of its clients, since they are starved together.
var thisProcess Process

// process returns the process that serves a request. A nil Remote is this one.
func (r *Remote) process() *Process {
	if r == nil {
		return &thisProcess
	}
	return r.Process
}

// Stalled notes that one of the process's timers has just fired so much too late.
func (p *Process) Stalled(now mono.Time, by time.Duration) {
	var before choose.Stalls
	if s := p.stalls.Load(); s != nil {
		before = *s
	}
	if after, counts := before.With(now, by); counts && !p.pauses.Explain(owncpu.Kernel, now) {
		p.stalls.Store(new(after))
	}
}

// SetLoad takes another process's word for its load.
func (p *Process) SetLoad(cpu time.Duration, n int) {
	p.load.Store(&cores.Load{CPU: cpu, Cores: max(n, 1)})
}

// loadNow is nil for another process that has yet to say.
func (p *Process) loadNow() *cores.Load {
	if p == &thisProcess {
		return new(cores.OwnLoad())
	}
	return p.load.Load()
}

// Local runs a local stage whose work the process does and times.
func (p *Process) Local(ctx context.Context, stage string, work func() (cpu time.Duration, err error)) error {
	return p.local(ctx, stage, func(time.Duration) (time.Duration, error) { return work() })
}

func (p *Process) local(ctx context.Context, stage string, work func(cost time.Duration) (cpu time.Duration, err error)) error {
	return inLocalStage(ctx, stage, func(cost time.Duration) (time.Duration, error) {
		cpu, err := work(cost)
		p.cores.Spend(cpu)
		return cpu, err
	})
}
