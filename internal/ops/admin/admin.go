// Package admin is the operator's client of the controller. It finds the leader
// by itself, and keeps trying until the call's context ends.
package admin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/wire/roster"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// The names of the two Raft groups, for quorum.Admin.
const (
	ControllerGroup = "controller"
	LedgerGroup     = "ledger"
)

const confirmEvery = 20 * time.Millisecond

// Client talks to one cluster. It is safe for concurrent use. A refusal comes
// back as a gRPC status: InvalidArgument, NotFound or PermissionDenied.
type Client struct {
	conn *leaderConn
	rpc  ebbv1.AdminClient
}

// Dial returns a client of the cluster that has servers at addrs. One address
// is enough while that server is up. It does not wait for the network.
func Dial(t transport.Config, addrs []string) (*Client, error) {
	if len(addrs) == 0 {
		return nil, errors.New("no server address was given")
	}
	conn, err := newLeaderConn(t, addrs)
	if err != nil {
		return nil, err
	}
	return &Client{conn: conn, rpc: ebbv1.NewAdminClient(conn)}, nil
}

// Close closes the connections.
func (c *Client) Close() error { return c.conn.close() }

// Locate returns the groups' addresses. It needs no leader. Only a controller shows which
// cluster it is of, so another server's word stands only if no given address has one.
// It is then the word of the server whose ledger has the most of those addresses.
func (c *Client) Locate(ctx context.Context) (*ebbv1.Location, error) {
	where, err := c.rpc.Locate(ctx, &ebbv1.LocateRequest{})
	if err != nil || slices.Contains(where.GetRoles(), ControllerGroup) {
		return where, err
	}
	given := c.conn.group.Given
	for _, addr := range given {
		if c.conn.group.Vet(addr, c.conn.asker(ctx, firstPatience)) != nil {
			continue
		}
		switch other, _ := c.conn.locateWithin(ctx, addr, firstPatience); {
		case other.GetControllerGroup() != 0 && len(other.GetLedgers()) > 0:
			return other, nil
		case len(roster.Among(given, other.GetLedgers())) > len(roster.Among(given, where.GetLedgers())):
			where = other
		}
	}
	return where, nil
}

// Learn brings an idle client's list of controllers up to date.
func (c *Client) Learn(ctx context.Context) {
	c.conn.mu.Lock()
	addrs := slices.Clone(c.conn.addrs)
	c.conn.mu.Unlock()
	roster.AskAll(addrs, c.conn.asker(ctx, maxPatience))
}

// SigningKey returns the key of the cluster's tokens, to the role server. A controller too old to say gives nil.
func (c *Client) SigningKey(ctx context.Context) ([]byte, error) {
	got, err := ebbv1.NewControlClient(c.conn).SigningKey(ctx, &ebbv1.SigningKeyRequest{})
	if status.Code(err) == codes.Unimplemented {
		return nil, nil
	}
	return got.GetKey(), err
}

// Status is the leader's view of the cluster.
func (c *Client) Status(ctx context.Context) (*ebbv1.ClusterStatus, error) {
	return c.rpc.Status(ctx, &ebbv1.ClusterStatusRequest{})
}

// Explain says what keeps a plan's coverage from being higher.
func (c *Client) Explain(ctx context.Context, plan string) (*ebbv1.Explanation, error) {
	return c.rpc.Explain(ctx, &ebbv1.ExplainRequest{Plan: plan})
}

// Config returns the change with that number, with its configuration text.
// Zero is the configuration in force.
func (c *Client) Config(ctx context.Context, number uint64) (*ebbv1.LoggedChange, error) {
	return c.rpc.GetConfig(ctx, &ebbv1.GetConfigRequest{Number: number})
}

// History lists up to limit changes numbered below before, newest first. Zero
// means the latest, and a full page of 1000.
func (c *Client) History(ctx context.Context, before uint64, limit uint32) ([]*ebbv1.LoggedChange, error) {
	resp, err := c.rpc.History(ctx, &ebbv1.HistoryRequest{Before: before, Limit: limit})
	return resp.GetChanges(), err
}

// Author is who makes a change and why. Under TLS, the name on the caller's
// certificate is logged in place of Who.
type Author struct{ Who, Why string }

// Apply replaces the configuration. A stop and a limit stay.
func (c *Client) Apply(ctx context.Context, by Author, config []byte) (*ebbv1.ChangeResponse, error) {
	return c.change(ctx, by, &ebbv1.ChangeRequest{Kind: ebbv1.ChangeKind_CHANGE_KIND_CONFIG, Config: config})
}

// Rollback restores the configuration set by the numbered change. Zero is the
// one before the present one, and each such call goes further back.
func (c *Client) Rollback(ctx context.Context, by Author, number uint64) (*ebbv1.ChangeResponse, error) {
	return c.change(ctx, by, &ebbv1.ChangeRequest{Kind: ebbv1.ChangeKind_CHANGE_KIND_ROLLBACK, Restore: number})
}

// Stop ends all extra work until Resume. AwaitStop confirms it at the gates.
func (c *Client) Stop(ctx context.Context, by Author) (*ebbv1.ChangeResponse, error) {
	return c.change(ctx, by, &ebbv1.ChangeRequest{Kind: ebbv1.ChangeKind_CHANGE_KIND_STOP})
}

// Resume ends a stop. A limit stays.
func (c *Client) Resume(ctx context.Context, by Author) (*ebbv1.ChangeResponse, error) {
	return c.change(ctx, by, &ebbv1.ChangeRequest{Kind: ebbv1.ChangeKind_CHANGE_KIND_RESUME})
}

// Limit holds extra work to a share, from 0 to 1, of each resource's spare
// capacity. A limit of 1 is none.
func (c *Client) Limit(ctx context.Context, by Author, share float64) (*ebbv1.ChangeResponse, error) {
	return c.change(ctx, by, &ebbv1.ChangeRequest{Kind: ebbv1.ChangeKind_CHANGE_KIND_LIMIT, Limit: share})
}

func (c *Client) change(ctx context.Context, by Author, req *ebbv1.ChangeRequest) (*ebbv1.ChangeResponse, error) {
	req.Id, req.Who, req.Why = rand.Uint64()|1, strings.ToValidUTF8(by.Who, "\uFFFD"), strings.ToValidUTF8(by.Why, "\uFFFD")
	return c.rpc.Change(ctx, req)
}

// AwaitStop returns once every gate has ended its extra work or lost its lease.
// progress, which may be nil, is called with each answer before that.
func (c *Client) AwaitStop(ctx context.Context, progress func(*ebbv1.Confirmation)) (*ebbv1.Confirmation, error) {
	var last *ebbv1.Confirmation
	for {
		got, err := c.rpc.Confirm(ctx, &ebbv1.ConfirmRequest{})
		switch {
		case err != nil && last != nil && ctx.Err() != nil:
			return last, fmt.Errorf("at the leader's last answer, %s", Awaited(last))
		case err != nil:
			return nil, err
		case got.GetConfirmed():
			return got, nil
		case !got.GetStopped():
			return got, errors.New("extra work is not stopped: somebody has resumed it")
		case progress != nil:
			progress(got)
		}
		last = got
		wait.Sleep(ctx, confirmEvery)
	}
}

// Awaited says what keeps a stop from being confirmed.
func Awaited(c *ebbv1.Confirmation) string {
	if c.GetWorking() == 0 && c.GetWorkingRelays() > 0 {
		return fmt.Sprintf("%d relays still have plans running in front ends, or have yet to answer", c.GetWorkingRelays())
	}
	if c.GetWorking() == 0 && c.GetAwaitsOldLeases() {
		return "the leader is new, and its predecessor's leases may run for up to 5 s"
	}
	text := fmt.Sprintf("%d of %d gates still run extra work, or have yet to answer", c.GetWorking(), c.GetGates())
	var names []string
	for _, g := range c.GetOverrunning() {
		names = append(names, fmt.Sprintf("%q of pool %q", g.GetAddr(), g.GetPool()))
	}
	if len(names) == 0 {
		return text
	}
	return text + ". A call has yet to end at " + strings.Join(names, ", ") + ". If it is hung, restart that server, or the backend that a proxy's log names"
}
