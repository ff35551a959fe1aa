package proxy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"time"

	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/host/conduit"
	"github.com/lanternfeed/ebb/internal/host/ration"
	"github.com/lanternfeed/ebb/transport"
)

var (
	errSwitched = errors.New("the backend switched protocols, and extra work is one request and one answer")
	errUnserved = errors.New("the backend answered with an error")
)

// httpBackend keeps no idle connection to a backend that serves baseline, since many servers leave a worker with each. It closes them
// itself: asked for "Connection: close", some servers would not say where their answers end.
type httpBackend struct {
	via          transport.Config
	addr, health string
	// spare is nil if the backend serves baseline.
	spare *spare
}

func newHTTPBackend(via transport.Config, addr, health string) *httpBackend {
	return &httpBackend{via: via, addr: addr, health: health}
}

// lent is a connection whose user may stop it, but whose owner closes it.
type lent struct{ net.Conn }

func (c lent) Close() error { return c.SetDeadline(time.Now()) }

// upload is the connection of one request, and calls sent once that is all written. Only the transport's writer touches last.
type upload struct {
	lent
	sent func()
	last bool
}

// watch returns r, ready to be sent on u. The transport calls a request written before
// its last flush. That has nothing of a body that outlasts the head, unless it is chunked.
func (u *upload) watch(r *http.Request) *http.Request {
	return r.WithContext(httptrace.WithClientTrace(r.Context(), &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) {
		if u.last = true; r.ContentLength >= 0 {
			u.sent()
		}
	}}))
}

func (u *upload) Write(p []byte) (int, error) {
	if u.last {
		defer u.sent()
	}
	return u.lent.Write(p)
}

func (b *httpBackend) attach(g *gate.Gate, guard guard) {
	ebbhttp.Register(g, b.handler(guard))
}

func (b *httpBackend) handler(guard guard) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var got answer
		err := guard(r.Context(), ration.RouteOf([]byte(r.Method), []byte(r.URL.EscapedPath())), func(ctx context.Context) (err error) {
			if got, err = b.exchange(r.Clone(ctx)); err == nil && got.outcome != ration.Served {
				return unserved{errUnserved, got.outcome}
			}
			return err
		})
		if errors.Is(err, errUnserved) {
			err = nil // The caller gets the backend's own words.
		}
		if err == nil && got.status < http.StatusInternalServerError { // The backend's own error says more.
			err = got.doubt
		}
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
	}
}

// answer is a response that has been read.
type answer struct {
	status          int
	header, trailer http.Header
	body            []byte
	// doubt is why the body may not be whole. The status and the header always are.
	doubt   error
	outcome ration.Outcome
}

func (b *httpBackend) exchange(r *http.Request) (answer, error) {
	if b.spare != nil {
		return b.exchangeOnSpare(r)
	}
	return b.exchangeOnce(r)
}

// exchangeOnce makes a call on a connection of its own. Only a whole answer lets that be reset:
// after any other ending the backend may still be at work, and the next proxy must find the call forsaken.
func (b *httpBackend) exchangeOnce(r *http.Request) (answer, error) {
	conn, err := b.via.DialBackend(r.Context(), "tcp", b.addr)
	if err != nil {
		return answer{}, err
	}
	defer conn.Close()
	got, err := b.exchangeOn(conn, r)
	if err == nil {
		_ = conduit.Release(conn)
	}
	return got, err
}

// address makes a caller's request the backend's.
func (b *httpBackend) address(r *http.Request) {
	r.URL.Scheme, r.URL.Host, r.RequestURI = "http", b.addr, ""
	dropHopHeaders(r.Header)
	if _, set := r.Header["User-Agent"]; !set {
		r.Header["User-Agent"] = nil // so that the transport adds none
	}
}

func (b *httpBackend) exchangeOn(conn net.Conn, r *http.Request) (answer, error) {
	b.address(r)
	sending, sent := context.WithCancel(context.Background())
	defer sent()
	up := &upload{lent: lent{conn}, sent: sent}
	dial := func(context.Context, string, string) (net.Conn, error) { return up, nil }
	resp, err := (&http.Transport{DialContext: dial, MaxIdleConnsPerHost: -1, DisableCompression: true}).RoundTrip(up.watch(r))
	if err != nil {
		return answer{}, err
	}
	return b.read(sending, conn, resp)
}

// read reads an answer to its end, since the backend is at work until then. It keeps the body only to just past the limit.
// sending ends once the request is all written.
func (b *httpBackend) read(sending context.Context, conn net.Conn, resp *http.Response) (answer, error) {
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusSwitchingProtocols { // Its body would not end with the context.
		return answer{}, errSwitched
	}
	doubt := conduit.CheckEnd(resp)
	if doubt != nil && resp.ProtoAtLeast(1, 1) { // Its server may be waiting for another request.
		stop := context.AfterFunc(sending, func() { conduit.PassEnd(conn, true) })
		defer stop()
	}
	body, err := io.ReadAll(io.LimitReader(resp.Body, ebbhttp.MaxBody+1))
	if err == nil {
		_, err = io.Copy(io.Discard, resp.Body)
	}
	dropHopHeaders(resp.Header)
	b.keepRedirectInside(resp)
	return answer{resp.StatusCode, resp.Header, resp.Trailer, body, doubt, conduit.OutcomeOf(resp.StatusCode, resp.Close)}, err
}

// keepRedirectInside takes the backend's own address out of a redirect, which would lead extra work past the proxy.
func (b *httpBackend) keepRedirectInside(resp *http.Response) {
	path, own := strings.CutPrefix(resp.Header.Get("Location"), "http://"+b.addr+"/")
	if own && resp.StatusCode/100 == 3 && strings.IndexAny(path, `/\`) != 0 { // That would be read as another host.
		resp.Header.Set("Location", "/"+path)
	}
}

// dropHopHeaders takes out the headers that speak of one connection: RFC 9110, section 7.6.1.
func dropHopHeaders(h http.Header) {
	for name := range strings.SplitSeq(strings.Join(h["Connection"], ",")+",Connection,Keep-Alive,Proxy-Connection,Upgrade", ",") {
		if name = http.CanonicalHeaderKey(strings.TrimSpace(name)); name != ebbhttp.ExtraHeader {
			delete(h, name)
		}
	}
}

func (b *httpBackend) probe(ctx context.Context) error {
	if b.health != "" {
		return b.expectOK(ctx, http.MethodGet, Warmup{Target: b.health})
	}
	conn, err := b.via.DialBackend(ctx, "tcp", b.addr)
	if err != nil {
		return err
	}
	return conduit.Release(conn)
}

func (b *httpBackend) warm(ctx context.Context, w Warmup) error {
	return b.expectOK(ctx, http.MethodPost, w)
}

// expectOK goes by the status alone, since nobody is served the body.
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
		err = fmt.Errorf("%s %s: status %d: %.200q", method, call.Target, got.status, got.body)
		if got.outcome != ration.Served {
			return unserved{err, got.outcome}
		}
	}
	return err
}

func (*httpBackend) protocols() []string { return []string{"http/1.1", "h2"} }

func (b *httpBackend) close() {
	if b.spare != nil {
		b.spare.begin(false) // That call never ends, so no other is dialed.
	}
}
