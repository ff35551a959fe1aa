package front

import (
	"math"
	"time"

	"golang.org/x/net/http2"
)

// This is how an HTTP/2 caller is asked to reconnect. Everything but seeOff needs the pair's lock.

// busyFor is how long a caller counts as busy after it has had two calls open at once.
const busyFor = time.Second

// urgency is what a caller that is not gRPC must be doing to be sent away. At any GOAWAY, some fail the calls
// that they have open, or have yet to write. A busy one that has none open may only be late with its writes.
type urgency int

const (
	staying urgency = iota
	ifIdle          // it has no call open, and is not busy
	atALull         // it has no call open
	atOnce
)

// seeOff returns once the caller has been sent away, or the backend will say no more.
func (h *http2Pair) seeOff() {
	select {
	case <-h.leave:
	case <-h.silent:
		return
	}
	urge := func(u urgency) { h.act(func() { h.urgency = max(h.urgency, u); h.sendAway() }) }
	h.act(func() { h.rested = time.AfterFunc(busyFor, func() { urge(ifIdle) }) })
	defer h.rested.Stop()
	urge(ifIdle)
	lull := time.Duration(h.lull.Load())
	defer time.AfterFunc(lull, func() { urge(atALull) }).Stop()
	defer time.AfterFunc(lull*3/2, func() { urge(atOnce) }).Stop()
	select {
	case <-h.sentAway:
	case <-h.silent:
		return
	}
	select {
	case <-time.After(leaveWithin):
		h.act(h.dismiss)
	case <-h.silent:
	}
}

// sendAway asks a caller that should leave to open no more streams here. Those on their way are still served.
func (h *http2Pair) sendAway() {
	needs := ifIdle
	switch {
	case h.urgency == staying:
		return
	case h.carriesGRPC:
	case len(h.streams) > 0:
		needs = atOnce
	case time.Since(h.overlapped) < busyFor:
		needs = atALull
		h.rested.Reset(busyFor - time.Since(h.overlapped))
	}
	if h.urgency >= needs && h.backendGreeted && h.served == math.MaxInt32 && !isClosed(h.sentAway) {
		_ = h.toCaller.WriteGoAway(h.served, http2.ErrCodeNo, nil)
		close(h.sentAway)
	}
}

// dismiss names the last stream to an idle caller that has stayed after sendAway. Some read nothing
// while idle, and repeat their next call elsewhere only if they then find its stream over the last.
// gRPC leaves by itself, and could not repeat a large call.
func (h *http2Pair) dismiss() {
	if h.served == math.MaxInt32 && len(h.streams) == 0 && !h.carriesGRPC {
		h.served, h.dismissed = h.newest, true
		_ = h.toCaller.WriteGoAway(h.served, http2.ErrCodeNo, nil)
	}
}
