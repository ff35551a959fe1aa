package conduit

import (
	"errors"
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/host/busy"
	"github.com/lanternfeed/ebb/internal/host/ration"
)

// whole is the id of the call that a connection is counted as, where its own calls cannot be told apart.
const whole = 0

// calls is what has been read of one connection's calls, by the goroutines of its two directions.
// Each notes a message before it passes its last byte on, so the other has the note before any answer.
type calls struct {
	counter  *busy.Counter
	headroom *ration.Headroom
	// secure is whether the caller speaks TLS.
	secure bool
	rest   *rest

	// protocol is how to read what follows, once the connection has left HTTP/1.
	protocol atomic.Pointer[protocol]
	// http1 says that the backend may take what the caller sends for HTTP/1, whether or not it can be read.
	http1 atomic.Bool

	mu sync.Mutex
	// open is by stream in HTTP/2. HTTP/1's requests are numbered from 1.
	open   map[uint32]call
	closed bool
}

type call struct {
	*busy.Call
	method method
	ticket ration.Ticket
}

// finish ends a call that has been taken, and whose answer is whole.
func (k call) finish(outcome ration.Outcome) {
	k.ticket.End(time.Now(), outcome)
	k.End()
}

// cut ends a call that has been taken, and will get no whole answer.
func (k call) cut(end func(*busy.Call)) {
	k.ticket.End(time.Now(), ration.Unknown)
	end(k.Call)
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
		c.open[id] = call{Call: c.counter.Begin(), method: m, ticket: c.headroom.Baseline(time.Now())}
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

// route notes what an open call asks for.
func (c *calls) route(id uint32, method, target []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if k, ok := c.open[id]; ok {
		k.ticket = k.ticket.On(ration.RouteOf(method, target))
		c.open[id] = k
	}
}

// judge notes how the backend has ended a call, which stays open until its answer is known to be whole.
func (c *calls) judge(id uint32, outcome ration.Outcome) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if k, ok := c.open[id]; ok {
		k.ticket.End(time.Now(), outcome)
		k.ticket = ration.Ticket{}
		c.open[id] = k
	}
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
			k.cut(end)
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
