package twin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/owncpu"
	"github.com/lanternfeed/ebb/internal/base/wait"
)

// reviewEvery is how often the sidecar looks for what seldom changes.
const reviewEvery = 500 * time.Millisecond

// keepReviewing says when the twin holds back, and why. It fails if baseline ends.
func (t *Twin) keepReviewing(ctx context.Context) error {
	var (
		told     Reason
		toldFree int
	)
	for {
		t.mu.Lock()
		held, misplaced := t.heldLocked(mono.Now()), t.misplaced
		free, verdict := t.guard.free, t.guard.verdict
		t.mu.Unlock()
		if free > toldFree {
			t.log.Warn("the twin keeps more cores free", "cores", free, "reason", verdict, "advice", advice[verdict])
		}
		switch held {
		case told:
		case "":
			t.log.Info("the twin takes extra work again")
		case Misplaced:
			t.log.Error("the twin does no extra work", "reason", held, "advice", misplaced)
		default:
			t.log.Warn("the twin does no extra work", "reason", held, "advice", advice[held])
		}
		if told, toldFree = held, free; !wait.Sleep(ctx, reviewEvery) {
			return nil
		}
		if err := errors.Join(t.review(), t.checkPorts()); err != nil {
			return err
		}
	}
}

// checkPorts fails if the copy listens on a port of baseline's, as SO_REUSEPORT lets it. It would get some of baseline's calls.
// Either may open a port at any time.
func (t *Twin) checkPorts() error {
	t.mu.Lock()
	c, began := t.copy, mono.Now()
	if c == nil || c.listens && began < c.checkAt {
		t.mu.Unlock()
		return nil
	}
	own, baseline := slices.Collect(maps.Keys(c.processes)), slices.Collect(maps.Keys(t.baseline.processes))
	t.mu.Unlock()
	// The kernel takes milliseconds to list its sockets, so that gets one part in checkParts of the time at most.
	const checkParts, longestWait = 200, 10 * time.Second
	used := owncpu.Used()
	sockets := listeners()
	c.checkAt = began.Add(min(checkParts*(owncpu.Used()-used), longestWait))
	if maps.Equal(sockets, c.listeners) && c.checked == len(own)+len(baseline) {
		return nil
	}
	c.listeners, c.checked = sockets, len(own)+len(baseline)
	taken := portsOf(sockets, baseline...)
	for _, port := range portsOf(sockets, own...) {
		if slices.Contains(taken, port) {
			return fmt.Errorf("the copy listens on port %d as baseline does, and would get some of its calls: give it ports of its own", port)
		}
	}
	return nil
}

// review finds both copies' new processes, and checks the twin's place and quota.
func (t *Twin) review() (err error) {
	where := placeOf(os.DirFS("/"), t.cfg.Beside)
	misplaced, idle := where.check(), where.inIdleCgroup()
	var (
		limit, period time.Duration
		throttles     int64
	)
	if shared, seen := where.shared(); seen {
		if tightest, cpus := shared.tightest(); cpus > 0 && cpus < float64(t.affinity.Count()) {
			limit, period = tightest.limit()
			throttles = tightest.throttles()
		}
	}
	t.change(func() {
		now := mono.Now()
		t.baseline.readThreads(now)
		t.baseline.adoptChildren(now)
		if t.baseline.processes[t.cfg.Beside] == nil {
			err = fmt.Errorf("baseline's process %d has ended", t.cfg.Beside)
		}
		if t.copy != nil {
			err = errors.Join(err, t.copy.gather(now))
			t.copy.reviewFence(t.affinity, t.quota.width())
			t.copy.thawStrays()
		}
		if limit != t.quota.limit || period != t.quota.period {
			t.quota = newQuota(now, limit, period)
			t.quota.throttles = throttles
		}
		t.quota.count(throttles, t.sight.Extra)
		if t.misplaced = misplaced; t.prompt && !idle { // There is no way back without privilege.
			t.prompt, err = false, errors.Join(err, stepBack(&t.affinity, true))
		}
	})
	return err
}
