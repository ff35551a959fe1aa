package proxy

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
)

// sockets is what the kernel shows of a backend on loopback. Only Linux tells.
type sockets struct {
	// listeners names the sockets that it listens on, which are new with each start.
	listeners []string
	// forsaken names the connections, taken or still in its listen queue, that their callers have closed and it has not.
	forsaken []uint64
}

// socket is one that listens, or one whose peer has closed it.
type socket struct {
	local   netip.Addr
	listens bool
	inode   uint32 // 0 in a listen queue
	cookie  uint64 // never used again
}

func socketsOf(addr string) (s sockets, err error) {
	host, port, _ := net.SplitHostPort(addr)
	reached := loopbacksOf(host)
	number, _ := strconv.ParseUint(port, 10, 16)
	if len(reached) == 0 || number == 0 {
		return s, nil
	}
	found, err := socketsOnPort(uint16(number))
	if err != nil {
		return s, fmt.Errorf("asking the kernel for the backend's sockets: %w", err)
	}
	for _, f := range found {
		switch {
		case !f.local.IsUnspecified() && !slices.Contains(reached, f.local): // another server's
		case f.listens:
			s.listeners = append(s.listeners, fmt.Sprintf("%s-%d", port, f.inode))
		default:
			s.forsaken = append(s.forsaken, f.cookie)
		}
	}
	return s, nil
}

// loopbacksOf lists the loopback addresses that a connection to host may arrive on.
func loopbacksOf(host string) []netip.Addr {
	v4 := netip.AddrFrom4([4]byte{127, 0, 0, 1})
	switch ip, _ := netip.ParseAddr(host); {
	case host == "localhost" || ip == netip.IPv6Unspecified():
		return []netip.Addr{v4, netip.IPv6Loopback()}
	case host == "" || ip.IsUnspecified():
		return []netip.Addr{v4}
	case ip.IsLoopback():
		return []netip.Addr{ip.Unmap()}
	}
	return nil
}
