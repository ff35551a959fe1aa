package conduit

import (
	"context"
	"errors"
	"maps"
	"math"
	"sync"
	"sync/atomic"

	"github.com/lanternfeed/ebb/internal/host/admission"
	"github.com/lanternfeed/ebb/internal/host/busy"
)

// whole is the id of the call that a connection is counted as, where its own calls cannot be told apart.
const whole = 0

// calls is what has been read of one connection's calls, by the goroutines of its two directions.
// Each notes a message before it passes its last byte on, so the other has the note before any answer.
type calls struct {
	counter *busy.Counter
	// With slots, a call may wait, until ctx ends.
	slots *admission.Slots
	ctx   context.Context
	// secure is whether the caller speaks TLS.
	secure bool
	rest   *rest

	// protocol is how to read what follows, once the connection has left HTTP/1.
	protocol atomic.Pointer[protocol]
	// http1 says that the backend may take what the caller sends for HTTP/1, whether or not it can be read.
	http1 atomic.Bool
	// credit is what an HTTP/2 server has added to the connection's window, less the data that it has been sent.
	credit atomic.Int64
	// held is the HTTP/2 stream that waits for a slot, or 0. Whoever clears it settles whether it is sent.
	held atomic.Uint32

	mu sync.Mutex
	// open is by stream in HTTP/2. HTTP/1's requests are numbered from 1.
	open   map[uint32]call
	closed bool
}

type call struct {
	*busy.Call
	method method
	slot   *admission.Call
	// sent is whether an HTTP/2 caller has ended its side of the stream.
	sent bool
}

// finish ends a call whose answer is whole.
func (k call) finish(refused bool) {
	if refused {
		k.slot.MaybeRefused()
	} else {
		k.slot.Answered()
	}
	k.End()
}

// protocol reads each direction of a connection to its end.
type protocol struct{ requests, responses func(*calls, *tap) error }

// opaque counts a connection as one stream, on which any bytes are a question or an answer.
var opaque = protocol{
	requests:  (*calls).unreadRequests,
	responses: func(c *calls, t *tap) error { return t.skip(math.MaxUint64, c.get(whole).Answered) },
}

func (c *calls) readRequests(t *tap) error {
	return c.fallBack(t, c.http1Requests(t), opaque.requests)
}

func (c *calls) readResponses(t *tap) error {
	return c.fallBack(t, c.http1Responses(t), opaque.responses)
}

// fallBack carries on where a parser has given up.
func (c *calls) fallBack(t *tap, err error, rest func(*calls, *tap) error) error {
	if !errors.Is(err, errUnreadable) {
		return err
	}
	t.hold = nil
	c.switchTo(&opaque, whole)
	return rest(c, t)
}

// switchTo gives up the open calls for one, of the given id, in another protocol.
func (c *calls) switchTo(p *protocol, id uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.protocol.Load() != p {
		c.removeLocked(0, (*busy.Call).Drop)
		c.beginLocked(id, ordinary)
		c.protocol.Store(p)
	}
}

func (c *calls) begin(id uint32, m method) call {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.beginLocked(id, m)
}

func (c *calls) beginLocked(id uint32, m method) call {
	if _, known := c.open[id]; !known && !c.closed && c.protocol.Load() != &opaque {
		if c.open == nil {
			c.open = map[uint32]call{}
		}
		slot := c.slots.Baseline()
		c.open[id] = call{Call: c.counter.BeginWith(slot), method: m, slot: slot}
	}
	return c.getLocked(id)
}

// get returns a call that has ended for an id that is not open.
func (c *calls) get(id uint32) call {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.getLocked(id)
}

func (c *calls) getLocked(id uint32) call {
	if k, ok := c.open[id]; ok {
		return k
	}
	return call{Call: new(busy.Call)}
}

// take is get for a call that is about to end.
func (c *calls) take(id uint32) call {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer delete(c.open, id)
	return c.getLocked(id)
}

// markSent is get for a call whose caller will send no more.
func (c *calls) markSent(id uint32) call {
	c.mu.Lock()
	defer c.mu.Unlock()
	if k, ok := c.open[id]; ok {
		k.sent = true
		c.open[id] = k
	}
	return c.getLocked(id)
}

// isSendingBelow reports whether the caller may have more to send for a call with a lesser id.
func (c *calls) isSendingBelow(id uint32) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for other, k := range c.open {
		if other < id && !k.sent {
			return true
		}
	}
	return false
}

// dropAbove drops the calls with greater ids.
func (c *calls) dropAbove(id uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.removeLocked(id+1, (*busy.Call).Drop)
}

// close notes that no more answers can come.
func (c *calls) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	c.removeLocked(0, (*busy.Call).Abandon)
}

func (c *calls) removeLocked(from uint32, end func(*busy.Call)) {
	maps.DeleteFunc(c.open, func(id uint32, k call) bool {
		if id >= from {
			end(k.Call)
		}
		return id >= from
	})
}

// none reports whether no call is open. One that is silent may still be in mid-answer.
func (c *calls) none() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.open) == 0
}
