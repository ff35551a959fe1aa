package client

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/place"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	"github.com/lanternfeed/ebb/internal/wire/link"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// A client says that it has no dispatcher once that has lasted for complainAfter, and then every complainEvery.
const complainAfter, complainEvery = 5 * time.Second, time.Minute

// route is the I/O around the client's way to its dispatcher.
type route struct {
	client    *Client
	transport transport.Config
	service   string
	ctx       context.Context
	cancel    context.CancelFunc
	running   sync.WaitGroup

	wanted  atomic.Bool // a client that never sees a request dials nothing
	current atomic.Pointer[place.Line]
	trouble atomic.Pointer[string] // as place.Route.Trouble

	mu        sync.Mutex // guards the rest, and every attempt; frames are only queued under it
	core      *place.Route
	cell      string
	cluster   string
	relays    []string
	timer     *time.Timer
	due       mono.Time
	complain  mono.Time // zero while there is a line
	serial    uint64
	attempts  map[uint64]*attempt        // in progress
	shortcuts map[uint64]*place.Shortcut // by gate
}

// line is one connection to a dispatcher or a gate.
type line struct {
	out         *link.Queue
	cancel      context.CancelFunc
	grantsCalls bool // as in pb.ToClient
}

func newRoute(c *Client, t transport.Config, seed uint64) *route {
	r := &route{client: c, transport: t, due: place.Never, attempts: map[uint64]*attempt{}, shortcuts: map[uint64]*place.Shortcut{}}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.core = place.NewRoute(seed, r)
	r.timer = time.AfterFunc(time.Hour, func() {
		r.step(func(now mono.Time) {
			if r.due = place.Never; r.ctx.Err() == nil {
				r.core.Advance(now)
				r.checkLocked(now)
				r.closeShortcutsLocked(now)
			}
		})
	})
	r.timer.Stop()
	return r
}

// step runs f under the lock, and keeps the timer set.
func (r *route) step(f func(now mono.Time)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := mono.Now()
	f(now)
	if l, _ := r.core.Current(); l != r.current.Load() {
		r.current.Store(l)
	}
	if old, why := r.trouble.Load(), r.core.Trouble(); old == nil || *old != why {
		r.trouble.Store(new(why))
	}
	if next := r.core.Next(); next < r.due && r.ctx.Err() == nil {
		r.due = next
		r.timer.Reset(next.Sub(now))
	}
}

func (r *route) checkLocked(now mono.Time) {
	switch l, why := r.core.Current(); {
	case l != nil:
		r.complain = 0
	case r.complain == 0:
		r.complain = now.Add(complainAfter)
	case now >= r.complain:
		r.complain = now.Add(complainEvery)
		go r.client.log.Warn("ebb: no dispatcher, so only baseline runs", "cause", why)
	}
}

func (r *route) want() {
	if !r.wanted.Load() && r.wanted.CompareAndSwap(false, true) {
		go r.step(r.aimLocked)
	}
}

// aim takes the relay's word on the client's cell.
func (r *route) aim(cluster, cell string, relays []string) {
	r.step(func(now mono.Time) {
		r.cluster, r.cell, r.relays = cluster, cell, relays
		r.aimLocked(now)
	})
}

func (r *route) aimLocked(now mono.Time) {
	if r.wanted.Load() && r.ctx.Err() == nil {
		r.core.Aim(now, r.cell, r.relays)
	}
}

// report sends the dispatcher a frame, if it is not nil.
func (r *route) report(m *pb.FromClient) {
	if m != nil {
		r.step(func(mono.Time) { r.core.Report(m) })
	}
}

func (r *route) close() {
	r.step(func(mono.Time) {
		r.cancel()
		r.timer.Stop()
	})
	r.running.Wait()
}

// converse dials a dispatcher, and reads from it until the connection ends.
func (r *route) converse(ctx context.Context, l *place.Line, out *link.Queue) error {
	conn, err := r.transport.Dial(ctx, l.Addr, transport.Server)
	if err != nil {
		return err
	}
	transport.UnwatchDuringPulse(conn)
	var names lanewire.HostNames
	var hosts []string
	// The writer lets every goroutine that can run go first: baseline's call leaves sooner, and a plan's parts leave together.
	return link.Converse(ctx, link.New(conn, lanewire.MaxDispatchFrame), out, runtime.Gosched, lanewire.ToClient, func(m *pb.ToClient) error {
		var judged *attempt
		r.step(func(now mono.Time) {
			if ctx.Err() != nil {
				return
			}
			if r.core.Hear(now, l, m); r.core.Serves(l) {
				r.client.chooser.SetCell(now, m.Terms)
			}
			hosts = names.Hear(m, hosts[:0])
			if m.GrantsCalls {
				l.Link.(*line).grantsCalls = true
			}
			if a := r.attempts[m.Id]; a != nil && m.Grant != nil {
				r.deliverLocked(now, a, m.Grant)
			} else if a != nil {
				if a.trail.add(m, hosts); !a.hearLocked(now, m) {
					judged = a
				}
			}
		})
		if judged != nil && judged.onVerdict != nil {
			judged.onVerdict(judged)
		}
		return nil
	}, func(kind byte, body []byte) error {
		if kind == peerwire.Refusal {
			return errors.New("the relay refused: " + string(body))
		}
		return nil
	})
}

// The methods below are place.Effects, and are called with mu held.

func (r *route) Dial(l *place.Line, cell string) {
	if r.ctx.Err() != nil {
		l.Link = &line{out: link.NewQueue(), cancel: r.cancel}
		return
	}
	ctx, cancel := context.WithCancel(r.ctx)
	out := link.NewQueue()
	out.Topic = lanewire.Topic
	out.Put(lanewire.DispatchHello, &pb.DispatchHello{Cluster: r.cluster, Cell: cell, MaxReplies: lanewire.MaxEncoded, Service: r.service}, 0)
	out.OfferPieces()
	l.Link = &line{out: out, cancel: cancel}
	r.running.Go(func() {
		err := r.converse(ctx, l, out)
		r.step(func(now mono.Time) { r.core.Broken(now, l, l.Addr+": "+err.Error()) })
	})
}

func (r *route) Hangup(l *place.Line) {
	l.Link.(*line).cancel()
	for _, a := range r.attempts {
		if a.place.Line == l {
			a.missLocked(mono.Now())
		}
	}
}

func (r *route) Send(l *place.Line, m *pb.FromClient) {
	r.withholdLocked(l.Link.(*line), m)
	l.Link.(*line).out.Put(lanewire.FromClient, m, sizeOf(m.Part.GetSteps()))
}

func sizeOf(steps []*pb.Step) (size int) {
	for _, step := range steps {
		size += len(step.Call)
	}
	return size
}
