package proxy

import (
	"context"
	"net/http"
	"net/http/httputil"
	"time"

	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/internal/wait"
)

// Baseline passes requests through to the backend, gRPC included, and counts each against the
// slots until the backend has answered. It never refuses or delays one.
func (p *Proxy) Baseline() http.Handler {
	forward := p.backend.passThrough(p.watcher.suspect)
	return ebbhttp.Middleware(p.gate, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := lingering(r.Context(), p.cfg.Timeout)
		defer cancel()
		forward.ServeHTTP(w, r.WithContext(ctx))
	}))
}

// lingering returns a context that ends a while after parent does.
func lingering(parent context.Context, linger time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	stop := context.AfterFunc(parent, func() {
		if wait.Sleep(ctx, linger) {
			cancel()
		}
	})
	return ctx, func() { stop(); cancel() }
}

func reverseProxy(addr string, via http.RoundTripper, failed func()) http.Handler {
	return &httputil.ReverseProxy{
		Transport: via,
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host = "http", addr
			r.Out.URL.RawQuery = r.In.URL.RawQuery
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			failed()
			http.Error(w, "ebb proxy: "+err.Error(), http.StatusBadGateway)
		},
	}
}
