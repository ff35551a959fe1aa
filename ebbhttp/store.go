package ebbhttp

import (
	"bytes"
	"cmp"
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
// A plan's answer is read whole, up to MaxBody, before RoundTrip returns. One that is larger, does not state its end, or has
// the status 429 or 5xx fails the plan, and comes back as an error. Work that the plan has detached gets the answer all the same.
func Store(name string, baseline *http.Transport) http.RoundTripper {
	forPlans := baseline.Clone()
	// A clone offers HTTP/2 if baseline does, but either cannot speak it or does so on baseline's connections.
	if baseline.TLSNextProto["h2"] != nil {
		forPlans.TLSNextProto, forPlans.ForceAttemptHTTP2 = nil, true
	}
	return storeTransport{name, baseline, forPlans}
}

type storeTransport struct {
	name               string
	baseline, forPlans *http.Transport
}

func (t storeTransport) RoundTrip(r *http.Request) (resp *http.Response, err error) {
	ctx, sent := r.Context(), false
	_, isExtra := extra.From(ctx)
	err = client.Read(ctx, t.name, func() (err error) {
		if sent = true; isExtra {
			resp, err = t.readAhead(r) //nolint:bodyclose // It is returned.
		} else {
			resp, err = t.baseline.RoundTrip(r) //nolint:bodyclose // It is returned.
		}
		return err
	})
	if !sent && r.Body != nil {
		_ = r.Body.Close()
	}
	if resp == nil {
		return nil, err
	}
	// An error has ended the plan. A context that outlives it was detached, and baseline may be waiting for the answer.
	if err != nil && ctx.Err() != nil {
		_ = resp.Body.Close()
		return nil, err
	}
	return resp, nil
}

// readAhead returns the store's answer as it came, if there is one. With it comes an error if a plan may not use it.
func (t storeTransport) readAhead(r *http.Request) (*http.Response, error) {
	ctx, cancel := finishIfSent(r.Context())
	resp, err := t.forPlans.RoundTrip(r.WithContext(ctx))
	if err != nil {
		cancel()
		return nil, err
	}
	head, err := io.ReadAll(io.LimitReader(resp.Body, MaxBody+1))
	body := &aheadBody{head: bytes.NewReader(head), rest: resp.Body, err: err, cancel: cancel}
	resp.Body, resp.Request = body, r
	if len(head) > MaxBody {
		return resp, ErrBodyTooLarge
	}
	body.err = cmp.Or(err, io.EOF)
	_ = body.Close()
	switch {
	case err != nil:
		return resp, err
	case resp.StatusCode == http.StatusTooManyRequests || resp.StatusCode >= http.StatusInternalServerError:
		return resp, fmt.Errorf("ebbhttp: the store %q answered %s", t.name, resp.Status)
	case !statesItsEnd(resp, head):
		return resp, fmt.Errorf("ebbhttp: the store %q answered with neither Content-Length nor chunks, so the body may be cut short", t.name)
	}
	return resp, nil
}

// aheadBody is a body whose head has been read. After that comes err or, if there is none, the rest.
type aheadBody struct {
	head   *bytes.Reader
	err    error
	rest   io.ReadCloser
	cancel context.CancelFunc
}

func (b *aheadBody) Read(p []byte) (int, error) {
	switch {
	case b.head.Len() > 0:
		return b.head.Read(p)
	case b.err != nil:
		return 0, b.err
	}
	return b.rest.Read(p)
}

func (b *aheadBody) Close() error {
	defer b.cancel()
	return b.rest.Close()
}

// finishIfSent returns a request's context, which ends with parent. If the plan's end finds the request at the server, that is finishWithin later.
func finishIfSent(parent context.Context) (context.Context, context.CancelFunc) {
	timeout, detached := client.OwnLimits(parent)
	if detached {
		return context.WithCancel(parent)
	}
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
		if sent.Load() {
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

// CloseIdleConnections is called by http.Client's method of the same name.
func (t storeTransport) CloseIdleConnections() {
	t.baseline.CloseIdleConnections()
	t.forPlans.CloseIdleConnections()
}
