package front

import "sync"

// tenure settles between an HTTP/1 connection's two readers whether its backend's end is closed for a hold or
// used for another request. So no request is sent where its answer cannot come back. It is safe for concurrent use.
type tenure struct {
	mu       sync.Mutex
	unjudged int  // requests that have begun, and whose answers have not begun to leave
	yielded  bool // the backend's end has been closed
	stranded bool // a request has begun since
}

// begin notes a request's first byte, and reports whether it may be sent and whether it is pipelined.
func (t *tenure) begin() (send, pipelined bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unjudged++
	t.stranded = t.yielded
	return !t.yielded, t.unjudged > 1
}

// yield reports whether a hold may close the backend's end, which it may not with another request on it.
func (t *tenure) yield() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.yielded = t.unjudged == 1
	return t.yielded
}

// judged notes that an answer is about to leave, and reports whether no request is behind it.
func (t *tenure) judged() (alone, yielded bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unjudged--
	return t.unjudged == 0, t.yielded
}

func (t *tenure) hasStranded() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.stranded
}
