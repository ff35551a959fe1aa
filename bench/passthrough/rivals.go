// Package passthrough races ways of passing baseline through a sidecar.
//
//	go test -C bench ./passthrough -run Tell -differ    # fails, for each case that a rival gets wrong
//	go test -C bench ./passthrough -run '^$' -bench .
package passthrough

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/host/busy"
	"github.com/lanternfeed/ebb/internal/host/conduit"
)

// design passes l's connections to a backend until stop is called.
type design func(l net.Listener, backend string, h2 bool) (stop func())

var designs = map[string]design{
	"reverse": reverse(false),
	"mended":  reverse(true),
	"blind":   blind,
	"conduit": watched,
}

// reverse is net/http's reverse proxy, with cancellation held back so that a slot is kept until the
// backend answers. Mended, it passes cancellation and forwarding headers on, and allows full duplex,
// immediate flushes and any number of streams.
func reverse(mended bool) design {
	return func(l net.Listener, backend string, h2 bool) func() {
		out := &http.Transport{Protocols: new(http.Protocols), DisableCompression: true, MaxIdleConnsPerHost: 256}
		out.Protocols.SetHTTP1(!h2)
		out.Protocols.SetUnencryptedHTTP2(h2)
		proxy := &httputil.ReverseProxy{Transport: out, Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host, r.Out.URL.RawQuery = "http", backend, r.In.URL.RawQuery
			if mended {
				r.Out.Header["X-Forwarded-For"] = r.In.Header["X-Forwarded-For"]
			}
		}}
		running, stop := context.WithCancel(context.Background())
		server := &http.Server{Protocols: new(http.Protocols), ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if mended {
				_ = http.NewResponseController(w).EnableFullDuplex()
			} else {
				ctx, cancel := context.WithCancel(context.WithoutCancel(r.Context()))
				defer cancel()
				defer context.AfterFunc(running, cancel)()
				r = r.WithContext(ctx)
			}
			proxy.ServeHTTP(w, r)
		})}
		server.Protocols.SetHTTP1(true)
		server.Protocols.SetUnencryptedHTTP2(true)
		if mended {
			proxy.FlushInterval = -1
			out.HTTP2 = &http.HTTP2Config{StrictMaxConcurrentRequests: true}
			server.HTTP2 = &http.HTTP2Config{MaxConcurrentStreams: 1 << 20}
		}
		go func() { _ = server.Serve(l) }()
		return func() { stop(); _ = server.Close(); out.CloseIdleConnections() }
	}
}

// blind is io.Copy each way. It cannot count calls, so it only shows what reading along costs.
func blind(l net.Listener, backend string, _ bool) func() {
	half := func(to, from net.Conn) { _, _ = io.Copy(to, from); _ = to.(*net.TCPConn).CloseWrite() }
	go func() {
		for {
			caller, err := l.Accept()
			if err != nil {
				return
			}
			go func() {
				defer caller.Close()
				server, err := net.Dial("tcp", backend)
				if err != nil {
					return
				}
				defer server.Close()
				var up sync.WaitGroup
				up.Go(func() { half(server, caller) })
				half(caller, server)
				up.Wait()
			}()
		}
	}()
	return func() { _ = l.Close() }
}

type slot struct{}

func (slot) End()     {}
func (slot) Discard() {}

func watched(l net.Listener, backend string, _ bool) func() {
	c := conduit.New(backend, busy.NewCounter(func() busy.Slot { return slot{} }, time.Minute), func() {})
	go c.Serve(l)
	return c.Close
}
