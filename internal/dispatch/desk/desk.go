// Package desk is the dispatcher that every relay has. It serves the clients that pick it,
// and keeps a connection to each gate of their cells. The decisions are in package dispatch.
package desk

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/dispatch"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	"github.com/lanternfeed/ebb/internal/wire/link"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

const (
	// MaxClients is how many clients one relay dispatches for. More are sent to the next.
	MaxClients = 8192
	// briefEvery is how often a cell reads the relay's directory and lease.
	briefEvery = 20 * time.Millisecond
	// linger is how long a cell with no clients keeps its gates' connections.
	linger = 5 * time.Second
	// The cuts of up to maxRemembered closed cells are kept for rememberFor, which outlasts the longest rest.
	maxRemembered, rememberFor = 1024, 10 * time.Minute
)

// Briefing is what the relay knows of a cell.
type Briefing struct {
	// Members is set only if Version differs from the one asked about.
	Version uint64
	Members []directory.Member
	// Expires is when the relay's lease ends.
	Expires mono.Time
}

// Config describes a desk.
type Config struct {
	Transport transport.Config
	// Brief must not block.
	Brief func(cell string, version uint64) Briefing
	// Worked, if set, takes the work that was done for a cell since the last call, and reports whether the relay has too many cells to keep it. It must not block.
	Worked      func(cell string, work time.Duration) (full bool)
	Quota       dispatch.Quota
	NoDetection bool
	// Zone is the relay's, if it states one.
	Zone string
	// OnGate, if set, is told when work starts or stops going to a gate. It must not block.
	OnGate func(addr string, using bool)
	Logger *slog.Logger
}

// Desk is safe for concurrent use.
type Desk struct {
	cfg     Config
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	// The bytes in the cells, and those that wait for each kind of peer to read them.
	held, toClients, toGates atomic.Int64
	orders                   atomic.Uint64
	verdicts                 map[pb.Verdict]*atomic.Uint64 // Its keys never change.

	mu      sync.Mutex // taken before any cell's
	cells   map[string]*cell
	closed  []closedCell // oldest first
	clients int
}

// New returns a desk with no cells.
func New(cfg Config) *Desk {
	d := &Desk{cfg: cfg, cells: map[string]*cell{}, verdicts: map[pb.Verdict]*atomic.Uint64{}}
	for number := range pb.Verdict_name {
		if v := pb.Verdict(number); v != pb.Verdict_VERDICT_UNSPECIFIED {
			d.verdicts[v] = new(atomic.Uint64)
		}
	}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	return d
}

// Close hangs up on all gates. No Serve may be in progress.
func (d *Desk) Close() {
	d.cancel()
	d.running.Wait()
}

// Stats counts the cells and clients that a desk serves, and the bytes of calls that it holds.
func (d *Desk) Stats() (cells, clients int, held int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.cells), d.clients, d.held.Load() + d.toClients.Load() + d.toGates.Load()
}

// Orders counts the orders that clients have sent, and those that were ended with each verdict.
func (d *Desk) Orders() (all uint64, byVerdict map[pb.Verdict]uint64) {
	byVerdict = map[pb.Verdict]uint64{}
	for v, n := range d.verdicts {
		byVerdict[v] = n.Load()
	}
	return d.orders.Load(), byVerdict
}

// Serve dispatches for a client that has said hello, until its connection ends. It closes conn, unless it refuses it.
func (d *Desk) Serve(conn *link.Conn, hello *pb.DispatchHello) error {
	if err := directory.CheckService(hello.GetService()); err != nil {
		return err
	}
	c, err := d.enter(hello.GetCell())
	if err != nil {
		return err
	}
	defer d.leave(c)
	conn.UseBlocks()
	conn.SetMax(lanewire.MaxDispatchFrame)
	out := link.NewSharedQueue(&d.toClients)
	out.Topic = lanewire.Topic
	var client *dispatch.Client
	c.step(func(now mono.Time) {
		client = c.core.Join(now, out, hello.GetService())
		client.MaxReplies = min(client.MaxReplies, cmp.Or(int(hello.GetMaxReplies()), lanewire.FormerMaxEncoded))
	})
	defer c.step(func(now mono.Time) { c.core.Leave(now, client) })
	return link.Converse(d.ctx, conn, out, gather, lanewire.FromClient, func(m *pb.FromClient) error {
		if m.Order != nil {
			d.orders.Add(1)
		}
		c.hear(conn, lanewire.FromClient, func(now mono.Time) {
			if block := conn.Block(); block != nil {
				c.loans.lend(block, client.Holder(m))
			}
			c.core.FromClient(now, client, m)
		})
		return nil
	}, nil)
}

func (d *Desk) enter(name string) (*cell, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case len(name) > directory.MaxName:
		return nil, fmt.Errorf("the client's cell must be at most %d bytes long", directory.MaxName)
	case d.clients >= MaxClients:
		return nil, fmt.Errorf("this relay dispatches for its limit of %d clients", MaxClients)
	case d.cells[name] == nil && len(d.cells) >= MaxClients:
		return nil, fmt.Errorf("this relay dispatches for its limit of %d cells", MaxClients)
	}
	c := d.cells[name]
	if c == nil {
		c = d.newCell(name)
		d.cells[name] = c
		d.running.Go(func() { d.keep(c) })
	}
	d.clients++
	c.clients++
	return c, nil
}

func (d *Desk) leave(c *cell) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.clients--
	c.clients--
	c.left = mono.Now()
}

// keep briefs a cell until it has long had no clients, and their plans are over.
func (d *Desk) keep(c *cell) {
	defer c.close()
	for wait.Sleep(d.ctx, briefEvery) && !d.retire(c) {
		c.brief()
	}
}

func (d *Desk) retire(c *cell) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	unused := c.clients == 0 && mono.Now().Sub(c.left) > linger && !c.awaitsPlans()
	if unused {
		delete(d.cells, c.name)
		d.remember(c)
	}
	return unused
}

// gather does nothing: a writer is woken only for what a flush has left.
func gather() {}
