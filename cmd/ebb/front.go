package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"strings"
	"time"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/client/front"
	"github.com/lanternfeed/ebb/transport"
)

// frontQuiet is how long requests must have stayed away before a draining front believes that they have stopped.
const frontQuiet = 3 * time.Second

type frontCmd struct {
	Backend string   `required:"" placeholder:"URL" help:"Baseline's model server: http://HOST:PORT or grpc://HOST:PORT."`
	Routes  []string `name:"route" required:"" sep:"none" placeholder:"ROUTE" help:"A unary request that may get a plan: '[METHOD] PATH plan=NAME pool=POOL [path=PATH] [endpoint=NAME]'. Repeat it for more."`
	Relays  addrList `name:"relay" env:"EBB_RELAYS" default:"127.0.0.1:7410" placeholder:"ADDR" help:"Relays, separated by commas (default ${default})."`

	Listen  string        `default:"127.0.0.1:7430" placeholder:"ADDR" help:"Address for the model client. It is plain text on loopback, with --certs too (default ${default})."`
	HTTP    string        `default:"127.0.0.1:7482" placeholder:"ADDR" help:"Address for probes, metrics and local calls (default ${default})."`
	Drain   time.Duration `default:"60s" help:"The longest that requests are still served after SIGTERM (default ${default})."`
	MaxHeld int           `env:"EBB_MAX_HELD" placeholder:"N" help:"How many answers the model client has room to wait for, beyond what baseline needs. By default the front holds only what is seen to be safe."`
	securityFlags
}

func (c *frontCmd) Run(ctx context.Context, out *console) error {
	backend, err := url.Parse(c.Backend)
	if err != nil || backend.Scheme != "http" && backend.Scheme != "grpc" || backend.Port() == "" || strings.Trim(backend.RequestURI(), "/") != "" || backend.User != nil {
		return badInput(fmt.Errorf("--backend %q: want http://HOST:PORT or grpc://HOST:PORT", c.Backend))
	}
	if err := c.transport().CheckBackend(backend.Hostname()); err != nil {
		return badInput(fmt.Errorf("--backend %s: %w", c.Backend, err))
	}
	routes, err := front.ParseRoutes(c.Routes)
	if err != nil {
		return badInput(fmt.Errorf("--route %w", err))
	}
	l, err := c.listen(backend.Scheme)
	if err != nil {
		return badInput(fmt.Errorf("--listen: %w", err))
	}
	defer l.Close()
	if reachesItself(l, backend.Host) {
		return badInput(fmt.Errorf("--backend %s is the front's own address", c.Backend))
	}
	s := sidecar{securityFlags: c.securityFlags, relays: c.Relays, http: c.HTTP, drainFor: c.Drain, maxHeld: c.MaxHeld, callers: "model client", listener: l}
	return s.run(ctx, out, func(client *ebb.Client) sidecarService {
		f := front.New(front.Config{Backend: backend.Host, Transport: c.transport(), Routes: routes, Client: client, Logger: slog.Default()})
		return sidecarService{
			drain: func(ctx context.Context) { f.Drain(ctx, frontQuiet) },
			serve: func(ctx context.Context) error {
				defer f.Close()
				go f.Serve(l)
				<-ctx.Done()
				return nil
			},
		}
	})
}

// listen leaves loopback in plain text, so that the model client beside a front needs no certificate.
func (c *frontCmd) listen(scheme string) (net.Listener, error) {
	addr, err := net.ResolveTCPAddr("tcp", c.Listen)
	switch {
	case err != nil:
		return nil, err
	case addr.IP.IsLoopback():
		return transport.Config{}.ListenRaw(addr.String())
	case scheme == "grpc":
		return c.transport().ListenRaw(c.Listen, "h2", "http/1.1")
	default:
		return c.transport().ListenRaw(c.Listen, "http/1.1", "h2")
	}
}

// reachesItself catches the slip that would open connections without end.
func reachesItself(l net.Listener, backend string) bool {
	own := l.Addr().(*net.TCPAddr)
	host, port, _ := net.SplitHostPort(backend)
	ip := net.ParseIP(strings.Replace(host, "localhost", "127.0.0.1", 1))
	return port == fmt.Sprint(own.Port) && (ip.Equal(own.IP) || ip.IsLoopback() && own.IP.IsUnspecified())
}
