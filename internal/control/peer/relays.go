package peer

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
)

const (
	// Names are looked up again this often on average, and after a connection ends, but
	// not within lookupGap of the last time.
	lookupEvery = 30 * time.Second
	lookupGap   = 500 * time.Millisecond
	// lookupTimeout outlasts a resolver's retry on its second server.
	lookupTimeout = 12 * time.Second
	// firstLookupWait is how long the first dial waits for the addresses. Without it, every
	// peer would start on whichever address the dialer puts first.
	firstLookupWait = time.Second
)

// lookupFunc is net.Resolver's LookupNetIP.
type lookupFunc func(ctx context.Context, network, host string) ([]netip.Addr, error)

// relayNames follows the addresses that the configured relays stand for. It works beside the
// session, so that a slow resolver never delays a move to a relay that is already known.
type relayNames struct {
	given  []string
	lookup lookupFunc
	stale  chan struct{}
}

// isName reports whether addr's host has to be looked up.
func isName(addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	_, err := netip.ParseAddr(host)
	return host != "" && err != nil
}

// doubt asks for a new lookup soon.
func (n *relayNames) doubt() {
	select {
	case n.stale <- struct{}{}:
	default:
	}
}

// follow calls found with every relay's address after each round of lookups, until ctx ends.
// A name whose lookup fails keeps the addresses that it had.
func (n *relayNames) follow(ctx context.Context, found func(addrs []string)) {
	known := make([][]string, len(n.given))
	for {
		for i, addr := range n.given {
			if addrs := n.expand(ctx, addr); addrs != nil {
				known[i] = addrs
			} else if known[i] == nil {
				known[i] = []string{addr}
			}
		}
		found(slices.Concat(known...))
		if !wait.Sleep(ctx, lookupGap) {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-n.stale:
		case <-time.After(lookupEvery/2 + rand.N(lookupEvery)):
		}
	}
}

// expand returns what to dial for one configured relay, or nil if that is not known.
func (n *relayNames) expand(ctx context.Context, addr string) (addrs []string) {
	if !isName(addr) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	host, port, _ := net.SplitHostPort(addr)
	ips, _ := n.lookup(ctx, "ip", host)
	if len(ips) == 2 && ips[0].Unmap().Is4() != ips[1].Unmap().Is4() {
		return []string{addr} // One host, like localhost. The dialer finds the family that works.
	}
	for _, ip := range ips {
		addrs = append(addrs, net.JoinHostPort(ip.Unmap().String(), port))
	}
	slices.Sort(addrs)
	return slices.Compact(addrs)
}
