package dispatch

import (
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Why a cell sends its clients elsewhere.
const (
	noLease   = "the dispatcher has no lease"
	noGates   = "the dispatcher reaches none of the cell's gates"
	noPool    = "the dispatcher reaches none of the gates of a pool"
	busyRelay = "the relay dispatches for more than its share of the cells"
)

// checkService sends clients elsewhere while another dispatcher might do better.
func (c *Cell) checkService() {
	closed, lacking := "", ""
	switch {
	case c.expires.Sub(c.now) < leastLease:
		closed = noLease
	case c.cutOff(func(*Host) bool { return true }):
		closed = noGates
	}
	if c.full {
		lacking = busyRelay
	}
	for pool, since := range c.missed {
		if !c.cutOff(func(h *Host) bool { return h.Pool == pool }) {
			delete(c.missed, pool)
		} else if c.now.Sub(since) >= missedFor {
			lacking = noPool
		}
	}
	if closed != c.closed || lacking != c.lacking {
		c.closed, c.lacking = closed, lacking
		for _, client := range c.clients {
			c.tell(client, &pb.ToClient{})
		}
	}
}

// cutOff reports whether the directory lists some of these hosts as usable, and none of them answers.
func (c *Cell) cutOff(these func(*Host) bool) (listed bool) {
	for _, h := range c.hosts {
		if these(h) {
			if h.reached() {
				return false
			}
			listed = listed || h.Usable
		}
	}
	return listed
}

// miss notes that an order has found no host at a site, which may be nil.
func (c *Cell) miss(s *site) {
	if s != nil && c.missed[s.pool] == 0 {
		c.missed[s.pool] = c.now
	}
}
