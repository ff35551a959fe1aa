package ebbhttp

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/client"
)

// finishWithin is how long an abandoned read may go on. Cancelling it would close its connection.
const finishWithin = time.Second

// Store returns baseline's transport to an HTTP service that the configuration lists as a pool of the kind store.
// Plans use its ForPlans. A plan's request on this one is made as any other, but fails the plan, which then rests.
//
//	store := ebbhttp.Store("features", transport)
//	features, planFeatures := &http.Client{Transport: store}, &http.Client{Transport: store.ForPlans()}
func Store(name string, baseline *http.Transport) *StoreTransport {
	forPlans := baseline.Clone()
	// A clone offers HTTP/2 if baseline does, but either cannot speak it or does so on baseline's connections.
	if baseline.TLSNextProto["h2"] != nil {
		forPlans.TLSNextProto, forPlans.ForceAttemptHTTP2 = nil, true
	}
	return &StoreTransport{client.NewStore(name, "the ForPlans transport of ebbhttp.Store"), baseline, forPlans}
}

// StoreTransport is baseline's way to a store.
type StoreTransport struct {
	store              *client.Store
	baseline, forPlans *http.Transport
}

// RoundTrip implements http.RoundTripper.
func (t *StoreTransport) RoundTrip(r *http.Request) (resp *http.Response, err error) {
	if _, isExtra := extra.From(r.Context()); !isExtra {
		err = t.store.OnBaselines(r.Context(), func(context.Context) (err error) {
			resp, err = t.baseline.RoundTrip(r) //nolint:bodyclose // It is returned.
			return err
		})
		return resp, err
	}
	ctx, giveBack := t.store.Borrow(r.Context())
	resp, err = t.baseline.RoundTrip(r.WithContext(ctx))
	if err != nil || resp.Body == http.NoBody || resp.StatusCode == http.StatusSwitchingProtocols {
		giveBack()
		return resp, err
	}
	// A body that is never closed loses its connection when the context ends, or else when nothing can read it any more.
	context.AfterFunc(ctx, giveBack)
	body, lent := &borrowedBody{resp.Body, giveBack}, *resp // The transport keeps resp.
	runtime.AddCleanup(body, func(giveBack func()) { giveBack() }, giveBack)
	lent.Body = body
	return &lent, nil
}

// borrowedBody has one of baseline's connections until it ends or is closed.
type borrowedBody struct {
	io.ReadCloser
	giveBack func()
}

func (b *borrowedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err != nil {
		b.giveBack()
	}
	return n, err
}

func (b *borrowedBody) Close() error {
	defer b.giveBack()
	return b.ReadCloser.Close()
}

// CloseIdleConnections closes the plans' too. It is called by http.Client's method of the same name.
func (t *StoreTransport) CloseIdleConnections() {
	t.baseline.CloseIdleConnections()
	t.forPlans.CloseIdleConnections()
}

// ForPlans returns the transport that plans use, a clone of baseline's. Each request waits for its plan's turn,
// and one without a plan's context is refused.
//
// The answer is read whole, up to MaxBody, before RoundTrip returns. One that is larger, does not state
// its end, or has the status 429 or 5xx fails the plan, and comes back as an error.
func (t *StoreTransport) ForPlans() http.RoundTripper { return plansTransport{t.store, t.forPlans} }

type plansTransport struct {
	store *client.Store
	*http.Transport
}

func (t plansTransport) RoundTrip(r *http.Request) (resp *http.Response, err error) {
	sent := false
	err = t.store.OnPlans(r.Context(), func() (err error) {
		sent = true
		resp, err = t.readWhole(r) //nolint:bodyclose // It is returned.
		return err
	})
	if !sent && r.Body != nil {
		_ = r.Body.Close()
	}
	if err != nil {
		return nil, err
	}
	return resp, nil
}

// readWhole returns the store's answer, if a plan may use it.
func (t plansTransport) readWhole(r *http.Request) (*http.Response, error) {
	ctx, cancel := finishIfSent(r.Context())
	defer cancel()
	resp, err := t.Transport.RoundTrip(r.WithContext(ctx))
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(io.LimitReader(resp.Body, MaxBody+1))
	_ = resp.Body.Close()
	resp.Body, resp.Request = io.NopCloser(bytes.NewReader(body)), r
	switch {
	case len(body) > MaxBody:
		return nil, ErrBodyTooLarge
	case err != nil:
		return nil, err
	case resp.StatusCode == http.StatusTooManyRequests || resp.StatusCode >= http.StatusInternalServerError:
		return nil, fmt.Errorf("ebbhttp: the store %q answered %s", t.store.Name, resp.Status)
	case !statesItsEnd(resp, body):
		return nil, fmt.Errorf("ebbhttp: the store %q answered with neither Content-Length nor chunks, so the body may be cut short", t.store.Name)
	}
	return resp, nil
}

// finishIfSent returns a request's context, which ends with parent. If the plan's end finds the request at the server, that is finishWithin later.
func finishIfSent(parent context.Context) (context.Context, context.CancelFunc) {
	timeout := client.OwnTimeout(parent)
	ctx, end := context.WithCancelCause(context.WithoutCancel(parent))
	cancel := func() { end(context.Cause(parent)) }
	var sent atomic.Bool
	unsent := func() {
		if sent.Store(false); parent.Err() != nil {
			cancel()
		}
	}
	unsent()
	stop := context.AfterFunc(parent, func() {
		grace := finishWithin
		if !timeout.IsZero() {
			grace = min(grace, time.Until(timeout))
		}
		if sent.Load() && client.PlanHasEnded(parent) {
			wait.Sleep(ctx, grace)
		}
		cancel()
	})
	// The transport gets a connection again for each retry.
	trace := &httptrace.ClientTrace{GetConn: func(string) { unsent() }, WroteHeaders: func() { sent.Store(true) }}
	return httptrace.WithClientTrace(ctx, trace), func() {
		stop()
		cancel()
	}
}

// statesItsEnd is false for a body that ends only by the close of its connection, as it would if the server died.
func statesItsEnd(resp *http.Response, body []byte) bool {
	endedByGzip := resp.Uncompressed && (len(body) > 0 || !resp.Close)
	return resp.ContentLength >= 0 || len(resp.TransferEncoding) > 0 || resp.ProtoMajor > 1 || resp.Request.Method == http.MethodHead || endedByGzip
}
