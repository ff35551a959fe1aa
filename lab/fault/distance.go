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
	// A write is stamped with its length, when it was sent, how long it travels and its sender's zone.
	stampBytes = 4 + 8 + 4 + 1
	// NoZone is the zone of an end that is at no distance from any zone.
	NoZone = -1
	// maxDrift is how fast two machines' clocks may part: one in this many.
	maxDrift = 10_000
	// TCP's handshake takes the dialer two trips, and the listener three.
	dialerTrips, listenerTrips = 2, 3
)

// Distance is how long each write takes to reach the other end: Delay, and an even draw of up
// to Jitter. Both ends of a connection must have it.
//
// A write goes to the kernel at once, and its reader is kept from it until it is due. So, as on
// a real network, what was sent does not depend on the sender's being idle or alive, and a busy
// reader finds it at its first look at the network after it has arrived.
type Distance struct {
	Delay, Jitter time.Duration
	// Zoned says that there are zones. A write from another zone than this end's then takes BetweenZones longer.
	Zoned        bool
	Zone         int
	BetweenZones time.Duration
	// Callers, if set, learns the zone of each accepted connection's peer.
	Callers *Zones
}

// Zones knows the zones of connections' peers. The zero value is ready.
type Zones struct{ byAddr sync.Map }

// Of gives the zone of the peer at a remote address, once something has been read from it.
func (z *Zones) Of(remote net.Addr) (zone int, known bool) {
	found, _ := z.byAddr.Load(remote.String())
	zone, known = found.(int)
	return zone, known
}

// Apply returns c with every connection that it dials or accepts at this distance, beneath c's own Wrap.
func (d Distance) Apply(c transport.Config) transport.Config {
	if d.Delay == 0 && d.Jitter == 0 && !d.Zoned {
		return c
	}
	above := c.Wrap
	c.WrapAccepted = func(conn net.Conn) net.Conn { return d.wrap(conn, listenerTrips) }
	c.Wrap = func(conn net.Conn, addr string) net.Conn {
		if conn = d.wrap(conn, dialerTrips); above != nil {
			return above(conn, addr)
		}
		return conn
	}
	return c
}

func (d Distance) wrap(conn net.Conn, tripsToOpen time.Duration) net.Conn {
	c := &farConn{Conn: conn, Distance: d, made: mono.Now(), tripsToOpen: tripsToOpen, in: bufio.NewReader(conn)}
	if tripsToOpen == dialerTrips {
		c.Callers = nil
	}
	if peer, ok := conn.RemoteAddr().(*net.TCPAddr); ok && !peer.IP.IsLoopback() {
		c.clock = &farClock{ahead: math.MaxInt64 / 2}
	}
	return c
}

// farConn is one end of a connection at a distance. A read may outlast its deadline, or a Close, by one trip.
type farConn struct {
	net.Conn
	Distance
	made        mono.Time
	tripsToOpen time.Duration

	in *bufio.Reader
	// arrived is how much is left of the write that has last fallen due.
	arrived int
	// clock is nil if the peer has this machine's.
	clock *farClock
	// introduced is set once Callers has the peer.
	introduced bool
}

var stamped = sync.Pool{New: func() any { return new([]byte) }}

func (c *farConn) Write(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	now, le := mono.Now(), binary.LittleEndian
	travels := max(0, c.made.Add(c.tripsToOpen*c.Delay).Sub(now)) + c.Delay + rand.N(c.Jitter+1)
	buf := stamped.Get().(*[]byte)
	defer stamped.Put(buf)
	*buf = le.AppendUint32(le.AppendUint64(le.AppendUint32((*buf)[:0], uint32(len(p))), uint64(now)), uint32(travels))
	*buf = append(append(*buf, byte(c.Zone)), p...)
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
	if from := zoneOf(stamp); from != c.Zone && from != NoZone && c.Zone != NoZone {
		// The sender does not know where this end is, so its handshake is counted here.
		sent = max(sent, c.made.Add((dialerTrips+listenerTrips-c.tripsToOpen)*c.BetweenZones)).Add(c.BetweenZones)
	}
	return sent.Add(time.Duration(binary.LittleEndian.Uint32(stamp[12:])))
}

func zoneOf(stamp []byte) int { return int(int8(stamp[16])) }

func (c *farConn) admit(stamp []byte) {
	if c.Callers != nil && !c.introduced {
		c.Callers.byAddr.Store(c.RemoteAddr().String(), zoneOf(stamp))
		c.introduced = true
	}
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
