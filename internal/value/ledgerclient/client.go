// Package ledgerclient talks to the ledger. It imports no storage.
package ledgerclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

const (
	// A node that is cut off answers nothing, so a try ends after this much silence. It doubles
	// when it is hit, for slow links.
	firstPatience = time.Second
	maxPatience   = 16 * time.Second
	retryPause    = 25 * time.Millisecond
	// rosterEvery is how often a client that is in use asks who is in the group.
	rosterEvery = 5 * time.Second
	redialAfter = 3 * time.Second
	// maxAnswer leaves room for the largest block.
	maxAnswer = 16 << 20
)

// Config says where the ledger is.
type Config struct {
	// Addrs are some of the ledger's nodes. Others are learned from them.
	Addrs     []string
	Transport transport.Config
	// Pin, if set, is the cluster that the whole process works for. Otherwise the client goes by Transport.Cluster, or else by Addrs.
	Pin *identity.Pin
	// Key, if set, gives the key that tokens are signed with, or nil while that is unknown. It
	// rides on each Append, which is how the ledger learns it. It needs the role "server".
	Key func() []byte
	// AskKey, if set, gets that key from the controllers. It is called before a token is said to be
	// forged, since one under a key that the ledger has yet to learn looks the same. If it
	// gives nil, the ledger waits to hear from the relays instead.
	AskKey func(context.Context) ([]byte, error)
	// RetryFor, if set, is how long a call looks for a leader. A leader that is merely slow is
	// waited for until the call's context ends.
	RetryFor time.Duration
}

// A Client finds the ledger's leader and follows it. It is safe for concurrent use.
type Client struct {
	cfg   Config
	guard *identity.Guard

	plainOnly atomic.Bool // the opposite of OpensSealed

	mu     sync.Mutex
	addrs  []string
	voters []string              // As last heard, and until then all of addrs.
	asked  time.Time             // When the voters were last asked for.
	leader string                // The best guess.
	conns  map[string]connection // Nil once closed.
}

type connection struct {
	*grpc.ClientConn
	made time.Time
}

// New returns a client without touching the network.
func New(cfg Config) (*Client, error) {
	if len(cfg.Addrs) == 0 {
		return nil, errors.New("no address was given for the ledger")
	}
	if err := cfg.Transport.Validate(); err != nil {
		return nil, err
	}
	told, _ := identity.NewPin(cfg.Transport.Cluster) // It was just checked.
	dial := func(addr string) (*grpc.ClientConn, error) { return cfg.Transport.GRPCClient(addr, transport.Server) }
	guard := &identity.Guard{Pin: cmp.Or(cfg.Pin, told), Group: identity.Ledger, Dial: dial}
	return &Client{cfg: cfg, guard: guard, addrs: slices.Clone(cfg.Addrs), voters: cfg.Addrs, leader: cfg.Addrs[0], conns: map[string]connection{}}, nil
}

// Close ends all calls.
func (c *Client) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	var err error
	for _, conn := range c.conns {
		err = errors.Join(err, conn.Close())
	}
	c.conns = nil
	return err
}

func (c *Client) conn(addr string) (*grpc.ClientConn, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conns == nil {
		return nil, errors.New("the ledger client is closed")
	}
	if _, ok := c.conns[addr]; !ok {
		conn, err := c.cfg.Transport.GRPCClient(addr, transport.Server)
		if err != nil {
			return nil, err
		}
		c.conns[addr] = connection{conn, time.Now()}
	}
	return c.conns[addr].ClientConn, nil
}

// redial drops the connection to a node that is of no use, unless it is new. Its name may stand for another host by now.
func (c *Client) redial(addr string, leads func() bool) {
	c.mu.Lock()
	conn, ok := c.conns[addr]
	c.mu.Unlock()
	if !ok || time.Since(conn.made) < redialAfter || leads() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conns[addr] == conn {
		delete(c.conns, addr)
		_ = conn.Close() // Its calls are tried again.
	}
}

// method is a unary call of the ledger's service, as a method expression.
type method[In, Out any] func(ebbv1.LedgerClient, context.Context, In, ...grpc.CallOption) (Out, error)

var errSilent = status.Error(codes.DeadlineExceeded, "it neither answers nor says that it leads")

// whileLeading returns a context that ends with errSilent once node has not said for patience that
// it leads. A plain time limit cannot tell a slow disk from a dead node, and would give a ledger
// that is slower than the limit the same records for ever.
func whileLeading(ctx context.Context, node ebbv1.LedgerClient, patience time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	watch := time.AfterFunc(patience/2, func() {
		for leads := true; leads; {
			check, done := context.WithTimeout(ctx, patience/2)
			info, _ := node.Describe(check, &ebbv1.DescribeLedgerRequest{})
			<-check.Done()
			done()
			leads = info.GetLeader()
		}
		cancel(errSilent)
	})
	return ctx, func() {
		watch.Stop()
		cancel(nil)
	}
}

// onLeader repeats a call until the leader answers it, ctx ends or RetryFor has passed. A refusal
// is final only from the leader, or from so many nodes that no leader could do without them.
func onLeader[In, Out any](ctx context.Context, c *Client, call method[In, Out], in In) (Out, error) {
	return onLeaderWithin(ctx, c, c.cfg.RetryFor, call, in)
}

// onLeaderWithin is onLeader with another RetryFor.
func onLeaderWithin[In, Out any](ctx context.Context, c *Client, retryFor time.Duration, call method[In, Out], in In) (out Out, err error) {
	var cause error
	began, refused := time.Now(), map[string]bool{}
	limits := backoff.ExponentialBackOff{InitialInterval: firstPatience, Multiplier: 2, MaxInterval: maxPatience}
	for patience := limits.NextBackOff(); ; {
		addr := c.guess()
		conn, err := c.conn(addr)
		if err != nil {
			return out, err
		}
		admitted, err := c.guard.Admit(ctx, c.cfg.Addrs, addr, conn, patience)
		if err == nil {
			node := ebbv1.NewLedgerClient(conn)
			try, cancel := whileLeading(admitted, node, patience)
			out, err = call(node, try, in, grpc.MaxCallRecvMsgSize(maxAnswer))
			if status.Code(err) == codes.Canceled && errors.Is(context.Cause(try), errSilent) {
				err = errSilent
			}
			cancel()
		} else if status.Code(err) == codes.DeadlineExceeded {
			err = errSilent
		}
		switch status.Code(err) {
		case codes.OK:
			if c.rosterDue() {
				c.leads(ctx, addr)
			}
			return out, nil
		case codes.DeadlineExceeded:
			patience = limits.NextBackOff()
		case codes.Unavailable, codes.Canceled:
		case codes.Unimplemented: // A server without the ledger's role.
			if len(c.cfg.Addrs) == 1 && addr == c.cfg.Addrs[0] {
				return out, fmt.Errorf("%s is not a ledger node", addr)
			}
		default:
			if refused[addr] = true; c.leads(ctx, addr) || c.outvoted(refused) {
				return out, named(addr, err)
			}
		}
		if cause == nil || ctx.Err() == nil {
			cause = named(addr, err)
		}
		c.guard.Doubt(addr)
		c.moveOn(addr, err)
		c.redial(addr, func() bool {
			return ctx.Err() != nil || !errors.Is(err, errSilent) && c.leads(ctx, addr)
		})
		if !wait.Sleep(ctx, retryPause) || retryFor > 0 && time.Since(began) >= retryFor {
			return out, fmt.Errorf("no answer from the ledger's leader (%w); last: %w", cmp.Or(ctx.Err(), context.DeadlineExceeded), cause)
		}
	}
}

// nodeError is a node's refusal in plain words, which keeps its gRPC status.
type nodeError struct {
	addr   string
	status *status.Status
}

func named(addr string, err error) error { return nodeError{addr, status.Convert(err)} }

func (e nodeError) Error() string              { return "ledger node " + e.addr + ": " + e.status.Message() }
func (e nodeError) GRPCStatus() *status.Status { return e.status }

func (e nodeError) Is(target error) bool {
	return target == ErrFull && e.status.Code() == codes.ResourceExhausted
}

// Estimates returns the leader's present estimates of uplift.
func (c *Client) Estimates(ctx context.Context, missingIsZero bool) (*ebbv1.Estimates, error) {
	return onLeader(ctx, c, ebbv1.LedgerClient.Estimate, &ebbv1.EstimateRequest{MissingIsZero: missingIsZero})
}

// EstimatesFor is Estimates for the leading controller. It also has the ledger follow the named outcomes that decide something.
// Those of a node of version 0.4 acquit no plan, since they may be older than a withdrawal that was imported.
func (c *Client) EstimatesFor(ctx context.Context, missingIsZero bool, uses *ebbv1.OutcomeUses) (*ebbv1.Estimates, error) {
	all, err := onLeader(ctx, c, ebbv1.LedgerClient.Estimate, &ebbv1.EstimateRequest{MissingIsZero: missingIsZero, Uses: uses})
	if err != nil || all.GetDoubtsOldGains() {
		return all, err
	}
	for _, e := range all.GetEstimates() {
		e.Unproven, e.HelpsAnyway = true, false
	}
	for _, g := range all.GetGuardrails() {
		g.Kept = false
	}
	return all, nil
}

// Describe asks one node about its own copy.
func (c *Client) Describe(ctx context.Context, addr string, opts ...grpc.CallOption) (*ebbv1.LedgerInfo, error) {
	conn, err := c.conn(addr)
	if err != nil {
		return nil, err
	}
	info, err := ebbv1.NewLedgerClient(conn).Describe(c.guard.Address(ctx), &ebbv1.DescribeLedgerRequest{}, opts...)
	if err != nil {
		return nil, named(addr, err)
	}
	return info, nil
}

// DescribeAll asks several nodes at once, and waits for none longer than patience.
func (c *Client) DescribeAll(ctx context.Context, addrs []string, patience time.Duration) *ebbv1.LedgerNodes {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	nodes := make([]*ebbv1.LedgerNode, len(addrs))
	var asking sync.WaitGroup
	for i, addr := range addrs {
		asking.Go(func() {
			info, err := c.Describe(ctx, addr)
			if nodes[i] = (&ebbv1.LedgerNode{Addr: addr, Info: info}); err != nil {
				nodes[i].Error = err.Error()
			}
		})
	}
	asking.Wait()
	return &ebbv1.LedgerNodes{Nodes: nodes}
}

// Leader waits for the ledger to have a leader, and returns its address.
func (c *Client) Leader(ctx context.Context) (string, error) {
	_, err := c.Estimates(ctx, false)
	return c.guess(), err
}

// Prune deletes every record issued before a time, and reports the count so far after each step.
// From its first step on, the ledger refuses tokens that old. It is safe to interrupt and run again.
func (c *Client) Prune(ctx context.Context, before time.Time, progress func(rows uint64)) (rows uint64, err error) {
	rows, _, err = c.PruneAs(ctx, Pruning{Before: before}, progress)
	return rows, err
}

// A Pruning says what to delete.
type Pruning struct {
	Before time.Time
	// Period, if set, stands in place of Before. A time without records counts for at most a day of it, so that
	// a clock that is ahead cannot empty the ledger.
	Period time.Duration
	// WholeHours moves the time back to the start of its hour. KeepTallies does too, and deletes only the records.
	WholeHours, KeepTallies bool
}

// PruneAs is Prune with more choices. It also returns the time that it pruned before.
func (c *Client) PruneAs(ctx context.Context, p Pruning, progress func(rows uint64)) (rows uint64, before time.Time, err error) {
	now := time.Now()
	request := &ebbv1.PruneRequest{Began: now.Unix(), ByPeriod: p.Period > 0, WholeHours: p.WholeHours}
	if before = p.Before; p.Period > 0 {
		before = now.Add(-p.Period)
	}
	limit := &request.Before
	if p.KeepTallies {
		limit = &request.RecordsBefore
	}
	for {
		*limit = before.Unix()
		step, err := c.pruneStep(ctx, request)
		if err == nil && p.KeepTallies && step.Before <= 0 && *limit > 0 {
			err = ErrUpgrading
		}
		if err != nil {
			return rows, before, err
		}
		rows += step.Rows
		progress(rows)
		if step.Before != 0 {
			before, request.ByPeriod = time.Unix(step.Before, 0), false
		}
		if request.Cursor = step.Cursor; len(step.Cursor) == 0 {
			return rows, before, nil
		}
	}
}

// keepTimeout is for a step that keeps tallies, which may have to sum up a very busy hour from its records.
const keepTimeout = 30 * time.Minute

func (c *Client) pruneStep(ctx context.Context, request *ebbv1.PruneRequest) (*ebbv1.PruneResponse, error) {
	if request.RecordsBefore == 0 {
		return onStep(ctx, c, ebbv1.LedgerClient.Prune, request)
	}
	ctx, cancel := context.WithTimeout(ctx, keepTimeout)
	defer cancel()
	return onLeaderWithin(ctx, c, cmp.Or(c.cfg.RetryFor, stepTimeout), ebbv1.LedgerClient.Prune, request)
}

// stepTimeout is how long one step of a long job waits for a ledger that does not answer.
const stepTimeout = time.Minute

func onStep[In, Out any](ctx context.Context, c *Client, call method[In, Out], in In) (Out, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return onLeader(ctx, c, call, in)
}
