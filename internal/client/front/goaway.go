package front

import (
	"math"
	"time"

	"golang.org/x/net/http2"
)

// This is how an HTTP/2 caller is asked to reconnect. Everything but seeOff needs the pair's lock.

// busyFor is how long a caller counts as busy after it has had two calls open at once.
const busyFor = time.Second

// keepAlive is how long httpx, which reads nothing while idle, may still use an idle connection.
const keepAlive = 5 * time.Second

// The data of the front's own pings. A caller may read the first along with its last answer, so only
// a reply to the second shows that it reads while idle.
var firstPing, secondPing = [8]byte([]byte("ebbping1")), [8]byte([]byte("ebbping2"))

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
	urge := func(u urgency) { h.act(func() { h.urgency = max(h.urgency, u); h.sound() }) }
	h.act(func() {
		// Right behind an answer, a GOAWAY crosses no call of a caller that makes one at a time. So that is awaited first.
		h.urgency, h.rested = ifIdle, time.AfterFunc(busyFor, func() { urge(ifIdle) })
		if h.carriesGRPC {
			h.sendAway()
		}
	})
	defer h.rested.Stop()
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

// sound is sendAway for when no answer is leaving. Some callers read nothing while idle, and fail their next call if
// they then find only a warning. So an idle one is pinged, and warned at its reply or behind its next answer.
// If it stays silent for keepAlive, both GOAWAYs go together.
func (h *http2Pair) sound() {
	if h.carriesGRPC || len(h.streams) > 0 {
		h.sendAway()
		return
	}
	if h.silence != nil || !h.isDue() {
		return
	}
	_ = h.toCaller.WritePing(false, firstPing)
	newest := h.newest
	h.awaited.Add(1)
	h.silence = time.AfterFunc(max(leaveWithin, min(h.silentFor, time.Duration(h.lull.Load())/2)), func() {
		defer h.awaited.Add(-1)
		h.act(func() {
			if h.silence = nil; h.newest != newest {
				h.sound()
			} else if h.isDue() {
				h.sendAway()
				h.dismiss()
			}
		})
	})
}

// takeReply reports whether a ping is the reply to one of sound's, and acts on it.
func (h *http2Pair) takeReply(f *http2.PingFrame) bool {
	switch {
	case !f.IsAck() || f.Data != firstPing && f.Data != secondPing:
		return false
	case f.Data == secondPing:
		h.sendAway()
	case h.silence != nil && h.isDue():
		_ = h.toCaller.WritePing(false, secondPing)
	}
	return true
}

// sendAway asks a caller that should leave to open no more streams here. Those on their way are still served.
func (h *http2Pair) sendAway() {
	if h.isDue() {
		h.toCaller.tie() // httpx reads no record past its answer's last.
		_ = h.toCaller.WriteGoAway(h.served, http2.ErrCodeNo, nil)
		close(h.sentAway)
		if h.silence != nil && h.silence.Stop() {
			h.awaited.Add(-1)
		}
	}
}

// isDue reports whether the caller should be sent away now. If it is only too busy, it is looked at again.
func (h *http2Pair) isDue() bool {
	needs := ifIdle
	switch {
	case h.urgency == staying:
		return false
	case h.carriesGRPC:
	case len(h.streams) > 0:
		needs = atOnce
	case time.Since(h.overlapped) < busyFor:
		needs = atALull
		h.rested.Reset(busyFor - time.Since(h.overlapped))
	}
	return h.urgency >= needs && h.backendGreeted && h.served == math.MaxInt32 && !isClosed(h.sentAway)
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
