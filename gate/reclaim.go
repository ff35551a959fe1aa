package gate

import (
	"context"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/wait"
)

const (
	// drainNotice stands in for the deadline of a Drain that has none.
	drainNotice = time.Minute
	drainPoll   = time.Millisecond
)

// Reclaim announces that this server will be gone after notice. The gate admits
// nothing more, tells its dispatcher at once, finishes the most valuable work that
// fits and refuses the rest. Call it, or Drain, on SIGTERM.
func (g *Gate) Reclaim(notice time.Duration) {
	g.announce(true, func(now mono.Time) { g.sched.Reclaim(now, notice) })
}

// Resume withdraws a Reclaim.
func (g *Gate) Resume() { g.announce(false, g.sched.Resume) }

// Drain is Reclaim with ctx's deadline as the notice. It returns once no extra
// work is left, or ctx has ended, and the gate has reported its work to a relay.
func (g *Gate) Drain(ctx context.Context) {
	notice := drainNotice
	if deadline, ok := ctx.Deadline(); ok {
		notice = time.Until(deadline)
	}
	g.Reclaim(notice)
	for g.held.Load() > 0 && wait.Sleep(ctx, drainPoll) {
	}
	g.life.Lock()
	defer g.life.Unlock()
	if g.session != nil && !g.shut {
		g.session.Flush()
	}
}

func (g *Gate) announce(leaving bool, change func(mono.Time)) {
	g.life.Lock()
	defer g.life.Unlock()
	g.step(func(now mono.Time) {
		g.leaving = leaving
		change(now)
	})
	if g.session != nil && !g.shut {
		g.session.Notice(leaving)
	}
}
