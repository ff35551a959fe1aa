package conduit

import (
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

// errStale ends both directions of a pair whose caller has begun a call, none of which has been passed on, after the backend's idle close.
var errStale = errors.New("the backend has closed the idle connection")

// rest watches an HTTP/1 connection between two calls. The backend's idle close and the caller's next call may both be
// waiting here, as after a pause. Directly the caller would have seen the close in time, and connected again. So the
// conduit does that for it, whichever of the two it reads first. No byte is ever sent twice.
//
// The direction of requests decides, since only it can know that it has read nothing. A nil rest only reads.
type rest struct {
	caller, backend net.Conn

	mu sync.Mutex
	// These are set while each direction waits behind a whole message that keeps the connection, to the id of its call.
	asked, answered uint32
	// decided is set while the direction of answers waits for the other, which closes it.
	decided chan struct{}
	stale   bool
}

func (r *rest) isIdleLocked() bool { return r.asked != 0 && r.asked == r.answered }

// awaitRequest returns once a byte can be parsed. behind is the id of the last request, or 0 if that does not keep the connection.
func (r *rest) awaitRequest(t *tap, behind uint32) error {
	if r == nil || behind == 0 || t.parsed < len(t.buf) {
		return t.await()
	}
	r.mu.Lock()
	r.asked = behind
	r.mu.Unlock()
	_ = t.await()
	if r.decide(t) {
		return errStale
	}
	return t.await()
}

func (r *rest) decide(t *tap) (stale bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	begun := t.parsed < len(t.buf)
	if r.decided != nil {
		defer close(r.decided)
		if _ = r.caller.SetReadDeadline(time.Time{}); errors.Is(t.readErr, os.ErrDeadlineExceeded) {
			t.readErr, begun = nil, begun || hasUnread(socket(r.caller))
		}
	}
	r.stale = begun && r.isIdleLocked() && HasLeft(r.backend)
	r.asked, r.decided = 0, nil
	return r.stale
}

// awaitAnswer is awaitRequest for the other direction. What the backend says unasked before its close, such as a 408, is dropped with it.
func (r *rest) awaitAnswer(t *tap, behind uint32) error {
	if r == nil || behind == 0 || t.parsed < len(t.buf) {
		return t.await()
	}
	r.mu.Lock()
	r.answered = behind
	r.mu.Unlock()
	err := t.await()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.isIdleLocked() && !errors.Is(err, os.ErrDeadlineExceeded) && t.writeErr == nil {
		decided := make(chan struct{})
		r.decided = decided
		_ = r.caller.SetReadDeadline(time.Now())
		r.mu.Unlock()
		<-decided
		r.mu.Lock()
	}
	if r.answered = 0; r.stale {
		return errStale
	}
	return err
}
