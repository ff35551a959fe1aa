package front

import (
	"context"
	"math"
	"time"

	"github.com/lanternfeed/ebb/internal/host/conduit"
)

// longestStay is under the 30 s after which Kubernetes kills by default.
const longestStay = 20 * time.Second

// Drain stops extra work, asks the callers that are connected to reconnect once they have their
// answers, and returns when no request has been in hand for quiet, or when ctx ends. New connections
// are still served, since a load balancer learns late, and the service beside a sidecar is draining too.
// They are asked to reconnect later: see afterStay.
func (f *Front) Drain(ctx context.Context, quiet time.Duration) {
	f.Client.SetOff(true)
	if end, ok := ctx.Deadline(); ok {
		f.drainEnd.Store(&end)
		f.fitLull()
	}
	f.drain()
	f.load.AwaitQuiet(ctx, quiet)
	if ctx.Err() == nil && f.lateHTTP2.Load() > 0 { // HTTP/1 has no way to tell an idle caller.
		f.makeLastCall()
		f.load.AwaitQuiet(ctx, quiet)
	}
	for ctx.Err() == nil && (f.awaited.Load() > 0 || f.delivering()) {
		f.load.AwaitQuiet(ctx, quiet)
	}
}

// afterStay sends away a caller that came during the drain, after longestStay, half of the time left, or the last call.
// It is not sooner because a sidecar's caller can only come back, and each GOAWAY may cost it calls.
func (f *Front) afterStay(sendAway func()) (stop func()) {
	until := f.lastCall
	if until.Err() != nil { // It came after the last call.
		until = context.Background()
	}
	stay, cancel := context.WithTimeout(until, min(longestStay, f.timeLeft()/2))
	callOff := context.AfterFunc(stay, func() { f.fitLull(); sendAway() })
	return func() { callOff(); cancel() }
}

// fitLull shortens the lull, so that a busy caller who should leave now is told before the drain ends.
func (f *Front) fitLull() { f.lull.Store(int64(min(longestLull, f.timeLeft()/2))) }

func (f *Front) timeLeft() time.Duration {
	if end := f.drainEnd.Load(); end != nil {
		return time.Until(*end)
	}
	return math.MaxInt64
}

// delivering reports whether an answer has yet to reach a slow caller.
func (f *Front) delivering() bool {
	for key := range f.visitors.Range {
		if conduit.Undelivered(key.(*visitor).caller.Conn) {
			return true
		}
	}
	return false
}
