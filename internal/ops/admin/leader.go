package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/control/fanout"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

const (
	// firstPatience is short so that a hung server cannot hold up a stop. It
	// doubles with each round of the servers, for slow links and disks.
	firstPatience = 400 * time.Millisecond
	maxPatience   = 5 * time.Second
	betweenRounds = 50 * time.Millisecond
	// redialAfter is longer than any call waits, so that one on a slow link can end.
	redialAfter = 2 * maxPatience
)

// leaderConn sends each call to one server after another until the leader
// answers. Every Admin call is safe to repeat.
type leaderConn struct {
	transport transport.Config
	given     []string
	guard     *identity.Guard

	mu          sync.Mutex
	addrs       []string // the likeliest leader first
	controllers []string // where the controllers were said to be, once a server has been found
	conns       map[string]*grpc.ClientConn
	dialed      time.Time
	closed      bool
}

func newLeaderConn(t transport.Config, addrs []string, pin *identity.Pin, controllers []string) (*leaderConn, error) {
	l := &leaderConn{transport: t, given: addrs, controllers: controllers, conns: map[string]*grpc.ClientConn{}, dialed: time.Now()}
	l.guard = &identity.Guard{Pin: pin, Group: ControllerGroup, Dial: l.dial}
	for _, addr := range addrs {
		if err := l.learn(addr); err != nil {
			return nil, errors.Join(err, l.close())
		}
	}
	return l, nil
}

func newRounds() *backoff.ExponentialBackOff {
	return &backoff.ExponentialBackOff{InitialInterval: firstPatience, Multiplier: 2, MaxInterval: maxPatience}
}

func (l *leaderConn) dial(addr string) (*grpc.ClientConn, error) {
	return l.transport.GRPCClient(addr, transport.Server)
}

func (l *leaderConn) conn(addr string) *grpc.ClientConn {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.conns[addr]
}

func (l *leaderConn) known() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.addrs)
}

func (l *leaderConn) sought() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.controllers
}

func (l *leaderConn) learn(addr string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conns[addr] != nil {
		return nil
	}
	conn, err := l.dial(addr)
	if err != nil {
		return fmt.Errorf("server %s: %w", addr, err)
	}
	l.addrs, l.conns[addr] = append(l.addrs, addr), conn
	return nil
}

// redial replaces connections of which none has led to a leader, since their names may stand for other hosts by now.
func (l *leaderConn) redial() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed || time.Since(l.dialed) < redialAfter {
		return
	}
	l.dialed = time.Now()
	for addr, old := range l.conns {
		if conn, err := l.dial(addr); err == nil {
			l.conns[addr] = conn
			_ = old.Close() // Its calls are tried again.
		}
	}
}

// prefer moves a known address to the front.
func (l *leaderConn) prefer(addr string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.Index(l.addrs, addr); i > 0 {
		l.addrs = slices.Insert(slices.Delete(l.addrs, i, i+1), 0, addr)
	}
}

// next returns the likeliest server that has not been tried, or nil.
func (l *leaderConn) next(tried []string) (string, *grpc.ClientConn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, addr := range l.addrs {
		if !slices.Contains(tried, addr) {
			return addr, l.conns[addr]
		}
	}
	return "", nil
}

// Invoke implements grpc.ClientConnInterface.
func (l *leaderConn) Invoke(ctx context.Context, method string, in, out any, opts ...grpc.CallOption) error {
	if l.sought() == nil {
		if err := inRounds(ctx, func(patience time.Duration) error {
			_, err := l.find(ctx, patience)
			return err
		}); err != nil {
			return err
		}
	}
	why := map[string]error{}
	for rounds := newRounds(); ; {
		patience := rounds.NextBackOff()
		var tried []string
		for addr, conn := l.next(nil); conn != nil && ctx.Err() == nil; addr, conn = l.next(tried) {
			tried = append(tried, addr)
			admitted, err := l.guard.Admit(ctx, l.sought(), addr, conn, patience)
			if status.Code(err) == codes.Unimplemented {
				err = status.Error(codes.Unavailable, "this server is not a controller")
			} else if err == nil {
				attempt, cancel := context.WithTimeout(admitted, patience)
				err = conn.Invoke(attempt, method, in, out, append(opts, grpc.MaxCallRecvMsgSize(fanout.MaxMessage))...)
				cancel()
			}
			if !l.retryable(err) {
				l.prefer(addr)
				return err
			}
			if l.guard.Doubt(addr); ctx.Err() == nil || why[addr] == nil {
				why[addr] = err
			}
		}
		if !wait.Sleep(ctx, betweenRounds) {
			return l.gaveUp(ctx, why)
		}
		l.redial()
	}
}

// retryable reports whether another server might do better, and notes any that
// the answer points to.
func (l *leaderConn) retryable(err error) bool {
	st := status.Convert(err)
	for _, detail := range st.Details() {
		if where, ok := detail.(*ebbv1.Location); ok {
			l.follow(where)
		}
	}
	return st.Code() == codes.Unavailable || st.Code() == codes.DeadlineExceeded || st.Code() == codes.Canceled
}

func (l *leaderConn) follow(where *ebbv1.Location) {
	for _, addr := range append(where.GetControllers(), where.GetControllerLeader()) {
		if addr != "" {
			_ = l.learn(addr) // One that cannot be dialed from here is no help.
		}
	}
	l.prefer(where.GetControllerLeader())
}

func (l *leaderConn) gaveUp(ctx context.Context, why map[string]error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	detail := ""
	for _, addr := range l.addrs {
		if err := why[addr]; err != nil {
			detail += fmt.Sprintf("\n  %s: %s", addr, status.Convert(err).Message())
		}
	}
	return fmt.Errorf("no controller answered as leader: %w%s", ctx.Err(), detail)
}

// NewStream implements grpc.ClientConnInterface. Admin has no streams.
func (*leaderConn) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, errors.ErrUnsupported
}

func (l *leaderConn) close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	var errs []error
	l.closed = true
	for _, conn := range l.conns {
		errs = append(errs, conn.Close())
	}
	return errors.Join(errs...)
}
