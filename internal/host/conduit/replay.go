package conduit

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// mostReplayed is the longest request that is kept to be sent again.
const mostReplayed = 16 << 20

// end is one of a pair's two connections. The backend's can be replaced by another, on which a refused HTTP/1 request is sent again.
type end struct {
	// wasReset is set by a Write that met a reset. The kernel reports one only once, so Read then sees a clean end.
	wasReset atomic.Bool
	// ahead was read before the pair was made.
	ahead []byte

	// writing is held over each write, so that the rest of a request follows its replay. It is taken before mu.
	writing sync.Mutex

	mu      sync.Mutex
	current net.Conn
	// request is what has been written of the one request that awaits its answer, or nil if that cannot be sent again.
	request *recording
}

func (e *end) conn() net.Conn {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.current
}

func (e *end) Read(b []byte) (int, error) { return e.conn().Read(b) }

func (e *end) Write(b []byte) (int, error) {
	e.writing.Lock()
	defer e.writing.Unlock()
	n, err := e.conn().Write(b)
	if errors.Is(err, syscall.ECONNRESET) {
		e.wasReset.Store(true)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.request == nil || e.request.size+len(b) > mostReplayed {
		e.request = nil
		return n, err
	}
	// A server that refuses a request may close without reading it. The other direction finds out which it was.
	e.request.add(b)
	return len(b), nil
}

// record keeps the request that is about to be written, of which begun has been written already.
func (e *end) record(begun []byte) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.request = new(recording)
	e.request.add(begun)
}

// settle gives up sending the present request again, and returns the connection.
func (e *end) settle() net.Conn {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.request != nil {
		e.request.release()
		e.request = nil
	}
	return e.current
}

func (e *end) mayReplay() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.request != nil
}

// replay sends the recorded request on a new connection, since servers often close the one on which they refuse.
// If it reports false, the old connection is as it was, or the caller has left.
func (e *end) replay(ctx context.Context, dial func(context.Context) (net.Conn, error)) bool {
	fresh, err := dial(ctx)
	if err != nil {
		return false
	}
	if ResetUnlessEnded(fresh); !e.mayReplay() {
		_ = fresh.Close()
		return false
	}
	reset(e.conn()) // This ends a write that the server was not reading.
	e.writing.Lock()
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.request == nil {
		e.writing.Unlock()
		_ = fresh.Close()
		return false
	}
	e.current = fresh
	e.wasReset.Store(false)
	go func(request []byte) { // The answer may come before all of it has been read.
		defer e.writing.Unlock()
		_, err := fresh.Write(request)
		e.wasReset.Store(errors.Is(err, syscall.ECONNRESET))
	}(e.request.bytes())
	return true
}
