package ledgerclient

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/wire/roster"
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

// describe asks a node whether it leads, and learns the group from it. It fails for a node of another cluster.
func (c *Client) describe(ctx context.Context, addr string, patience time.Duration) (leads bool, err error) {
	node, err := c.node(addr)
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	info, err := node.Describe(ctx, &ebbv1.DescribeLedgerRequest{})
	if err != nil {
		if c.group.Failed(addr); status.Code(err) == codes.DeadlineExceeded {
			err = errSilent
		}
		return false, err
	}
	word := roster.Word{Group: info.GetGroup(), Voters: info.GetVoters(), Held: info.GetHeld(), Self: info.GetSelf(), Leader: info.GetLeaderAddr()}
	if err := c.group.Hear(mono.Now(), addr, word); err != nil {
		return false, status.Error(codes.Unavailable, err.Error())
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if voters := info.GetVoters(); len(voters) > 0 {
		c.voters, c.addrs = voters, roster.Joined(c.addrs, voters)
		if info.GetLeader() { // Learned nodes that have left are forgotten. Given ones come last, since commands start from this list.
			c.addrs = roster.Joined(voters, c.cfg.Addrs)
		}
	}
	return info.GetLeader(), nil
}

func (c *Client) leads(ctx context.Context, addr string) bool {
	leads, _ := c.describe(ctx, addr, firstPatience)
	return leads
}

func (c *Client) asker(ctx context.Context, patience time.Duration) func(addr string) error {
	return func(addr string) error {
		_, err := c.describe(ctx, addr, patience)
		return err
	}
}

// Learn brings the list of nodes up to date. A client that lives long must call it now and then.
func (c *Client) Learn(ctx context.Context) { roster.AskAll(c.Addrs(), c.asker(ctx, firstPatience)) }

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
