package lanewire

import (
	"slices"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// HostNames lets a dispatcher send a client each gate's address about once, and not with every answer.
// Both ends of a connection keep one. The zero value is ready.
type HostNames struct {
	slots map[uint16]hostName
}

type hostName struct {
	gate uint64
	addr string
}

// A gate takes the slot of an earlier one with the same remainder, which bounds the table at both ends.
const hostSlots = 1024

func (h *HostNames) keep(gate uint64, addr string) {
	if h.slots == nil {
		h.slots = map[uint16]hostName{}
	}
	h.slots[uint16(gate%hostSlots)] = hostName{gate, addr}
}

// Tell adds the addresses of all of a frame's gates to it, if the client would not know one of them.
func (h *HostNames) Tell(m *pb.ToClient, addrOf func(gate uint64) string) {
	if !slices.ContainsFunc(m.Gates, func(gate uint64) bool { return h.slots[uint16(gate%hostSlots)].gate != gate }) {
		return
	}
	for _, gate := range m.Gates {
		h.keep(gate, "")
		m.Hosts = append(m.Hosts, addrOf(gate))
	}
}

// Hear appends the addresses of a frame's gates to addrs. It leaves out one whose own frame has been overtaken.
func (h *HostNames) Hear(m *pb.ToClient, addrs []string) []string {
	for i, gate := range m.Gates {
		if i < len(m.Hosts) {
			h.keep(gate, m.Hosts[i])
		}
		if name := h.slots[uint16(gate%hostSlots)]; name.gate == gate && name.addr != "" {
			addrs = append(addrs, name.addr)
		}
	}
	return addrs
}
