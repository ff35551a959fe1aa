package ebbhttp

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/client"
)

// finishWithin is how long an abandoned read may go on. Cancelling it would close its connection.
const finishWithin = time.Second

// Store returns one transport, for baseline and plans alike, to an HTTP service that the configuration
// lists as a pool of the kind store. Each request is one ebb.Read. Those of plans go through a
// clone of baseline, so they never hold a connection that baseline is waiting for.
//
//	var features = &http.Client{Transport: ebbhttp.Store("features", transport)}
//
// A plan's answer is read whole, up to MaxBody, before RoundTrip returns. An answer of 429 or 5xx comes back as an error, and fails the plan.
func Store(name string, baseline *http.Transport) http.RoundTripper {
	return storeTransport{name, baseline, baseline.Clone()}
}

type storeTransport struct {
	name               string
	baseline, forPlans *http.Transport
}

func (t storeTransport) RoundTrip(r *http.Request) (resp *http.Response, err error) {
	roundTrip, sent := t.baseline.RoundTrip, false
	if _, isExtra := extra.From(r.Context()); isExtra {
		roundTrip = t.readWhole
	}
	err = client.Read(r.Context(), t.name, func() (err error) {
		sent = true
		resp, err = roundTrip(r) //nolint:bodyclose // It is returned.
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

func (t storeTransport) readWhole(r *http.Request) (*http.Response, error) {
	ctx, cancel := finishIfSent(r.Context())
	defer cancel()
	resp, err := t.forPlans.RoundTrip(r.WithContext(ctx))
	if err != nil {
		return nil, err
	}
	body, err := readBody(resp.Body)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode == http.StatusTooManyRequests || resp.StatusCode >= http.StatusInternalServerError {
		return nil, fmt.Errorf("ebbhttp: the store %q answered %s", t.name, resp.Status)
	}
	if !statesItsEnd(resp, body) {
		return nil, fmt.Errorf("ebbhttp: the store %q answered with neither Content-Length nor chunks, so the body may be cut short", t.name)
	}
	resp.Body, resp.Request = io.NopCloser(bytes.NewReader(body)), r
	return resp, nil
}

// finishIfSent returns a request's context, which ends with parent, or finishWithin later if the request is at the server by then.
func finishIfSent(parent context.Context) (context.Context, context.CancelFunc) {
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
		if sent.Load() {
			wait.Sleep(ctx, finishWithin)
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

// CloseIdleConnections is called by http.Client's method of the same name.
func (t storeTransport) CloseIdleConnections() {
	t.baseline.CloseIdleConnections()
	t.forPlans.CloseIdleConnections()
}
