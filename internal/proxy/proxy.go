// Package proxy is the gate as a sidecar, in front of a model server that cannot be changed.
//
// Such a server cannot yield, so work is admitted by slots. It often ignores cancellation too, so a
// slot stays taken until the backend has answered, whether or not anybody still wants the answer.
package proxy

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfeed/ebb/gate"
)

// Config describes one sidecar.
type Config struct {
	// Gate must have Slots and a Logger. It is kept on standby until the backend is warm.
	Gate gate.Config
	// Backend is http://HOST:PORT or grpc://HOST:PORT.
	Backend string
	// Health is the path that an HTTP backend answers with 2xx, or the service that a gRPC backend
	// reports as serving. Without it, an HTTP backend has only to accept a connection.
	Health string
	Warmup Warmup
	// Timeout is how long the backend may take over one call before it is taken for hung.
	Timeout time.Duration
	// Notice is how long work in hand may go on after a reclaim notice.
	Notice time.Duration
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
	// passThrough forwards requests as they are, and calls failed when it gets no answer.
	passThrough(failed func()) http.Handler
	close()
}

// guard runs one call to the backend with a context that outlives the caller's.
type guard func(ctx context.Context, call func(ctx context.Context) error) error

// Proxy is a running sidecar.
type Proxy struct {
	cfg     Config
	gate    *gate.Gate
	backend backend
	watcher *watcher
}

// New opens the gate, on standby until Run.
func New(cfg Config) (*Proxy, error) {
	b, err := newBackend(cfg)
	if err != nil {
		return nil, err
	}
	cfg.Gate.Standby = true
	g, err := gate.New(cfg.Gate)
	if err != nil {
		b.close()
		return nil, err
	}
	p := &Proxy{cfg: cfg, gate: g, backend: b}
	p.watcher = newWatcher(g, b.probe, p.warmUp, cfg.Gate.Logger)
	b.attach(g, p.guard)
	return p, nil
}

func newBackend(cfg Config) (backend, error) {
	u, err := url.Parse(cfg.Backend)
	if err == nil && u.Port() != "" && (u.Path == "" || u.Path == "/") {
		switch u.Scheme {
		case "http":
			return newHTTPBackend(u.Host, cfg.Health, cfg.Gate.Slots), nil
		case "grpc":
			return newGRPCBackend(u.Host, cfg.Health)
		}
	}
	return nil, fmt.Errorf("backend %q: want http://HOST:PORT or grpc://HOST:PORT", cfg.Backend)
}

// Run offers the backend's slots whenever it is healthy and warm. The end of ctx is a reclaim
// notice: Run then finishes the work that fits in it.
func (p *Proxy) Run(ctx context.Context) {
	p.watcher.run(ctx)
	p.Reclaim()
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), p.cfg.Notice)
	defer cancel()
	p.gate.Drain(grace)
}

// Close drops whatever work is left.
func (p *Proxy) Close() error {
	defer p.backend.close()
	return p.gate.Close()
}

// Gate is the proxy's gate, for its address, statistics and off switch.
func (p *Proxy) Gate() *gate.Gate { return p.gate }

// Ready reports whether the backend is healthy and warm, and no reclaim is announced.
func (p *Proxy) Ready() bool { return p.watcher.offering() }

// Reclaim gives notice that this replica is about to go.
func (p *Proxy) Reclaim() { p.watcher.setReclaimed(true, p.cfg.Notice) }

// Resume withdraws a notice.
func (p *Proxy) Resume() { p.watcher.setReclaimed(false, 0) }

func (p *Proxy) guard(ctx context.Context, call func(ctx context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), p.cfg.Timeout)
	defer cancel()
	err := call(ctx)
	switch {
	case err == nil:
	case ctx.Err() != nil:
		p.watcher.condemn(fmt.Errorf("a call had no answer in %v", p.cfg.Timeout))
	default:
		p.watcher.suspect()
	}
	return err
}

// warmUp fills every slot at once, so that a batching backend warms up at its real batch sizes too.
func (p *Proxy) warmUp(ctx context.Context) error {
	for left := p.cfg.Warmup.Count; left > 0; left -= p.cfg.Gate.Slots {
		var round errgroup.Group
		for range min(left, p.cfg.Gate.Slots) {
			round.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, p.cfg.Timeout)
				defer cancel()
				return p.backend.warm(ctx, p.cfg.Warmup)
			})
		}
		if err := round.Wait(); err != nil {
			return fmt.Errorf("warm-up: %w", err)
		}
	}
	return nil
}
