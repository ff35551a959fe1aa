package conduit

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternfeed/ebb/transport"
)

// A dial that the backend has not answered is joined by another after firstRedial, or after
// redialTrips times the quickest one so far. The waits double up to lastRedial.
const firstRedial, redialTrips, lastRedial = 2 * time.Millisecond, 4, 256 * time.Millisecond

// Redialer is for one who makes callers reconnect. Together they may fill the backend's listen queue for
// a moment, and the kernel would take a second to ask again. The zero value is ready.
type Redialer struct {
	quickest atomic.Int64 // a time.Duration, or zero before the first dial
}

// DialFor is the function of that name, but asks again soon.
func (r *Redialer) DialFor(ctx context.Context, via transport.Config, backend string, caller net.Conn, stalled func() (over func())) (Dialed, error) {
	var queued bool
	dialed, err := whileWaiting(ctx, caller, stalled, func(ctx context.Context, first *dialing) (net.Conn, error) {
		type result struct {
			conn net.Conn
			err  error
		}
		results := make(chan result)
		dial := func(show func(syscall.RawConn), decisive bool) {
			began := time.Now()
			conn, err := via.DialBackendShowing(ctx, backend, show)
			if err != nil && !decisive {
				return
			}
			if took, quickest := int64(time.Since(began)), r.quickest.Load(); err == nil && (quickest == 0 || took < quickest) {
				r.quickest.Store(took)
			}
			select {
			case results <- result{conn, err}:
			case <-ctx.Done():
				if err == nil {
					_ = Release(conn)
				}
			}
		}
		quickest := time.Duration(r.quickest.Load())
		go dial(first.show, true)
		for wait := max(firstRedial, redialTrips*quickest); ; wait *= 2 {
			var again <-chan time.Time
			if quickest > 0 && wait <= lastRedial {
				again = time.After(wait)
			}
			select {
			case got := <-results:
				return got.conn, got.err
			case <-ctx.Done():
				return nil, ctx.Err()
			case <-again:
			}
			if first.unanswered() {
				queued = true
				go dial(func(syscall.RawConn) {}, false)
			}
		}
	})
	dialed.Queued = queued
	return dialed, err
}
