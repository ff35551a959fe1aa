package front

import (
	"bytes"
	"math"
	"time"

	"golang.org/x/net/http2"
)

// Node's HTTP/2 client finishes its open calls after a GOAWAY, but fails those that it has made and has yet to write.
// It makes calls as it reads answers, and soon after. So it is warned while it waits for an answer, and ahead of that answer.

// A caller has hushed once it has replied to quietRounds pings in a row, roundGap apart, with no new call.
// One whose calls do not wait for answers never does, so its answers wait for mostRounds or for longestHush at most.
const (
	quietRounds, mostRounds = 3, 12
	roundGap, longestHush   = 5 * time.Millisecond, 250 * time.Millisecond
)

var hushPing = [8]byte([]byte("ebbping3"))

// takesWarningAhead judges a caller by its first settings. The libraries that may fail open calls at a GOAWAY,
// Python's h2 and the JDK's, always state a frame size. Node does not.
func takesWarningAhead(first *http2.SettingsFrame) bool {
	_, stated := first.Value(http2.SettingMaxFrameSize)
	return !stated
}

// warnsAhead needs the pair's lock.
func (h *http2Pair) warnsAhead() bool { return h.takesAhead && !h.carriesGRPC }

// warnHushed keeps all that the caller is owed back until it has hushed, and sends a GOAWAY first. It must not have the pair's lock.
func (h *http2Pair) warnHushed() {
	h.toCaller.sending.Lock()
	defer h.toCaller.sending.Unlock()
	if !h.toCaller.begun { // The backend's settings must be the first frame.
		h.toCaller.flushLocked()
	}
	limit := time.After(h.hushFor)
	for round, quiet, newest := 1, 0, h.newestStream(); h.sounds(limit); round++ {
		if now := h.newestStream(); now != newest {
			quiet, newest = 0, now
		} else {
			quiet++
		}
		if quiet == quietRounds || round == mostRounds {
			break
		}
		time.Sleep(roundGap)
	}
	h.mu.Lock()
	warned := h.served != math.MaxInt32 // by the backend, and a later GOAWAY may not name a higher stream
	h.mu.Unlock()
	if !warned {
		h.overtake(func(out *http2.Framer) error { return out.WriteGoAway(math.MaxInt32, http2.ErrCodeNo, nil) })
	}
}

// sounds reports whether the caller replies to a ping within the limit.
func (h *http2Pair) sounds(limit <-chan time.Time) bool {
	h.overtake(func(out *http2.Framer) error { return out.WritePing(false, hushPing) })
	select {
	case <-h.replied:
		return true
	case <-limit:
	case <-h.wanted.Done():
	}
	return false
}

// overtake sends a frame ahead of those that are pending. A failure is left for the connection's reader to notice.
func (h *http2Pair) overtake(write func(*http2.Framer) error) {
	var frame bytes.Buffer
	_ = write(http2.NewFramer(&frame, nil))
	_, _ = frame.WriteTo(h.caller)
}

func (h *http2Pair) newestStream() uint32 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.newest
}
