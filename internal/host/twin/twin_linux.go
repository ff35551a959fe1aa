package twin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/url"
	"os"
	"os/exec"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/owncpu"
	"github.com/lanternfeed/ebb/internal/host/proxy"
	"github.com/lanternfeed/ebb/internal/host/sched"
)

// Twin is a running sidecar.
type Twin struct {
	cfg          Config
	log          *slog.Logger
	backend      string // the copy's address
	cores, slots int
	affinity     unix.CPUSet
	proxy        *proxy.Proxy
	alarm        *alarm

	mu       sync.Mutex // guards the rest; taken after the gate's
	baseline *family
	copy     *serverCopy // nil between two runs
	calls    map[*call]struct{}
	// calledAt is when a call last ended, and workedAt when one that was no probe did.
	calledAt, workedAt mono.Time
	licensed, noticed  bool
	misplaced          error
	// prompt says that the sidecar is in the normal class, in an idle cgroup. It then runs at once on any core that the copy has.
	prompt bool
	guard  guard
	quota  quota
	pace   Pace
	last   glance
	sight  sched.Sight
	counts Stats
}

// New puts this whole process in the idle class for good, unless its cgroup is idle, and opens the gate. The copy is started by Run.
func New(cfg Config) (_ *Twin, err error) {
	t := &Twin{cfg: cfg, log: cfg.Proxy.Gate.Logger, calls: map[*call]struct{}{}}
	if _, err := exec.LookPath(cfg.Command[0]); err != nil {
		return nil, err
	}
	if backend, err := url.Parse(cfg.Proxy.Backend); err == nil { // The proxy says what is wrong with it.
		t.backend = backend.Host
	}
	if t.baseline, err = newFamily(cfg.Beside); err != nil {
		return nil, fmt.Errorf("baseline's process %d cannot be seen: %w", cfg.Beside, err)
	}
	if err := unix.SchedGetaffinity(cfg.Beside, &t.affinity); err != nil {
		return nil, fmt.Errorf("baseline's cores: %w", err)
	}
	t.cores = t.affinity.Count()
	where := placeOf(os.DirFS("/"), cfg.Beside)
	if _, cpus := where.baseline.tightest(); cpus > 0 {
		t.cores = min(t.cores, int(math.Ceil(cpus)))
	}
	g := &cfg.Proxy.Gate
	t.cores = min(t.cores, cmp.Or(g.Cores, t.cores))
	t.slots = min(t.cores, cmp.Or(g.Slots, t.cores))
	t.guard, t.pace.at, t.last.at, t.last.sidecar = newGuard(mono.Now(), t.cores, rand.Uint64()), mono.Now(), mono.Now(), owncpu.Used()
	if t.alarm, err = newAlarm(); err != nil {
		return nil, err
	}
	g.Cores, g.Slots, g.Beside = t.cores, t.cores, (*watched)(t)
	cfg.Proxy.Around, cfg.Proxy.Timeout, cfg.Proxy.Notice = t.around, forever, 0
	if t.proxy, err = proxy.New(cfg.Proxy); err != nil {
		return nil, err
	}
	t.prompt = where.inIdleCgroup()
	if err := errors.Join(t.checkPortFree(context.Background()), t.review()); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	if err := stepBack(&t.affinity, !t.prompt); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	return t, nil
}

// forever keeps the proxy from taking a call for hung, which may only have had no CPU.
const forever = 1000 * time.Hour

// Run keeps the copy and offers it, until ctx ends or baseline does. The copy is then killed.
func (t *Twin) Run(ctx context.Context) error {
	// Only a lease lets the copy load.
	t.Gate().Reclaim(0)
	t.Gate().Ready()
	all, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() {
		t.change(func() { t.noticed = true })
		_ = t.alarm.file.Close()
	})
	all.Go(func() error { owncpu.FitThreads(ctx); return nil })
	all.Go(func() error { t.keepCopy(ctx); return nil })
	all.Go(func() error { t.proxy.Run(ctx); return nil })
	all.Go(func() error { return t.keepReviewing(ctx) })
	for t.alarm.set(0); t.alarm.wait(); {
		t.change(func() {})
		t.Gate().Stats() // which advances the gate
	}
	return all.Wait()
}

// Close leaves the pool.
func (t *Twin) Close() error {
	err := t.proxy.Close()
	_ = t.alarm.file.Close()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.baseline.close()
	return err
}

// Gate is the twin's gate, for its address, statistics and off switch.
func (t *Twin) Gate() *gate.Gate { return t.proxy.Gate() }

// Ready reports whether the copy is healthy and warm, and nothing holds it back. Baseline must not be routed by it.
func (t *Twin) Ready() bool { return t.proxy.Ready() && t.Stats().Held == "" }

// Reclaim freezes the copy until Resume.
func (t *Twin) Reclaim() {
	t.change(func() {
		t.noticed = true
		t.actLocked(mono.Now()) // before the look, which can wait
	})
	t.proxy.Reclaim()
}

// Resume ends a Reclaim.
func (t *Twin) Resume() {
	t.change(func() { t.noticed = false })
	t.proxy.Resume()
}

// Stats reads the twin's state.
func (t *Twin) Stats() Stats {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.counts
	s.With, s.Without, s.Free = t.guard.with, t.guard.without, t.guard.free
	if s.Held = t.heldLocked(mono.Now()); t.copy != nil {
		s.Copy, s.Frozen = t.copy.pid, t.copy.frozen
	}
	return s
}

// update makes a change under the lock, and acts on it by what the last look found, if that is fresh.
func (t *Twin) update(f func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f()
	if now := mono.Now(); now.Sub(t.last.at) >= freshFor {
		t.lookLocked(now)
	} else {
		t.actLocked(now)
	}
}

// change makes one under the lock, and looks.
func (t *Twin) change(f func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f()
	t.lookLocked(mono.Now())
}
