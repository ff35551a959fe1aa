package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/client/agent"
	"github.com/lanternfeed/ebb/internal/wire/identity"
)

type agentCmd struct {
	Relays      addrList      `name:"relay" env:"EBB_RELAYS" default:"127.0.0.1:7410" placeholder:"ADDR" help:"Relays, separated by commas (default ${default})."`
	Listen      string        `env:"EBB_AGENT" default:"127.0.0.1:7440" placeholder:"ADDR" help:"Loopback address for the application's processes (default ${default})."`
	HTTP        string        `default:"127.0.0.1:7483" placeholder:"ADDR" help:"Address for probes, metrics and local calls (default ${default})."`
	Drain       time.Duration `default:"25s" help:"The longest that the agent waits for its processes to end after SIGTERM, taking their last outcomes (default ${default})."`
	MaxHeld     int           `env:"EBB_MAX_HELD" placeholder:"N" help:"How many replies each process has room to hold for their plans, beyond what baseline needs. By default it holds only what is seen to be safe."`
	MaxRequests int           `default:"4096" placeholder:"N" help:"How many requests may be open at once, in all processes. Further ones get baseline at once. Each takes about 20 KB (default ${default})."`
	securityFlags
}

func (c *agentCmd) Run(ctx context.Context, out *console) error {
	if c.MaxRequests < 1 {
		return badInput(errors.New("--max-requests must be at least 1"))
	}
	l, err := c.listen()
	if err != nil {
		return badInput(fmt.Errorf("--listen: %w", err))
	}
	defer l.Close()
	traces, stopTraces := startTraces(ctx)
	defer stopTraces()
	s := sidecar{securityFlags: c.securityFlags, relays: c.Relays, http: c.HTTP, drainFor: c.Drain, maxHeld: c.MaxHeld, callers: "applications", listener: l}
	return s.run(ctx, out, func(client *ebb.Client) sidecarService {
		a := agent.New(client, slog.Default())
		a.Traces, a.MaxHeld, a.MaxRequests = traces, c.MaxHeld, c.MaxRequests
		a.Cluster, _ = identity.Parse(c.Cluster) // The client has checked it.
		refusals := prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "ebb_agent_refused_requests_total", Help: "Requests that got baseline because --max-requests were open."},
			func() float64 { return float64(a.Refusals()) })
		return sidecarService{metrics: []prometheus.Collector{refusals}, drain: a.Drain, serve: func(ctx context.Context) error {
			defer a.Close()
			return serveHTTP(ctx, a.Server(l), l)
		}}
	})
}

func (c *agentCmd) listen() (*agent.Port, error) {
	addr, err := net.ResolveTCPAddr("tcp", c.Listen)
	if err != nil {
		return nil, err
	}
	if !addr.IP.IsLoopback() {
		return nil, fmt.Errorf("%s is not a loopback address: run an agent beside each service, in its pod or on its machine", c.Listen)
	}
	return agent.Listen(addr.String())
}
