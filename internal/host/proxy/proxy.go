// Package proxy is the gate as a sidecar, in front of a model server that cannot be changed.
//
// Such a server cannot yield, so work is admitted by slots. It often ignores cancellation too, so a
// slot stays taken until the backend has answered, whether or not anybody still wants the answer.
package proxy

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/host/ration"
)

// Config describes one sidecar.
type Config struct {
	// Gate must have Slots and a Logger. It is kept on standby until the backend is warm.
	Gate gate.Config
	// Backend is http://HOST:PORT or grpc://HOST:PORT.
	Backend string
	// Baseline, if set, is an address on which baseline is passed through to the backend.
	Baseline string
	// Queues states that the backend queues the calls that find no slot, and does not refuse them.
	Queues bool
	// Health is the path that an HTTP backend answers with 2xx, or the service that a gRPC backend
	// reports as serving. Without it, an HTTP backend has only to accept a connection.
	Health string
	Warmup Warmup
	// Timeout is how long the backend may take over one call before it is taken for hung.
	Timeout time.Duration
	// Notice is how long work in hand may go on after a reclaim notice.
	Notice time.Duration
	// Marks, if set, is a folder that outlasts the proxy, in which it tells the next one of hung calls.
	Marks string
	// Around is set by a twin.
	Around Around
}

// Warmup is a call to repeat before the backend gets real work. The zero value is no warm-up.
type Warmup struct {
	// Target is an HTTP path to POST to, or a full gRPC method.
	Target      string
	ContentType string
	Body        []byte
	Count       int
}

// backend is a model server, whatever it speaks.
type backend interface {
	// attach serves g's extra work. Each call runs under guard.
	attach(g *gate.Gate, guard guard)
	probe(ctx context.Context) error
	warm(ctx context.Context, w Warmup) error
	// protocols is what to offer baseline's callers under TLS, likeliest first.
	protocols() []string
	close()
}

// guard runs one call to the backend with a context that outlives the caller's. After errHung,
// what the call writes must not be read.
type guard func(ctx context.Context, route ration.Route, call func(ctx context.Context) error) error

// Proxy is a running sidecar.
type Proxy struct {
	cfg     Config
	addr    string // the backend's
	gate    *gate.Gate
	backend backend
	watcher *watcher
	// These two are nil without Config.Baseline.
	baseline *baseline
	headroom *ration.Headroom

	// The calls of extra work and of warm-ups that are in the backend: those within the timeout, and those past it.
	extra, hung atomic.Int64
	// warming counts warm-ups that are not waiting, and their calls until the backend is done with them.
	warming atomic.Int64
	// inherited is set while the backend may have extra work that an earlier proxy left.
	inherited atomic.Bool
	slowest   slowest // of Ebb's own calls

	open  context.Context // until Close
	close context.CancelFunc
}

// New opens the gate, on standby until Run.
func New(cfg Config) (*Proxy, error) {
	p := &Proxy{cfg: cfg}
	if cfg.Baseline != "" {
		p.headroom = ration.NewHeadroom(cfg.Gate.Slots, cfg.Queues)
	}
	b, addr, err := newBackend(cfg)
	if err != nil {
		return nil, err
	}
	if overHTTP, ok := b.(*httpBackend); ok && cfg.Baseline == "" && cfg.Gate.KeepFree == 0 {
		overHTTP.spare = new(spare)
	}
	if cfg.Around != nil {
		b = owned{b, cfg.Around}
	}
	p.addr, p.backend = addr, b
	cfg.Gate.Standby, cfg.Gate.Running = true, p.holdsUpStop
	cfg.Gate.RunningAnyPlan = p.inherited.Load
	cfg.Gate.NoInterceptors = true // The backend runs its own on every call.
	g, err := gate.New(cfg.Gate)
	if err != nil {
		b.close()
		return nil, err
	}
	p.gate = g
	p.open, p.close = context.WithCancel(context.Background())
	p.watcher = newWatcher(joined{g}, (&prober{Proxy: p}).probe, p.warmUp, cfg.Gate.Logger)
	b.attach(g, p.guard)
	if cfg.Baseline != "" {
		if p.baseline, err = p.passBaseline(addr); err != nil {
			return nil, errors.Join(fmt.Errorf("baseline: %w", err), p.Close())
		}
	}
	return p, nil
}

func isPort(digits string) bool {
	port, err := strconv.ParseUint(digits, 10, 16)
	return err == nil && port > 0
}

func newBackend(cfg Config) (b backend, addr string, err error) {
	u, err := url.Parse(cfg.Backend)
	if err == nil && isPort(u.Port()) && (u.Path == "" || u.Path == "/") {
		via := cfg.Gate.Transport
		if err := via.CheckBackend(u.Hostname()); err != nil {
			return nil, "", fmt.Errorf("backend %s: %w", cfg.Backend, err)
		}
		switch u.Scheme {
		case "http":
			return newHTTPBackend(via, u.Host, cfg.Health), u.Host, nil
		case "grpc":
			return newGRPCBackend(via, u.Host, cfg.Health, cfg.Gate.Slots), u.Host, nil
		}
	}
	return nil, "", fmt.Errorf("backend %q: want http://HOST:PORT or grpc://HOST:PORT", cfg.Backend)
}

// Run offers the backend's slots whenever it is healthy and warm. The end of ctx is a reclaim
// notice: Run then finishes the work that fits in it, and returns once baseline has stopped coming.
func (p *Proxy) Run(ctx context.Context) {
	if p.baseline != nil {
		go p.baseline.ration(ctx, p.cfg.Gate.Logger, func(crowded bool) { p.watcher.setCrowded(crowded, p.cfg.Timeout) })
	}
	p.inherit()
	p.joinWithdrawn(ctx)
	p.watcher.run(ctx)
	p.watcher.leave(p.cfg.Notice)
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), p.cfg.Notice)
	defer cancel()
	p.gate.Drain(grace)
	stopListening := time.Now().Add(2 * p.cfg.Timeout)
	// Until a call has ended or is known to hang, the next proxy could not be told whether it holds a worker.
	// Baseline's port stays open meanwhile, since that proxy may be waiting for this one to exit.
	for p.isShared() && p.extra.Load() > 0 && wait.Sleep(p.open, probeGap) {
	}
	if p.baseline != nil {
		p.cfg.Gate.Logger.Info("passing baseline through until it stops coming")
		p.baseline.drain(p.open, stopListening, p.cfg.Timeout)
	}
}

// Close drops whatever work is left.
func (p *Proxy) Close() error {
	defer p.backend.close()
	if hung := p.hung.Load(); hung > 0 {
		p.cfg.Gate.Logger.Warn("hung calls may still hold workers, which the next proxy may not see: restart the backend too", "backend", p.cfg.Backend, "hung", hung)
	}
	p.close()
	if p.baseline != nil {
		p.baseline.Close()
	}
	return p.gate.Close()
}

// holdsUpStop reports whether the backend may have extra work beside the gate's jobs.
func (p *Proxy) holdsUpStop() bool { return p.isWarming() || p.inherited.Load() }

// Gate is the proxy's gate, for its address, statistics and off switch.
func (p *Proxy) Gate() *gate.Gate { return p.gate }

// Ready reports whether the backend is healthy and warm, and no reclaim is announced. A load balancer
// may route baseline by it. So where the backend has baseline, once warm or unable to warm up, it asks only that probes pass: neither a hung
// call of extra work nor a warm-up that must wait takes the replica away. Nor does a stop, or the lack of a lease, hold up a roll-out of any other proxy.
func (p *Proxy) Ready() bool {
	if p.isShared() || p.mayBeStopped() {
		return p.watcher.serving()
	}
	return p.watcher.offering()
}

// Check is Ready after a probe, which callers that overlap share. If that is slow, it goes by the one before.
func (p *Proxy) Check() bool {
	p.watcher.ask()
	return p.Ready()
}

// Reclaim gives notice that this replica is about to go.
func (p *Proxy) Reclaim() { p.watcher.setReclaimed(true, p.cfg.Notice) }

// Resume withdraws a notice, unless that was the end of Run's context.
func (p *Proxy) Resume() { p.watcher.setReclaimed(false, 0) }
