package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/lanternfeed/ebb/ebbprom"
	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/host/proxy"
	"github.com/lanternfeed/ebb/transport"
)

// backendFlags describe a model server that cannot be changed, and its sidecar's gate.
type backendFlags struct {
	Pool    string   `required:"" help:"The backend's pool in the configuration."`
	Shard   string   `help:"Its shard, in a sharded pool."`
	Backend string   `required:"" placeholder:"URL" help:"The model server: http://HOST:PORT or grpc://HOST:PORT."`
	Relays  addrList `name:"relay" env:"EBB_RELAYS" default:"127.0.0.1:7410" placeholder:"ADDR" help:"Relays, separated by commas (default ${default})."`

	ModelVersion string `env:"EBB_MODEL_VERSION" placeholder:"NAME" help:"The version of the backend's model. No reply mixes two, and value is recorded under the one that served."`

	Listen    string `default:"127.0.0.1:0" placeholder:"ADDR" help:"Address for extra work (default: a free port on loopback)."`
	Advertise string `placeholder:"ADDR" help:"What relays dial, if it is not --listen."`
	HTTP      string `default:"127.0.0.1:7481" placeholder:"ADDR" help:"Address for probes, metrics and local calls (default ${default})."`

	Health      string               `help:"HTTP path that must answer 2xx, or gRPC service that must be serving."`
	Warmup      string               `placeholder:"TARGET" help:"HTTP path to POST to, or gRPC method to call, before taking work."`
	WarmupBody  kong.FileContentFlag `placeholder:"FILE" help:"The body, or encoded message, of a warm-up call."`
	WarmupType  string               `default:"application/json" help:"Its content type over HTTP (default ${default})."`
	WarmupCount int                  `default:"20" help:"How many warm-up calls to make (default ${default})."`
	Timeout     time.Duration        `default:"30s" help:"A backend that takes longer over one call is hung (default ${default})."`
	securityFlags
}

func (c *backendFlags) config() (proxy.Config, error) {
	cfg := proxy.Config{
		Gate: gate.Config{
			Pool: c.Pool, Shard: c.Shard, Version: c.ModelVersion, Listen: c.Listen, Advertise: c.Advertise, Relays: c.Relays,
			Transport: c.transport(), Logger: slog.Default(),
		},
		Backend: c.Backend, Health: c.Health, Timeout: c.Timeout,
	}
	if c.Warmup != "" {
		cfg.Warmup = proxy.Warmup{Target: c.Warmup, ContentType: c.WarmupType, Body: c.WarmupBody, Count: c.WarmupCount}
	}
	switch {
	case c.Timeout <= 0 || c.WarmupCount < 1:
		return cfg, errors.New("--timeout and --warmup-count must be positive")
	case c.Warmup == "" && c.WarmupBody != nil:
		return cfg, errors.New("--warmup-body needs --warmup")
	case c.Warmup != "" && !strings.HasPrefix(c.Warmup, "/"):
		return cfg, errors.New("--warmup must start with /, as in /predict or /package.Service/Method")
	case c.Health != "" && strings.HasPrefix(c.Backend, "http:") && !strings.HasPrefix(c.Health, "/"):
		return cfg, errors.New("--health must start with / for an HTTP backend")
	}
	return cfg, checkAdvertised(c.Listen, c.Advertise)
}

type proxyCmd struct {
	backendFlags
	Slots    int           `required:"" help:"The most calls that the backend may have at once: at least its workers, or twice its batch size."`
	Cores    int           `default:"1" help:"How many cores the backend counts as when it is fully used, for its pool's cost_per_hour (default ${default})."`
	Baseline string        `placeholder:"ADDR" help:"Pass baseline traffic on this address through to the backend."`
	KeepFree *int          `help:"Slots kept for baseline (default: half with --baseline, else none)."`
	Queues   bool          `env:"EBB_BACKEND_QUEUES" help:"With --baseline: the backend queues calls past its slots, and does not refuse them. Otherwise the proxy waits to see that on the route that extra work calls."`
	Notice   time.Duration `default:"200ms" help:"How long work may go on after SIGTERM or POST /reclaim (default ${default})."`
}

func (c *proxyCmd) config() (proxy.Config, error) {
	cfg, err := c.backendFlags.config()
	cfg.Gate.Slots, cfg.Gate.Cores, cfg.Baseline, cfg.Notice = c.Slots, c.Cores, c.Baseline, c.Notice
	cfg.Marks = "/dev/shm" // A pod's containers share it, and it goes with the pod or at a reboot, as the backend does.
	cfg.Queues = c.Queues
	if c.KeepFree != nil {
		cfg.Gate.KeepFree = *c.KeepFree
	} else if c.Baseline != "" {
		cfg.Gate.KeepFree = (c.Slots + 1) / 2
	}
	switch {
	case c.Slots < 1:
		return cfg, errors.New("--slots must be at least 1")
	case cfg.Gate.KeepFree >= c.Slots:
		return cfg, fmt.Errorf("keeping %d of %d slots free leaves none for extra work: see --keep-free", cfg.Gate.KeepFree, c.Slots)
	case c.Notice < 0:
		return cfg, errors.New("--notice must not be negative")
	}
	return cfg, err
}

// checkAdvertised refuses to announce an address, such as 0.0.0.0, that nobody else can dial.
func checkAdvertised(listen, advertise string) error {
	host, _, err := net.SplitHostPort(listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if advertise == "" && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return fmt.Errorf("--listen %s is every interface, so --advertise must say which address others dial", listen)
	}
	return nil
}

type proxyAddrs struct {
	Gate     string `json:"gate"`
	HTTP     string `json:"http"`
	Baseline string `json:"baseline,omitempty"`
}

func (c *proxyCmd) Run(ctx context.Context, out *console) error {
	cfg, err := c.config()
	if err != nil {
		return badInput(err)
	}
	p, err := proxy.New(cfg)
	if err != nil {
		return badInput(err)
	}
	defer p.Close()

	return c.serve(ctx, out, gateRoutes(checked{p}, ebbprom.Gate(p.Gate())), proxyAddrs{Gate: p.Gate().Addr(), Baseline: p.BaselineAddr()}, func(ctx context.Context) error {
		p.Run(ctx)
		return nil
	})
}

// serve prints a sidecar's addresses, and serves its routes until run returns.
func (c *backendFlags) serve(ctx context.Context, out *console, routes http.Handler, addrs proxyAddrs, run func(context.Context) error) error {
	web, webListener, err := c.transport().HTTPServer(c.HTTP, routes)
	if err != nil {
		return badInput(fmt.Errorf("--http: %w", err))
	}
	defer webListener.Close()
	addrs.HTTP = c.webURL(webListener)
	running, ctx := errgroup.WithContext(ctx)
	// Probes and metrics go on for as long as baseline does.
	draining, drained := context.WithCancel(context.WithoutCancel(ctx))
	defer drained()
	running.Go(func() error { return serveHTTP(draining, web, webListener) })
	running.Go(func() error { defer drained(); return run(ctx) })
	running.Go(func() error {
		return out.print(addrs, func(w io.Writer) {
			fmt.Fprintf(w, "extra work\t%s\nmetrics\t%s/metrics\n", addrs.Gate, addrs.HTTP)
			if addrs.Baseline != "" {
				fmt.Fprintf(w, "baseline\t%s\n", addrs.Baseline)
			}
		})
	})
	return running.Wait()
}

// gated is a proxy or a twin.
type gated interface {
	Gate() *gate.Gate
	Ready() bool
	Reclaim()
	Resume()
}

// checked is a proxy whose /readyz probes its backend.
type checked struct{ *proxy.Proxy }

func (p checked) Ready() bool { return p.Check() }

func gateRoutes(p gated, metrics ...prometheus.Collector) http.Handler {
	mux := newMux(p.Ready, metrics...)
	for path, do := range map[string]func(){
		"/reclaim": p.Reclaim,
		"/resume":  p.Resume,
		"/off":     func() { p.Gate().SetOff(true) },
		"/on":      func() { p.Gate().SetOff(false) },
	} {
		mux.Handle("POST "+path, localCall(do, transport.Gate))
	}
	return mux
}
