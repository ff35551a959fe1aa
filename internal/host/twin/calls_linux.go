package twin

import (
	"context"
	"errors"
	"time"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/host/proxy"
)

// probeTimeout is how much time in which it could run the copy has for a probe.
const probeTimeout = 2 * time.Second

// A copy may load for as long as it computes. It has hung after loadTimeouts times its timeout, with under one part in leastLoading of a core.
const loadTimeouts, leastLoading = 10, 1000

var (
	errFrozen  = errors.New("the copy is frozen")
	errNoCopy  = errors.New("the copy is not running")
	errTooLong = errors.New("the copy had a core, and gave no answer in time")
)

// call is one that the copy has been given.
type call struct {
	probe bool
	// left runs down only while the copy could run, so one that gets no CPU is not taken for hung.
	left   time.Duration
	hangUp context.CancelCauseFunc
}

// around implements proxy.Around.
func (t *Twin) around(ctx context.Context, probe bool, do func(context.Context) error) (err error) {
	c := &call{probe: probe, left: t.cfg.Proxy.Timeout}
	if probe {
		ctx, c.left = context.WithoutCancel(ctx), probeTimeout
	}
	ctx, c.hangUp = context.WithCancelCause(ctx)
	defer c.hangUp(nil)
	t.update(func() {
		if job, ok := extra.From(ctx); ok {
			t.guard.given(job.FinishBy.Sub(mono.Now()))
		}
		// The next look covers some of this call.
		t.last.unasked = false
		if t.calls[c] = struct{}{}; t.copy == nil {
			c.hangUp(errNoCopy)
		}
	})
	if ctx.Err() == nil {
		err = do(ctx)
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	t.change(func() {
		delete(t.calls, c)
		if t.calledAt = mono.Now(); !probe {
			t.workedAt = t.calledAt
		}
		if probe && t.copy != nil && !errors.Is(err, errFrozen) {
			t.copy.ailing = err != nil && t.copy.listens
		}
		if err == nil && t.copy != nil {
			t.copy.ailed = 0
			t.copy.listens, t.copy.served = true, t.copy.served || !probe
		}
	})
	if probe && errors.Is(err, errFrozen) {
		return proxy.ErrUnprobed
	}
	return err
}

// hangUpLocked gives up the calls in hand. A frozen copy would not answer them, and `ebb stop --wait` would wait for that.
func (t *Twin) hangUpLocked() {
	cause := errFrozen
	if t.copy == nil {
		cause = errNoCopy
	}
	for c := range t.calls {
		c.hangUp(cause)
	}
}

// hasStalled takes a span in which a loading copy could run, and reports whether it has done nothing for so long.
func (c *serverCopy) hasStalled(span, patience time.Duration) bool {
	c.stalled += span
	hung := c.stalled > patience
	if hung || c.used-c.stalledAt > patience/leastLoading {
		c.stalled, c.stalledAt = 0, c.used
	}
	return hung
}

// ageCallsLocked charges the calls for a time in which the copy could run. A copy that has hung is killed, since it serves nobody else.
func (t *Twin) ageCallsLocked(span time.Duration) {
	if c := t.copy; c != nil && c.ailing && !c.frozen { // It gets no call that could time out.
		if c.ailed += min(span, idleLook); c.ailed > t.cfg.Proxy.Timeout {
			t.log.Warn("its probes keep failing, so the copy is killed", "timeout", t.cfg.Proxy.Timeout)
			c.ailing = false
			c.kill()
		}
	}
	if c := t.copy; c != nil && !c.listens && !c.frozen && c.hasStalled(min(span, idleLook), loadTimeouts*t.cfg.Proxy.Timeout) {
		t.log.Warn("it neither listens nor computes, so the copy is killed", "for", loadTimeouts*t.cfg.Proxy.Timeout)
		c.kill()
	}
	for c := range t.calls {
		// The sidecar is late only when it gets no CPU either.
		if c.left -= min(span, idleLook); c.left > 0 {
			continue
		}
		delete(t.calls, c)
		if c.hangUp(errTooLong); !c.probe && t.copy != nil {
			t.log.Warn("a call has hung, so the copy is killed", "timeout", t.cfg.Proxy.Timeout)
			t.copy.kill()
		}
	}
}
