package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lanternfeed/ebb/ebbprom"
	"github.com/lanternfeed/ebb/transport"
)

// shutdownGrace is how long HTTP requests in hand get to finish when a process ends.
const shutdownGrace = 5 * time.Second

// readers may see status and metrics.
var readers = []transport.Role{transport.Viewer, transport.Operator}

// newMux has the routes that every long-running command serves. The probes need no certificate.
func newMux(ready func() bool, own ...prometheus.Collector) *http.ServeMux {
	registry := prometheus.NewRegistry()
	registry.MustRegister(own...)
	registry.MustRegister(ebbprom.Certificates(), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	// One bad series must not silence the alerts that read the others.
	mux.Handle("GET /metrics", transport.Require(promhttp.HandlerFor(registry, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError}), readers...))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if !ready() {
			http.Error(w, "not ready", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	return mux
}

// serveHTTP serves until ctx ends, and then until requests in hand have finished.
func serveHTTP(ctx context.Context, server *http.Server, l net.Listener) error {
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(l) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownGrace)
	defer cancel()
	err := server.Shutdown(grace)
	if errors.Is(err, context.DeadlineExceeded) {
		return server.Close()
	}
	return err
}

// webURL is where a person points a browser or curl.
func (f securityFlags) webURL(l net.Listener) string {
	if f.Certs != "" {
		return "https://" + l.Addr().String()
	}
	return "http://" + l.Addr().String()
}

// localCall serves a switch on a sidecar, to its own role and to operators.
func localCall(do func(), own transport.Role) http.Handler {
	return transport.Require(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		do()
		slog.Info("local call", "path", r.URL.Path)
		w.WriteHeader(http.StatusNoContent)
	}), own, transport.Operator)
}
