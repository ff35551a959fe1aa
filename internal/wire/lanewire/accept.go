package lanewire

import (
	"errors"
	"net"
	"sync"
	"time"
)

// acceptPause is the wait after a failed accept, such as when files run out.
const acceptPause = 20 * time.Millisecond

// Acceptor serves connections and closes them all when it is closed. The zero
// value is ready.
type Acceptor struct {
	mu     sync.Mutex
	open   map[closer]struct{}
	closed bool
	active sync.WaitGroup
}

type closer interface{ Close() error }

// Serve runs serve for each connection on l, and returns once l is closed.
func (a *Acceptor) Serve(l net.Listener, serve func(net.Conn)) {
	if !a.track(l) {
		return
	}
	defer a.forget(l)
	for {
		conn, err := l.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(acceptPause)
		case a.track(conn):
			go func() {
				defer a.forget(conn)
				serve(conn)
			}()
		}
	}
}

func (a *Acceptor) track(c closer) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.closed {
		_ = c.Close()
		return false
	}
	if a.open == nil {
		a.open = map[closer]struct{}{}
	}
	a.open[c] = struct{}{}
	a.active.Add(1)
	return true
}

func (a *Acceptor) forget(c closer) {
	_ = c.Close()
	a.mu.Lock()
	delete(a.open, c)
	a.mu.Unlock()
	a.active.Done()
}

// Close closes every listener and connection, and waits for their readers.
func (a *Acceptor) Close() {
	a.mu.Lock()
	a.closed = true
	for c := range a.open {
		_ = c.Close()
	}
	a.mu.Unlock()
	a.active.Wait()
}
