package fault

import (
	"bufio"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/transport"
)

const (
	// A write is stamped with its length, when it was sent and how long it travels.
	stampBytes = 4 + 8 + 4
	// maxDrift is how fast two machines' clocks may part: one in this many.
	maxDrift = 10_000
)

// Distance is how long each write takes to reach the other end: Delay, and an even draw of up
// to Jitter. Both ends of a connection must have it.
//
// A write goes to the kernel at once, and its reader is kept from it until it is due. So, as on
// a real network, what was sent does not depend on the sender's being idle or alive, and a busy
// reader finds it at its first look at the network after it has arrived.
type Distance struct{ Delay, Jitter time.Duration }

// Apply returns c with every connection that it dials or accepts at this distance, beneath c's own Wrap.
func (d Distance) Apply(c transport.Config) transport.Config {
	if d == (Distance{}) {
		return c
	}
	above := c.Wrap
	// TCP's handshake takes the dialer two trips, and the listener three.
	c.WrapAccepted = func(conn net.Conn) net.Conn { return d.wrap(conn, 3) }
	c.Wrap = func(conn net.Conn, addr string) net.Conn {
		if conn = d.wrap(conn, 2); above != nil {
			return above(conn, addr)
		}
		return conn
	}
	return c
}

func (d Distance) wrap(conn net.Conn, tripsToOpen time.Duration) net.Conn {
	c := &farConn{Conn: conn, Distance: d, open: mono.Now().Add(tripsToOpen * d.Delay), in: bufio.NewReader(conn)}
	if peer, ok := conn.RemoteAddr().(*net.TCPAddr); ok && !peer.IP.IsLoopback() {
		c.clock = &farClock{ahead: math.MaxInt64 / 2}
	}
	return c
}

// farConn is one end of a connection at a distance. A read may outlast its deadline, or a Close, by one trip.
type farConn struct {
	net.Conn
	Distance
	open mono.Time

	in *bufio.Reader
	// arrived is how much is left of the write that has last fallen due.
	arrived int
	// clock is nil if the peer has this machine's.
	clock *farClock
}

var stamped = sync.Pool{New: func() any { return new([]byte) }}

func (c *farConn) Write(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	now, le := mono.Now(), binary.LittleEndian
	travels := max(0, c.open.Sub(now)) + c.Delay + rand.N(c.Jitter+1)
	buf := stamped.Get().(*[]byte)
	defer stamped.Put(buf)
	*buf = append(le.AppendUint32(le.AppendUint64(le.AppendUint32((*buf)[:0], uint32(len(p))), uint64(now)), uint32(travels)), p...)
	n, err := c.Conn.Write(*buf)
	return max(0, n-stampBytes), err
}

func (c *farConn) Read(p []byte) (int, error) {
	for c.arrived == 0 {
		stamp, err := c.in.Peek(stampBytes)
		if err != nil {
			if !errors.Is(err, os.ErrDeadlineExceeded) && !errors.Is(err, net.ErrClosed) {
				awaitPoll(mono.Now().Add(c.Delay)) // The peer's end travels too.
			}
			return 0, err
		}
		awaitPoll(c.due(stamp))
		c.admit(stamp)
	}
	// Whatever else is due comes in the same read, as it would from the kernel.
	for n := 0; ; {
		more, err := c.in.Read(p[n:min(len(p), n+c.arrived)])
		n, c.arrived = n+more, c.arrived-more
		if err != nil || c.arrived > 0 || n == len(p) || c.in.Buffered() <= stampBytes {
			return n, err
		}
		stamp, _ := c.in.Peek(stampBytes)
		if c.due(stamp) > mono.Now() {
			return n, nil
		}
		c.admit(stamp)
	}
}

func (c *farConn) due(stamp []byte) mono.Time {
	sent := mono.Time(binary.LittleEndian.Uint64(stamp[4:]))
	if c.clock != nil {
		sent = c.clock.here(sent, mono.Now())
	}
	return sent.Add(time.Duration(binary.LittleEndian.Uint32(stamp[12:])))
}

func (c *farConn) admit(stamp []byte) {
	c.arrived = int(binary.LittleEndian.Uint32(stamp))
	_, _ = c.in.Discard(stampBytes) // Peek has shown that it is there.
}

// farClock reads another machine's clock by the quickest of its recent writes.
type farClock struct {
	// ahead is how far this clock is ahead of that one, the real network's delay included.
	ahead time.Duration
	seen  mono.Time
}

// here is when a write that was stamped there would have been read here, with no distance added.
func (c *farClock) here(sent, now mono.Time) mono.Time {
	c.ahead, c.seen = min(c.ahead+now.Sub(c.seen)/maxDrift, now.Sub(sent)), now
	return sent.Add(c.ahead)
}
