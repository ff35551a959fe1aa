package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfeed/ebb/internal/client/agent"
	"github.com/lanternfeed/ebb/transport"
)

type agentCmd struct {
	Relays addrList      `name:"relay" env:"EBB_RELAYS" default:"127.0.0.1:7410" placeholder:"ADDR" help:"Relays, separated by commas (default ${default})."`
	Listen string        `env:"EBB_AGENT" default:"127.0.0.1:7440" placeholder:"ADDR" help:"Loopback address for the application's processes (default ${default})."`
	HTTP   string        `default:"127.0.0.1:7483" placeholder:"ADDR" help:"Address for probes, metrics and local calls (default ${default})."`
	Drain  time.Duration `default:"25s" help:"The longest that the agent waits for its processes to end after SIGTERM, taking their last outcomes (default ${default})."`
	securityFlags
}

func (c *agentCmd) Run(ctx context.Context, out *console) error {
	l, err := c.listen()
	if err != nil {
		return badInput(fmt.Errorf("--listen: %w", err))
	}
	defer l.Close()
	client, err := c.newClient(c.Relays)
	if err != nil {
		return badInput(err)
	}
	defer client.Close()
	web, webListener, err := c.transport().HTTPServer(c.HTTP, clientRoutes(ctx, client))
	if err != nil {
		return badInput(fmt.Errorf("--http: %w", err))
	}
	defer webListener.Close()

	a := agent.New(client, slog.Default())
	defer a.Close()
	apps, appListener := a.Server(l)
	running, ctx := errgroup.WithContext(ctx)
	serving, drained := context.WithCancel(context.WithoutCancel(ctx))
	running.Go(func() error { return serveHTTP(serving, web, webListener) })
	running.Go(func() error { return serveHTTP(serving, apps, appListener) })
	running.Go(func() error {
		defer drained()
		<-ctx.Done()
		limit, cancel := context.WithTimeout(serving, c.Drain)
		defer cancel()
		a.Drain(limit)
		return nil
	})
	running.Go(func() error {
		addrs := frontAddrs{Listen: l.Addr().String(), HTTP: c.webURL(webListener)}
		return out.print(addrs, func(w io.Writer) { fmt.Fprintf(w, "applications\t%s\nmetrics\t%s/metrics\n", addrs.Listen, addrs.HTTP) })
	})
	return running.Wait()
}

func (c *agentCmd) listen() (net.Listener, error) {
	addr, err := net.ResolveTCPAddr("tcp", c.Listen)
	if err != nil {
		return nil, err
	}
	if !addr.IP.IsLoopback() {
		return nil, fmt.Errorf("%s is not a loopback address: run an agent beside each service, in its pod or on its machine", c.Listen)
	}
	return transport.Config{}.ListenRaw(addr.String())
}
