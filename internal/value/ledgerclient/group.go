package ledgerclient

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/wire/identity"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func (c *Client) guess() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.leader
}

// moveOn picks the next node to try after failed answered err, unless another call already has.
func (c *Client) moveOn(failed string, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leader != failed {
		return
	}
	c.leader = c.addrs[(slices.Index(c.addrs, failed)+1)%len(c.addrs)]
	for _, detail := range status.Convert(err).Details() {
		if redirect, ok := detail.(*ebbv1.LedgerRedirect); ok && redirect.Leader != "" {
			if c.leader = redirect.Leader; !slices.Contains(c.addrs, c.leader) {
				c.addrs = append(c.addrs, c.leader)
			}
		}
	}
}

// Addrs returns the nodes that the client was given, and those that it has learned of.
func (c *Client) Addrs() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.addrs)
}

// ID returns the ledger's group, if that is known yet.
func (c *Client) ID() identity.Group { return c.guard.Pin.ID().Ledger }

// leads asks a node whether it leads, and learns the group from it, unless it is another cluster's.
func (c *Client) leads(ctx context.Context, addr string) bool {
	conn, err := c.conn(addr)
	if err != nil {
		return false
	}
	s, _ := c.guard.Ask(ctx, c.cfg.Addrs, addr, conn, firstPatience)
	leads := s.GetState() == ebbv1.QuorumState_QUORUM_STATE_LEADER
	voters := identity.Voters(s)
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(voters) > 0 {
		c.voters, c.addrs = voters, identity.Joined(c.addrs, voters)
		if leads { // Learned nodes that have left are forgotten. Given ones come last, since commands start from this list.
			c.addrs = identity.Joined(voters, c.cfg.Addrs)
		}
	}
	return leads
}

// Follow keeps an idle client's list of nodes up to date, until ctx ends.
func (c *Client) Follow(ctx context.Context) {
	identity.Follow(ctx, c.Addrs, func(addr string) { c.leads(ctx, addr) })
}

func (c *Client) rosterDue() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	due := time.Since(c.asked) >= rosterEvery
	if due {
		c.asked = time.Now()
	}
	return due
}

// outvoted reports whether so many nodes have refused a call that the rest are no majority.
func (c *Client) outvoted(refused map[string]bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.voters)-len(refused) <= len(c.voters)/2
}
