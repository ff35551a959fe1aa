package twin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/wait"
)

// A copy that keeps dying is started after firstRestart, then twice that, up to lastRestart.
const firstRestart, lastRestart = 250 * time.Millisecond, time.Minute

// serverCopy is one run of the server.
type serverCopy struct {
	*family
	pid    int
	keeper *keeper
	fence
	// tethers has one for each of its process groups.
	tethers map[int]tether
	frozen  bool
	// served is set once it has answered a call. Until then it may be loading.
	served bool
	// listens is set once it has passed a probe.
	listens bool
	// ailing is set while its probes fail, and ailed is the time in which it could run since.
	ailing bool
	ailed  time.Duration
	// stalled is the time in which it could run without listening, since its core-time was stalledAt.
	stalled, stalledAt time.Duration
	// listeners are the machine's, and checked counts both copies' processes, as of the last check of its ports. The next is due at checkAt.
	listeners map[string]int
	checked   int
	checkAt   mono.Time
}

// tie tethers the process groups that have none yet, forgets those that have ended, and takes back any thread that has left the idle class.
func (c *serverCopy) tie() (err error) {
	for group, t := range c.tethers {
		if errors.Is(unix.Kill(-group, 0), unix.ESRCH) {
			t.cut()
			delete(c.tethers, group)
		}
	}
	for pid := range c.processes {
		group, gone := unix.Getpgid(pid)
		if _, tied := c.tethers[group]; gone != nil || tied || group == unix.Getpgrp() || c.keeper != nil && group == c.keeper.pid() {
			continue
		}
		t, err := newTether(group)
		if errors.Is(err, unix.ESRCH) { // It has just ended.
			continue
		} else if err != nil {
			return fmt.Errorf("tying the copy to its sidecar: %w", err)
		}
		if c.tethers[group] = t; c.frozen {
			t.signal(unix.SIGSTOP)
		}
	}
	for _, t := range c.threads {
		if t.policy != unix.SCHED_IDLE {
			_ = makeIdle(t.id)
		}
	}
	return nil
}

// gather finds the processes that are new, and ties them.
func (c *serverCopy) gather(now mono.Time) error {
	c.readThreads(now)
	c.adoptChildren(now)
	return c.tie()
}

func (c *serverCopy) setFrozen(frozen bool) {
	if frozen == c.frozen {
		return
	}
	signal := unix.SIGCONT
	if c.frozen = frozen; frozen {
		signal = unix.SIGSTOP
		// The kernel gives a process's signal to any one thread, which may wait a tick for a core before it stops the others.
		c.readThreads(mono.Now())
		for _, t := range c.runnable {
			if c.keeper == nil || t.of.pid != c.keeper.pid() {
				_ = unix.Tgkill(t.of.pid, t.id, signal)
			}
		}
	}
	for _, t := range c.tethers {
		t.signal(signal)
	}
}

// thawStrays continues a loading copy again. A child that was being forked through both a freeze and a thaw is born stopped.
func (c *serverCopy) thawStrays() {
	if c.frozen || c.listens {
		return
	}
	for _, t := range c.tethers {
		t.signal(unix.SIGCONT)
	}
}

func (c *serverCopy) kill() {
	if c.keeper != nil {
		c.keeper.dismiss()
	}
	for group, t := range c.tethers {
		t.cut()
		delete(c.tethers, group)
	}
}

// keepCopy has a copy running whenever its place is safe, until ctx ends.
func (t *Twin) keepCopy(ctx context.Context) {
	for pause := firstRestart; t.awaitPlace(ctx); pause = min(2*pause, lastRestart) {
		began := time.Now()
		err := onIdleThread(func() error { return t.runCopy(ctx) })
		if ctx.Err() != nil {
			return
		}
		if time.Since(began) > lastRestart {
			pause = firstRestart
		}
		t.log.Warn("the copy has ended, and will be started again", "error", err, "in", pause)
		t.change(func() { t.counts.Restarts++ })
		wait.Sleep(ctx, pause)
	}
}

func (t *Twin) awaitPlace(ctx context.Context) bool {
	for t.Stats().Held == Misplaced && wait.Sleep(ctx, reviewEvery) {
	}
	return ctx.Err() == nil
}

func (t *Twin) runCopy(ctx context.Context) error {
	if err := t.checkPortFree(ctx); err != nil {
		return err
	}
	c := &serverCopy{tethers: map[int]tether{}}
	t.mu.Lock()
	cores := c.raise(t.affinity, t.quota.width())
	t.mu.Unlock()
	err := onCores(cores, t.affinity, func() (err error) {
		c.keeper, c.pid, err = startKeeper(ctx, t.cfg.Command, t.cfg.Output)
		return err
	})
	if err != nil {
		return err
	}
	if c.family, err = newFamily(c.keeper.pid()); err == nil {
		err = c.gather(mono.Now())
	}
	if err != nil {
		c.keeper.dismiss()
	} else {
		t.change(func() { t.copy = c })
	}
	err = errors.Join(err, c.keeper.wait())
	t.change(func() {
		c.kill()
		c.close()
		t.copy = nil
		t.hangUpLocked()
	})
	return err
}

// checkPortFree keeps extra work from going to baseline's copy, at baseline's priority.
func (t *Twin) checkPortFree(ctx context.Context) error {
	conn, err := (&net.Dialer{Timeout: time.Second}).DialContext(ctx, "tcp", t.backend)
	if err != nil {
		return nil //nolint:nilerr // Nothing listens there.
	}
	_ = conn.Close()
	return fmt.Errorf("another server listens on %s: give the copy a port of its own", t.backend)
}
