package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/statuspage"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/lab/rig"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/transport"
)

// upScenario is steady load for as long as a scenario can last.
const upScenario = `{schema: 1, name: up, story: Steady load., seed: 1, duration_s: 86400, warmup_s: 0, traffic: {load: %f}}`

type upCmd struct {
	Feed string  `default:"127.0.0.1:7490" placeholder:"ADDR" help:"Address for Lanternfeed's feed (default ${default})."`
	HTTP string  `default:"127.0.0.1:7480" placeholder:"ADDR" help:"Address for the status page and outcomes (default ${default})."`
	Load float64 `default:"0.3" help:"Made-up load beside yours, as a share of peak. Ebb does no extra work until it has seen some traffic (default ${default})."`
}

type upAddrs struct {
	rig.Addresses
	HTTP string `json:"http"`
}

func (c *upCmd) Run(ctx context.Context, out *console) error {
	if !(c.Load >= 0.001 && c.Load <= 1) {
		return badInput(fmt.Errorf("--load: %v is not between 0.001 and 1", c.Load))
	}
	s, err := scenario.Parse(fmt.Appendf(nil, upScenario, c.Load))
	if err != nil {
		return err
	}
	o := rig.Options{Scenario: s}
	if o.Shape, o.Timed, err = rig.Fit(); err != nil {
		return err
	}
	routes := http.NewServeMux()
	web, listener, err := transport.Config{}.HTTPServer(c.HTTP, routes)
	if err != nil {
		return badInput(fmt.Errorf("--http: %w", err))
	}
	defer listener.Close()

	ctx, stop := context.WithCancel(ctx)
	running, ctx := errgroup.WithContext(ctx)
	running.Go(func() error {
		defer stop()
		return rig.Up(ctx, o, c.Feed, func(addrs rig.Addresses) error {
			running.Go(func() error { return serveUp(ctx, web, listener, routes, addrs) })
			return printUp(out, upAddrs{addrs, listener.Addr().String()}, o)
		})
	})
	return running.Wait()
}

// serveUp serves the status page and the outcome endpoint, as a server's own web address does.
func serveUp(ctx context.Context, web *http.Server, listener net.Listener, routes *http.ServeMux, addrs rig.Addresses) error {
	cluster, err := admin.Dial(transport.Config{}, addrs.Controllers)
	if err != nil {
		return err
	}
	defer cluster.Close()
	ledger, err := ledgerclient.New(ledgerclient.Config{Addrs: addrs.Ledgers})
	if err != nil {
		return err
	}
	defer ledger.Close()
	page := statuspage.New(cluster.Status)
	go page.Watch(ctx)
	routes.Handle("/", page.Handler())
	routes.Handle("POST /v1/outcomes", ledgerclient.OutcomeHandler(ledger))
	return serveHTTP(ctx, web, listener)
}

func printUp(out *console, addrs upAddrs, o rig.Options) error {
	return out.print(addrs, func(w io.Writer) {
		fmt.Fprintf(w, "Lanternfeed and Ebb are up, with %d hosts, for a day at most. Ctrl-C stops them and deletes their data.\n\n", o.Shape.Hosts)
		fmt.Fprintf(w, "a ranking\tcurl 'http://%s/feed?user=42'\n", addrs.Feed)
		fmt.Fprintf(w, "status page\thttp://%s/\n", addrs.HTTP)
		fmt.Fprintf(w, "for commands\texport EBB_SERVERS=%s\n", strings.Join(addrs.Controllers, ","))
		fmt.Fprintf(w, "for clients and gates\texport EBB_RELAYS=%s\n", strings.Join(addrs.Relays, ","))
		fmt.Fprintf(w, "logs\t%s\n", addrs.Logs)
	})
}
