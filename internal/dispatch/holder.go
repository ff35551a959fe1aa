package dispatch

import (
	"slices"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Holder is the part that a frame's calls or replies belong to. The cell neither reads nor sends them once the part's answer has left.
type Holder struct {
	client *Client
	order  uint64
	part   uint32
}

// Holds reports whether the cell may still use them, once it has taken the frame.
func (h Holder) Holds() bool {
	if h.client == nil {
		return false
	}
	o := h.client.orders[h.order]
	return o != nil && (slices.ContainsFunc(o.parts, func(p *part) bool { return p.Number == h.part }) ||
		slices.ContainsFunc(o.answers, func(m *pb.ToClient) bool { return m.Part == h.part }))
}

// Holder returns that of a frame from the client. A call that is only relayed has none.
func (c *Client) Holder(m *pb.FromClient) Holder {
	if m.Part == nil {
		return Holder{}
	}
	return Holder{c, m.Id, m.Part.Number}
}

// Holder returns that of a frame from the host, which the cell has yet to take.
func (h *Host) Holder(job uint64) Holder {
	for _, j := range h.jobs {
		if p := j.part; j.id == job {
			return Holder{p.order.client, p.order.id, p.Number}
		}
	}
	return Holder{}
}
