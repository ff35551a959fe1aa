package front

import (
	"math"
	"time"

	"golang.org/x/net/http2"
)

// This is how an HTTP/2 caller is asked to reconnect. Everything but seeOff needs the pair's lock.

// seeOff returns once the caller has been sent away, or the backend will say no more.
func (h *http2Pair) seeOff() {
	select {
	case <-h.leave:
	case <-h.silent:
		return
	}
	h.act(func() { h.leaving = true; h.sendAway() })
	defer time.AfterFunc(time.Duration(h.lull.Load()), func() { h.act(func() { h.overdue = true; h.sendAway() }) }).Stop()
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
// It spares a busy one that is not gRPC: at any GOAWAY, some fail the calls that they have open, or have yet to write.
func (h *http2Pair) sendAway() {
	due := h.leaving && (h.overdue || h.carriesGRPC || len(h.streams) == 0)
	if due && h.backendGreeted && h.served == math.MaxInt32 && !isClosed(h.sentAway) {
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
