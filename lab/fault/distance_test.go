//go:build unix

package fault

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/transport"
)

// apart connects two ends over loopback.
func apart(t testing.TB, c transport.Config) (dialed, accepted net.Conn) {
	t.Helper()
	return between(t, c, c)
}

func between(t testing.TB, c, listening transport.Config) (dialed, accepted net.Conn) {
	t.Helper()
	l, err := listening.Listen("")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if dialed, err = c.Dial(t.Context(), l.Addr().String()); err == nil {
		accepted, err = l.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return dialed, accepted
}

func TestOnlyLinksBetweenZonesAreLonger(t *testing.T) {
	// A link that took an hour by mistake would end the test.
	for from, delay := range map[int]time.Duration{0: time.Hour, NoZone: time.Hour, 1: 20 * time.Millisecond} {
		var callers Zones
		a, b := between(t, Distance{Zoned: true, Zone: from, BetweenZones: delay}.Apply(transport.Config{}),
			Distance{Zoned: true, BetweenZones: delay, Callers: &callers}.Apply(transport.Config{}))
		for _, ends := range [][2]net.Conn{{a, b}, {b, a}, {a, b}} {
			sent := time.Now()
			say(t, ends[0], "x")
			if _, err := ends[1].Read(make([]byte, 1)); err != nil || from == 1 && time.Since(sent) < delay {
				t.Errorf("from zone %d, a write came after %v, with %v", from, time.Since(sent), err)
			}
		}
		if zone, known := callers.Of(b.RemoteAddr()); zone != from || !known {
			t.Errorf("a caller from zone %d was taken to be of zone %d", from, zone)
		}
	}
}

func TestDistanceHoldsEachWayAndTheEndForOneTrip(t *testing.T) {
	const delay = 20 * time.Millisecond
	a, b := apart(t, Distance{Delay: delay}.Apply(transport.Config{}))
	for _, ends := range [][2]net.Conn{{a, b}, {b, a}, {a, b}} {
		sent := time.Now()
		say(t, ends[0], "x")
		if _, err := ends[1].Read(make([]byte, 1)); err != nil || time.Since(sent) < delay {
			t.Errorf("a write came after %v, with %v", time.Since(sent), err)
		}
	}
	// What was sent arrives although its sender has gone.
	say(t, a, "last words")
	closed := time.Now()
	a.Close()
	if text, err := io.ReadAll(b); string(text) != "last words" || err != nil || time.Since(closed) < delay {
		t.Errorf("after %v came %q, with %v", time.Since(closed), text, err)
	}
}

func TestALateReaderWaitsNoLongerAndGetsAllThatIsDue(t *testing.T) {
	const delay = 10 * time.Millisecond
	near, far := apart(t, transport.Config{})
	a := &farConn{Conn: near, Distance: Distance{Delay: delay}}
	say(t, a, "one ")
	say(t, a, "two")
	a.Delay = 4 * time.Second
	say(t, a, " three")
	time.Sleep(2 * delay)
	buf := make([]byte, 64)
	if n, err := (Distance{Delay: time.Hour}).wrap(far, 0).Read(buf); string(buf[:n]) != "one two" {
		t.Errorf("read %q, with %v", buf[:n], err)
	}
}

func TestDistanceKeepsTheStreamWhole(t *testing.T) {
	a, b := apart(t, Distance{Delay: time.Microsecond, Jitter: time.Millisecond}.Apply(transport.Config{}))
	rnd, text := rand.New(rand.NewPCG(1, 1)), make([]byte, 1<<20)
	for i := range text {
		text[i] = byte(rnd.Uint32())
	}
	_ = b.SetReadDeadline(time.Now())
	if _, err := b.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a read past its deadline gave %v", err)
	}
	_ = b.SetReadDeadline(time.Time{})
	for rest := text; len(rest) > 0; {
		n := min(len(rest), rnd.IntN(1<<rnd.IntN(15)))
		say(t, a, string(rest[:n]))
		rest = rest[n:]
	}
	var got []byte
	for len(got) < len(text) {
		buf := make([]byte, 1+rnd.IntN(1<<rnd.IntN(15)))
		n, err := b.Read(buf)
		if got = append(got, buf[:n]...); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(got, text) {
		t.Error("the stream changed on its way")
	}
}

func TestAnotherMachinesClockIsReadByItsQuickestWrite(t *testing.T) {
	const ms, behind = mono.Time(time.Millisecond), mono.Time(time.Hour)
	clock := farClock{ahead: math.MaxInt64 / 2}
	clock.here(0, behind+5*ms)
	clock.here(10*ms, behind+11*ms)
	if at := clock.here(20*ms, behind+29*ms) - behind; at < 21*ms || at > 21*ms+ms/100 {
		t.Errorf("a write of 20 ms that lay unread is taken to have come at %v", time.Duration(at))
	}
}

// BenchmarkRoundTrip is what a round trip of 2 ms comes to, and the CPU that it takes at both ends.
func BenchmarkRoundTrip(b *testing.B) {
	rules := []Rule{{From: Named("a"), To: Ends{All: true}, BothWays: true, Condition: Condition{Delay: time.Millisecond}}}
	network := NewNetwork(1, rules)
	network.SetRules(rules)
	for name, c := range map[string]transport.Config{
		"none":     {},
		"rule":     {Wrap: network.Wrap("a")},
		"distance": Distance{Delay: time.Millisecond}.Apply(transport.Config{}),
	} {
		b.Run(name, func(b *testing.B) {
			near, far := apart(b, c)
			go func() { _, _ = io.Copy(struct{ io.Writer }{far}, struct{ io.Reader }{far}) }()
			var took []time.Duration
			began := cpuUsed()
			for message := []byte{0}; b.Loop(); {
				sent := time.Now()
				_, _ = near.Write(message)
				if _, err := near.Read(message); err != nil {
					b.Fatal(err)
				}
				took = append(took, time.Since(sent))
			}
			slices.Sort(took)
			b.ReportMetric(float64(took[len(took)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(took[len(took)*99/100].Microseconds()), "p99-µs")
			b.ReportMetric(float64((cpuUsed()-began).Microseconds())/float64(b.N), "cpu-µs")
		})
	}
}

func cpuUsed() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
