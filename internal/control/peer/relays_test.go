package peer

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/wire/link"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// fakeDNS answers every name with the same addresses, or fails while it has none.
type fakeDNS struct{ answer atomic.Value }

func (d *fakeDNS) set(ips ...string) { d.answer.Store(ips) }

func (d *fakeDNS) lookup(context.Context, string, string) (ips []netip.Addr, err error) {
	answer, _ := d.answer.Load().([]string)
	if answer == nil {
		return nil, errors.New("no answer")
	}
	for _, ip := range answer {
		ips = append(ips, netip.MustParseAddr(ip))
	}
	return ips, nil
}

func TestNamesAreFollowedAsTheyChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dns fakeDNS
		var got atomic.Value
		names := relayNames{given: []string{"relay.test:1", "127.0.0.9:2"}, lookup: dns.lookup, stale: make(chan struct{}, 1)}
		go names.follow(t.Context(), func(addrs []string) { got.Store(addrs) })
		expect := func(after time.Duration, want ...string) {
			t.Helper()
			time.Sleep(after)
			synctest.Wait()
			if want = append(want, "127.0.0.9:2"); !slices.Equal(got.Load().([]string), want) {
				t.Errorf("the relays are %v, want %v", got.Load(), want)
			}
		}
		expect(0, "relay.test:1")
		dns.set("127.0.0.2", "::ffff:127.0.0.1")
		names.doubt()
		expect(lookupGap, "127.0.0.1:1", "127.0.0.2:1")
		dns.set()
		expect(2*lookupEvery, "127.0.0.1:1", "127.0.0.2:1")
		dns.set("127.0.0.3")
		expect(2*lookupEvery, "127.0.0.3:1")
		dns.set("::1", "127.0.0.1")
		expect(2*lookupEvery, "relay.test:1")
	})
}

// idleRole asks for nothing.
type idleRole struct{ role }

func (idleRole) attach(*link.Conn) error          { return nil }
func (idleRole) detach()                          {}
func (idleRole) caughtUp(mono.Time)               {}
func (idleRole) riders() []link.Frame             { return nil }
func (idleRole) renewal(mono.Time) *ebbv1.Renewal { return new(ebbv1.Renewal) }

func TestAPeerTriesEveryAddressOfANameAndFollowsIt(t *testing.T) {
	// The relays share a port, as a service's do. They never answer, so peers keep moving.
	port, dialed := "0", make(chan string)
	var accepting sync.WaitGroup
	t.Cleanup(accepting.Wait)
	for _, ip := range []string{"127.0.0.2", "127.0.0.3", "127.0.0.4"} {
		l, err := net.Listen("tcp", net.JoinHostPort(ip, port))
		if err != nil {
			t.Skipf("this system has one loopback address: %v", err)
		}
		defer l.Close()
		_, port, _ = net.SplitHostPort(l.Addr().String())
		accepting.Go(func() {
			for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
				select {
				case dialed <- ip:
				case <-t.Context().Done():
				}
				conn.Close()
			}
		})
	}
	var dns fakeDNS
	dns.set("127.0.0.2", "127.0.0.3")
	start := func(seed uint64) *session {
		s := &session{names: relayNames{lookup: dns.lookup}}
		s.start(idleRole{}, []string{"relay.test:" + port}, transport.Config{}, seed, slog.New(slog.DiscardHandler))
		return s
	}
	await := func(ips ...string) {
		t.Helper()
		for timeout := time.After(time.Minute); len(ips) > 0; {
			select {
			case ip := <-dialed:
				ips = slices.DeleteFunc(ips, func(want string) bool { return want == ip })
			case <-timeout:
				t.Fatalf("nobody dialed %v", ips)
			}
		}
	}
	defer start(1).close()
	await("127.0.0.2", "127.0.0.3")
	dns.set("127.0.0.4")
	await("127.0.0.4")
}
