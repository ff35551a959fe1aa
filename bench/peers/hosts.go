package peers

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/lanternfeed"
)

// ejection is how long a host that could not be reached is passed over.
const ejection = 500 * time.Millisecond

// host is a connection for extra calls, apart from baseline's.
type host struct {
	lanternfeed.Conn
	calls        atomic.Int32
	work         atomic.Int64 // the declared cost of the calls in flight
	ejectedUntil atomic.Int64
}

func (h *host) begin(cost time.Duration) { h.calls.Add(1); h.work.Add(int64(cost)) }
func (h *host) end(cost time.Duration)   { h.calls.Add(-1); h.work.Add(-int64(cost)) }
func (h *host) ejected() bool            { return h.ejectedUntil.Load() > time.Now().UnixNano() }

func (h *host) Invoke(ctx context.Context, method string, in, out any, _ ...grpc.CallOption) error {
	err := h.Conn.Invoke(ctx, method, in, out)
	if status.Code(err) == codes.Unavailable {
		h.ejectedUntil.Store(time.Now().Add(ejection).UnixNano())
	}
	return err
}

// pool is the usual balancer: the least work in flight, with outliers ejected.
type pool []*host

func dial(wire lanternfeed.Wire, addrs []string) (p pool, err error) {
	for _, addr := range addrs {
		conn, dialErr := wire.Dial(addr)
		p, err = append(p, &host{Conn: conn}), errors.Join(err, dialErr)
	}
	return p, err
}

func (p pool) live() (n int) {
	for _, h := range p {
		if !h.ejected() {
			n++
		}
	}
	return n
}

// leastBusy returns nil if no live host will do.
func (p pool) leastBusy(willDo func(*host) bool) (best *host) {
	first := rand.Int32()
	for i := range p {
		if h := p[(int(first)+i)%len(p)]; willDo(h) && (best == nil || h.work.Load() < best.work.Load()) && !h.ejected() {
			best = h
		}
	}
	return best
}
