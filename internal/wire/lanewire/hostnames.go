package lanewire

import pb "github.com/lanternfeed/ebb/proto/ebb/v1"

// HostNames lets a dispatcher send a client each gate's address about once, and not with every answer.
// Both ends of a connection keep one, and pass it the same frames in the same order. The zero value is ready.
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

// Tell adds to a frame the addresses of those of its gates that the client will not know.
func (h *HostNames) Tell(m *pb.ToClient, addrOf func(gate uint64) string) {
	for _, gate := range m.Gates {
		if gate != 0 && h.slots[uint16(gate%hostSlots)].gate != gate {
			h.keep(gate, "")
			m.Hosts = append(m.Hosts, addrOf(gate))
		}
	}
}

// Hear appends the addresses of a frame's gates to addrs. It leaves out those that the dispatcher has not told.
func (h *HostNames) Hear(m *pb.ToClient, addrs []string) []string {
	told := m.Hosts
	for _, gate := range m.Gates {
		name := h.slots[uint16(gate%hostSlots)]
		if gate != 0 && name.gate != gate && len(told) > 0 {
			name, told = hostName{gate, told[0]}, told[1:]
			h.keep(gate, name.addr)
		}
		if name.gate == gate && name.addr != "" {
			addrs = append(addrs, name.addr)
		}
	}
	return addrs
}
