package proxy

import (
	"context"
	"net"
	"time"

	"github.com/lanternfeed/ebb/internal/busy"
	"github.com/lanternfeed/ebb/internal/conduit"
)

// stragglers is how long baseline must have stayed away before the proxy believes that it has
// stopped. Load balancers go on routing to a replica for a moment after it is told to leave.
const stragglers = 3 * time.Second

// baseline is the port on which baseline passes through to the backend, counted against the slots.
type baseline struct {
	*conduit.Conduit
	listener net.Listener
	calls    *busy.Counter
}

func (p *Proxy) passBaseline(backend string) (*baseline, error) {
	l, err := p.cfg.Gate.Transport.ListenRaw(p.cfg.Baseline, p.backend.protocols()...)
	if err != nil {
		return nil, err
	}
	calls := busy.NewCounter(func() busy.Slot { return p.gate.Baseline() }, p.cfg.Timeout)
	b := &baseline{conduit.New(backend, calls, p.watcher.suspect), l, calls}
	go b.Serve(l)
	return b, nil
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
