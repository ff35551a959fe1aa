package proxy

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/host/busy"
	"github.com/lanternfeed/ebb/internal/host/conduit"
	"github.com/lanternfeed/ebb/internal/host/ration"
)

// stragglers is how long baseline must have stayed away before the proxy believes that it has
// stopped. Load balancers go on routing to a replica for a moment after it is told to leave.
const stragglers = 3 * time.Second

// shortestRest keeps a busy backend from flooding the relays with withdrawals.
const shortestRest = 500 * time.Millisecond

// headroomPoll is how soon a backend with no headroom is withdrawn. Calls that come meanwhile wait outside it.
const headroomPoll = 100 * time.Millisecond

// shortages are logged, each once a minute at most.
var shortages = map[ration.Shortage]string{
	ration.AllNeeded: "baseline has needed every slot, and the backend may refuse calls past them, so it gets no extra work: give --queues if it does not",
	ration.Refuses:   "the backend seems to refuse calls when it is full, so it gets no extra work until it is tried again",
}

// baseline is the port on which baseline passes through to the backend, counted against the slots.
type baseline struct {
	*conduit.Conduit
	listener net.Listener
	calls    *busy.Counter
	pace     ration.Pace
	crowding ration.Crowding
	slowest  slowest
	waited   wait.Signal // raised for a call that extra work has kept waiting
	harmed   atomic.Bool // the last such call was judged on good evidence
}

func (p *Proxy) passBaseline(backend string) (*baseline, error) {
	l, err := p.cfg.Gate.Transport.ListenRaw(p.cfg.Baseline, p.backend.protocols()...)
	if err != nil {
		return nil, err
	}
	b := &baseline{listener: l, waited: wait.NewSignal()}
	b.calls = busy.NewCounter(func() busy.Slot { return p.gate.Baseline() }, p.cfg.Timeout)
	b.calls.OnQuestion = func() func() {
		extra, began := int(p.extra.Load()), time.Now()
		// A call that would have found no slot anyway is judged by its time alone.
		over := b.calls.Working() + int(p.hung.Load()) + extra - p.cfg.Gate.Slots
		return func() { b.answered(time.Since(began), extra > 0, over > 0 && over <= extra) }
	}
	b.Conduit = conduit.New(backend, b.calls, p.watcher.suspect)
	b.Transport, b.Headroom = p.cfg.Gate.Transport, p.headroom
	go b.Serve(l)
	return b, nil
}

// answered notes how long a call took, whether extra work was in the backend when it came, and whether that had its slot.
func (b *baseline) answered(took time.Duration, beside, displaced bool) {
	b.slowest.note(took)
	cost := b.pace.Judge(took, beside)
	if displaced {
		cost = ration.CallsPerWait
	}
	if b.crowding.Ended(time.Now(), cost); cost > 0 {
		b.harmed.Store(cost >= ration.CallsPerWait/2)
		b.waited.Raise()
	}
}

// ration tells set whether extra work must stay out, for lack of headroom or because it has kept too much of baseline waiting, until ctx ends.
func (b *baseline) ration(ctx context.Context, log *slog.Logger, set func(crowded bool)) {
	warned := map[string]time.Time{}
	for ctx.Err() == nil {
		shortage, excessive := b.Headroom.Shortage(time.Now()), b.crowding.Excessive(time.Now())
		warning := shortages[shortage]
		if excessive && b.harmed.Swap(false) {
			warning = "baseline has been slower beside extra work, which must rest: keep more slots free, and see that the backend's workers share one queue"
		}
		if warning != "" && time.Since(warned[warning]) > time.Minute {
			warned[warning] = time.Now()
			log.Warn(warning)
		}
		crowded := excessive || shortage != ration.NoShortage
		if set(crowded); crowded {
			wait.Sleep(ctx, shortestRest)
			continue
		}
		select {
		case <-ctx.Done():
		case <-b.waited:
		case <-time.After(headroomPoll):
		}
	}
}

// BaselineAddr is the address on which baseline is passed through, or "".
func (p *Proxy) BaselineAddr() string {
	if p.baseline == nil {
		return ""
	}
	return p.baseline.listener.Addr().String()
}

// drain serves on until baseline stops coming, or until the latest time. It then takes no more
// connections, and gives the calls in progress timeout to end.
func (b *baseline) drain(ctx context.Context, latest time.Time, timeout time.Duration) {
	serving, cancel := context.WithDeadline(ctx, latest)
	defer cancel()
	b.AwaitQuiet(serving, stragglers)
	_ = b.listener.Close()
	finishing, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	b.Drain(finishing)
}
