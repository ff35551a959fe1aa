package dispatch

// Holder is the order that a frame's calls or replies belong to. The cell neither reads nor sends them once that has ended.
type Holder struct {
	client *Client
	order  uint64
}

// Holds reports whether the cell may still use them, once it has taken the frame.
func (h Holder) Holds() bool { return h.client != nil && h.client.orders[h.order] != nil }

// Holder returns that of a frame from the client.
func (c *Client) Holder(order uint64) Holder { return Holder{c, order} }

// Holder returns that of a frame from the host, which the cell has yet to take.
func (h *Host) Holder(job uint64) Holder {
	for _, j := range h.jobs {
		if j.id == job {
			return Holder{j.part.order.client, j.part.order.id}
		}
	}
	return Holder{}
}
