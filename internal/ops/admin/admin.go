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
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// The names of the two Raft groups, for quorum.Admin.
const (
	ControllerGroup = identity.Controller
	LedgerGroup     = identity.Ledger
)

const confirmEvery = 20 * time.Millisecond

// lastWins are the changes that are sent again if another overtakes them while their sender waits.
var lastWins = []ebbv1.ChangeKind{ebbv1.ChangeKind_CHANGE_KIND_CONFIG, ebbv1.ChangeKind_CHANGE_KIND_ROLLBACK, ebbv1.ChangeKind_CHANGE_KIND_CONFIG_AFTER}

// Client talks to one cluster. It is safe for concurrent use. A refusal comes
// back as a gRPC status: InvalidArgument, Aborted, NotFound or PermissionDenied.
type Client struct {
	conn *leaderConn
	rpc  ebbv1.AdminClient
	// made is the number of a change that this client has made, usually its last.
	made atomic.Uint64
}

// Dial returns a client of the cluster t.Cluster, or if that is empty, of the one that [identity.Sole] finds at addrs.
// Any one of its servers is enough while that is up. It does not wait for the network.
func Dial(t transport.Config, addrs []string) (*Client, error) {
	pin, err := identity.NewPin(t.Cluster)
	if err != nil {
		return nil, err
	}
	return dial(t, addrs, pin, nil)
}

// DialControllers is Dial for a server, which is given the controllers themselves and works for the cluster in pin.
func DialControllers(t transport.Config, controllers []string, pin *identity.Pin) (*Client, error) {
	return dial(t, controllers, pin, controllers)
}

func dial(t transport.Config, addrs []string, pin *identity.Pin, controllers []string) (*Client, error) {
	if len(addrs) == 0 {
		return nil, errors.New("no server address was given")
	}
	conn, err := newLeaderConn(t, addrs, pin, controllers)
	if err != nil {
		return nil, err
	}
	return &Client{conn: conn, rpc: ebbv1.NewAdminClient(conn)}, nil
}

// Close closes the connections.
func (c *Client) Close() error { return c.conn.close() }

// SigningKey returns the key of the cluster's tokens, to the role server.
func (c *Client) SigningKey(ctx context.Context) ([]byte, error) {
	got, err := ebbv1.NewControlClient(c.conn).SigningKey(ctx, &ebbv1.SigningKeyRequest{})
	return got.GetKey(), err
}

// Status is the leader's view of the cluster.
func (c *Client) Status(ctx context.Context) (*ebbv1.ClusterStatus, error) {
	return c.StatusOf(ctx, "")
}

// StatusOf is Status for one service, or with "", for all together.
func (c *Client) StatusOf(ctx context.Context, service string) (*ebbv1.ClusterStatus, error) {
	return c.rpc.Status(ctx, &ebbv1.ClusterStatusRequest{Service: service})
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

// ApplyAfter is Apply, unless the configuration in force is another than that of the numbered change.
func (c *Client) ApplyAfter(ctx context.Context, by Author, config []byte, seen uint64) (*ebbv1.ChangeResponse, error) {
	return c.change(ctx, by, &ebbv1.ChangeRequest{Kind: ebbv1.ChangeKind_CHANGE_KIND_CONFIG_AFTER, Config: config, After: seen})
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
	return c.changeSince(ctx, c.begin(), by, req)
}

func (c *Client) changeSince(ctx context.Context, began start, by Author, req *ebbv1.ChangeRequest) (*ebbv1.ChangeResponse, error) {
	req.Id, req.Who, req.Why = rand.Uint64()|1, by.Who, by.Why
	return c.send(ctx, began, req)
}

// Change makes a change that has its own id, and so takes effect only once. Unless it is a stop, it names the last change
// before it, so that a request which is given up and arrives late can undo nothing. A resume or a limit that is overtaken fails with Aborted.
func (c *Client) Change(ctx context.Context, req *ebbv1.ChangeRequest) (*ebbv1.ChangeResponse, error) {
	return c.send(ctx, c.begin(), req)
}

func (c *Client) send(ctx context.Context, began start, req *ebbv1.ChangeRequest) (*ebbv1.ChangeResponse, error) {
	req.Who, req.Why = strings.ToValidUTF8(req.GetWho(), "\uFFFD"), strings.ToValidUTF8(req.GetWhy(), "\uFFFD")
	stops := req.GetKind() == ebbv1.ChangeKind_CHANGE_KIND_STOP || req.GetKind() == ebbv1.ChangeKind_CHANGE_KIND_SCOPED_STOP
	for ; ; began = c.begin() {
		if !stops {
			if seen, err := c.lastSeen(ctx, began); err == nil {
				req.Seen = &seen
			} else if status.Code(err) != codes.Unimplemented { // A leader of 0.4 takes the change without.
				return nil, err
			}
		}
		resp, err := c.rpc.Change(ctx, req)
		if err == nil {
			c.made.Store(resp.GetChange().GetNumber())
		}
		if status.Code(err) != codes.Aborted || !slices.Contains(lastWins, req.GetKind()) {
			return resp, err
		}
	}
}

// Bequest returns what an import takes from the controllers. It works on a retired cluster too.
func (c *Client) Bequest(ctx context.Context) (*ebbv1.Bequest, error) {
	return c.rpc.Bequeath(ctx, &ebbv1.BequeathRequest{})
}

// Inherit adds what another cluster's plans have learned and cost. Given its signing key, it also has users hashed as they were there.
func (c *Client) Inherit(ctx context.Context, req *ebbv1.InheritRequest) error {
	_, err := c.rpc.Inherit(ctx, req)
	return err
}

// AwaitStop returns once every gate has ended its extra work or lost its lease.
// progress, which may be nil, is called with each answer before that.
func (c *Client) AwaitStop(ctx context.Context, progress func(*ebbv1.Confirmation)) (*ebbv1.Confirmation, error) {
	return c.AwaitStopIn(ctx, Scope{}, progress)
}

// AwaitStopIn is AwaitStop for a scope.
func (c *Client) AwaitStopIn(ctx context.Context, in Scope, progress func(*ebbv1.Confirmation)) (*ebbv1.Confirmation, error) {
	var last *ebbv1.Confirmation
	for {
		got, err := c.rpc.Confirm(ctx, &ebbv1.ConfirmRequest{Plan: in.Plan, Zone: in.Zone})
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
		return "leases from before the stop, or the leader's predecessor's leases, may run for up to 5 s"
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
