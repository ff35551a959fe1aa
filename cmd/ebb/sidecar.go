package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbprom"
	"github.com/lanternfeed/ebb/transport"
)

// sidecar is what the front and the agent share: the SDK, its probes and metrics, and a drain after SIGTERM.
type sidecar struct {
	securityFlags
	relays   addrList
	http     string
	drainFor time.Duration
	maxHeld  int
	// callers says who connects to listener.
	callers  string
	listener net.Listener
}

// sidecarService is what a sidecar does with the SDK. Each function returns by the end of its context.
type sidecarService struct {
	serve func(context.Context) error
	drain func(context.Context)
	// metrics are served beside the SDK's.
	metrics []prometheus.Collector
}

type frontAddrs struct {
	Listen string `json:"listen"`
	HTTP   string `json:"http"`
}

func (s sidecar) run(ctx context.Context, out *console, start func(*ebb.Client) sidecarService) error {
	cfg := ebb.FromEnv()
	cfg.Relays, cfg.Transport = strings.Fields(strings.Join(s.relays, " ")), s.transport()
	cfg.MaxHeld = s.maxHeld
	client, err := ebb.New(cfg)
	if err != nil {
		return badInput(err)
	}
	defer client.Close()
	service := start(client)
	web, webListener, err := s.transport().HTTPServer(s.http, clientRoutes(ctx, client, service.metrics))
	if err != nil {
		return badInput(fmt.Errorf("--http: %w", err))
	}
	defer webListener.Close()

	running, ctx := errgroup.WithContext(ctx)
	// Probes and metrics go on for as long as the drain does.
	serving, drained := context.WithCancel(context.WithoutCancel(ctx))
	running.Go(func() error { return serveHTTP(serving, web, webListener) })
	running.Go(func() error { return service.serve(serving) })
	running.Go(func() error {
		defer drained()
		<-ctx.Done()
		limit, cancel := context.WithTimeout(serving, s.drainFor)
		defer cancel()
		service.drain(limit)
		return nil
	})
	running.Go(func() error {
		addrs := frontAddrs{Listen: s.listener.Addr().String(), HTTP: s.webURL(webListener)}
		return out.print(addrs, func(w io.Writer) {
			fmt.Fprintf(w, "%s\t%s\nmetrics\t%s/metrics\n", s.callers, addrs.Listen, addrs.HTTP)
		})
	})
	return running.Wait()
}

// clientRoutes are ready until ctx ends. Baseline needs no lease, so readiness does not wait for one.
func clientRoutes(ctx context.Context, client *ebb.Client, own []prometheus.Collector) http.Handler {
	mux := newMux(func() bool { return ctx.Err() == nil }, append(own, ebbprom.Client(client))...)
	for path, off := range map[string]bool{"/off": true, "/on": false} {
		mux.Handle("POST "+path, localCall(func() { client.SetOff(off) }, transport.Client))
	}
	return mux
}
