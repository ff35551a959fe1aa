package place

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/cells"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// zonedRelays answers at once for 30 relays, whose addresses begin with their zones.
type zonedRelays struct {
	*Route
	now   mono.Time
	addrs []string
	down  string // a zone
}

func (*zonedRelays) Dial(*Line, string)         {}
func (*zonedRelays) Hangup(*Line)               {}
func (*zonedRelays) Send(*Line, *pb.FromClient) {}

func aimFrom(zone, cell string) *zonedRelays {
	z := &zonedRelays{now: 1}
	for i := range 30 {
		z.addrs = append(z.addrs, fmt.Sprintf("%c-relay-%d:7410", 'a'+i%3, i))
	}
	z.Route = NewRoute(1, z)
	z.Zone = zone
	z.Aim(z.now, cell, z.addrs)
	return z
}

func (z *zonedRelays) dispatcherAfter(d time.Duration) string {
	for end := z.now.Add(d); z.now < end; z.now = z.now.Add(10 * time.Millisecond) {
		for _, l := range slices.Clone(z.lines) {
			if zone := l.Addr[:1]; zone == z.down {
				z.Broken(z.now, l, "refused")
			} else {
				z.Hear(z.now, l, &pb.ToClient{Zone: zone})
			}
		}
		if z.now >= z.Next() {
			z.Advance(z.now)
		}
	}
	return z.current.Addr
}

func TestACellsClientsAgreeOnADispatcherInItsZone(t *testing.T) {
	for i := range uint32(30) {
		for cell, clients := range map[string][]string{cells.NameIn("b", i): {"a", "b", ""}, fmt.Sprint("named-", i): {"b"}} {
			for _, zone := range clients {
				z := aimFrom(zone, cell)
				ranked := Rank(cell, z.addrs)
				want := ranked[slices.IndexFunc(ranked, func(addr string) bool { return strings.HasPrefix(addr, "b") })]
				if got := z.dispatcherAfter(300 * time.Millisecond); got != want {
					t.Fatalf("a client of %s in %q uses %s, and not %s", cell, zone, got, want)
				}
			}
		}
	}
}

func TestAnotherZoneDispatchesOnlyWhileNoNearRelayServes(t *testing.T) {
	z := aimFrom("a", cells.NameIn("a", 0))
	for _, z.down = range []string{"", "a", ""} {
		if got := z.dispatcherAfter(2 * time.Second); strings.HasPrefix(got, "a") == (z.down == "a") {
			t.Errorf("with %q down, the client uses %s", z.down, got)
		}
	}
	if z.dispatcherAfter(2 * linger); len(z.lines) != 1 {
		t.Errorf("%d connections stay open", len(z.lines))
	}
}
