package transport

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// maxCrowd is the most connections that a gRPC or HTTP port keeps, however many files are allowed.
const maxCrowd = 1 << 14

// crowd is a listener that keeps to a quarter of the process's files, so that the other ports and the
// disk have theirs. To take one more connection it closes the one that it has left longest without a
// word. Were it to refuse the new one, those that leak connections would shut everyone else out.
type crowd struct {
	net.Listener
	limit int
	turns atomic.Uint64

	mu     sync.Mutex
	guests map[*guest]struct{}
}

func newCrowd(l net.Listener, files uint64) *crowd {
	return &crowd{Listener: l, limit: int(min(files/4, maxCrowd)), guests: map[*guest]struct{}{}}
}

func (c *crowd) Accept() (net.Conn, error) {
	conn, err := c.Listener.Accept()
	if err != nil {
		return nil, err
	}
	g := &guest{stream: conn.(stream), of: c}
	g.turn.Store(c.turns.Add(1))
	if stale := c.admit(g); stale != nil {
		_ = stale.Close()
	}
	return g, nil
}

// admit returns the guest that must make room, if any.
func (c *crowd) admit(g *guest) (stale *guest) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.guests) >= c.limit {
		for other := range c.guests {
			if stale == nil || other.turn.Load() < stale.turn.Load() {
				stale = other
			}
		}
	}
	c.guests[g] = struct{}{}
	return stale
}

// stream is a *net.TCPConn, except on virtual time.
type stream interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

type guest struct {
	stream
	of   *crowd
	turn atomic.Uint64 // of its last Write
}

func (g *guest) Write(p []byte) (int, error) {
	g.turn.Store(g.of.turns.Add(1))
	return g.stream.Write(p)
}

func (g *guest) Close() error {
	g.of.mu.Lock()
	delete(g.of.guests, g)
	g.of.mu.Unlock()
	return g.stream.Close()
}

// wrapping is a listener whose connections are wrapped.
type wrapping struct {
	net.Listener
	wrap func(net.Conn) net.Conn
}

func (l wrapping) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.wrap(conn), nil
}
