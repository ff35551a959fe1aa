package proxy

import (
	"context"
	"net"
	"time"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/host/busy"
	"github.com/lanternfeed/ebb/internal/host/conduit"
)

// stragglers is how long baseline must have stayed away before the proxy believes that it has
// stopped. Load balancers go on routing to a replica for a moment after it is told to leave.
const stragglers = 3 * time.Second

// shortestRest keeps a busy backend from flooding the relays with withdrawals.
const shortestRest = 500 * time.Millisecond

// baseline is the port on which baseline passes through to the backend, counted against the slots.
type baseline struct {
	*conduit.Conduit
	listener net.Listener
	calls    *busy.Counter
	crowding crowding
	waited   wait.Signal // raised for a call that extra work has kept waiting
}

func (p *Proxy) passBaseline(backend string) (*baseline, error) {
	l, err := p.cfg.Gate.Transport.ListenRaw(p.cfg.Baseline, p.backend.protocols()...)
	if err != nil {
		return nil, err
	}
	b := &baseline{listener: l, waited: wait.NewSignal()}
	b.calls = busy.NewCounter(func() busy.Slot {
		extra := int(p.extra.Load())
		return slot{p.gate.Baseline(), b, extra > 0 && b.calls.Working()+extra > p.cfg.Gate.Slots}
	}, p.cfg.Timeout)
	b.Conduit = conduit.New(backend, b.calls, p.watcher.suspect)
	go b.Serve(l)
	return b, nil
}

// slot is a baseline call in the backend. Only a whole call, which End ends, counts toward crowding:
// a stream that goes idle was not waiting for a worker.
type slot struct {
	gate.Call
	of     *baseline
	waited bool
}

func (s slot) End() {
	s.Call.End()
	if s.of.crowding.ended(time.Now(), s.waited); s.waited {
		s.of.waited.Raise()
	}
}

// ration tells set whether extra work has kept too much of baseline waiting, until ctx ends.
func (b *baseline) ration(ctx context.Context, set func(crowded bool)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-b.waited:
		}
		for b.crowding.excessive(time.Now()) {
			if set(true); !wait.Sleep(ctx, shortestRest) {
				return
			}
		}
		set(false)
	}
}

// BaselineAddr is the address on which baseline is passed through, or "".
func (p *Proxy) BaselineAddr() string {
	if p.baseline == nil {
		return ""
	}
	return p.baseline.listener.Addr().String()
}

// drain serves on until baseline stops coming, for at most timeout. It then takes no more
// connections, and gives the calls in progress as long again.
func (b *baseline) drain(timeout time.Duration) {
	serving, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	b.AwaitQuiet(serving, stragglers)
	_ = b.listener.Close()
	finishing, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	b.Drain(finishing)
}
