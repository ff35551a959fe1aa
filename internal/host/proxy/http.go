package proxy

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"time"

	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/gate"
)

// idleTimeout is under the 2 s and 5 s after which gunicorn and uvicorn close an idle
// connection. A POST that races with such a close cannot be retried.
const idleTimeout = 1500 * time.Millisecond

type httpBackend struct {
	addr, health string
	extra        *http.Transport
}

func newHTTPBackend(addr, health string, slots int) *httpBackend {
	pool := &http.Transport{MaxIdleConnsPerHost: slots + 1, IdleConnTimeout: idleTimeout, DisableCompression: true}
	return &httpBackend{addr: addr, health: health, extra: pool}
}

func (b *httpBackend) attach(g *gate.Gate, guard guard) {
	ebbhttp.Register(g, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var got answer
		err := guard(r.Context(), func(ctx context.Context) (err error) {
			got, err = b.exchange(r.WithContext(ctx))
			return err
		})
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
			return
		}
		w.Header()["Content-Type"] = nil // The backend has guessed one, if it wanted to.
		maps.Copy(w.Header(), got.header)
		w.WriteHeader(got.status)
		_, _ = w.Write(got.body) // the gate turns a body over the limit into the call's error
		for name, values := range got.trailer {
			w.Header()[http.TrailerPrefix+name] = values
		}
	}))
}

// answer is a response that has been read.
type answer struct {
	status          int
	header, trailer http.Header
	body            []byte
}

// exchange sends r to the backend and reads the answer to its end, or to just past the limit.
func (b *httpBackend) exchange(r *http.Request) (answer, error) {
	r.URL.Scheme, r.URL.Host, r.RequestURI = "http", b.addr, ""
	resp, err := b.extra.RoundTrip(r)
	if err != nil {
		return answer{}, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, ebbhttp.MaxBody+1))
	return answer{resp.StatusCode, resp.Header, resp.Trailer, body}, err
}

func (b *httpBackend) probe(ctx context.Context) error {
	if b.health != "" {
		return b.expectOK(ctx, http.MethodGet, Warmup{Target: b.health})
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", b.addr)
	if err != nil {
		return err
	}
	return conn.Close()
}

func (b *httpBackend) warm(ctx context.Context, w Warmup) error {
	return b.expectOK(ctx, http.MethodPost, w)
}

func (b *httpBackend) expectOK(ctx context.Context, method string, call Warmup) error {
	r, err := http.NewRequestWithContext(ctx, method, call.Target, bytes.NewReader(call.Body))
	if err != nil {
		return err
	}
	if call.ContentType != "" {
		r.Header.Set("Content-Type", call.ContentType)
	}
	got, err := b.exchange(r)
	if err == nil && got.status/100 != 2 {
		return fmt.Errorf("%s %s: status %d: %.200q", method, call.Target, got.status, got.body)
	}
	return err
}

func (*httpBackend) protocols() []string { return []string{"http/1.1", "h2"} }

func (b *httpBackend) close() { b.extra.CloseIdleConnections() }
