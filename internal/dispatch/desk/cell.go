package desk

import (
	"context"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/dispatch"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	"github.com/lanternfeed/ebb/internal/wire/link"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// cell is the I/O around one cell's scheduler.
type cell struct {
	desk    *Desk
	name    string
	version uint64        // of the last briefing
	work    time.Duration // done before that, and not yet told

	// Guarded by the desk's lock.
	clients int
	left    mono.Time

	out link.Outbox

	mu    sync.Mutex // guards the rest; frames are only queued under it
	core  *dispatch.Cell
	loans loans
	timer *time.Timer
	due   mono.Time
}

func (d *Desk) newCell(name string) *cell {
	c := &cell{desk: d, name: name, due: dispatch.Never}
	c.core = dispatch.New(dispatch.Config{Name: name, NoDetection: d.cfg.NoDetection, Zone: d.cfg.Zone, Held: &d.held, Quota: d.cfg.Quota}, c)
	d.recall(c)
	c.timer = time.AfterFunc(time.Hour, func() {
		c.step(func(now mono.Time) {
			c.due = dispatch.Never
			c.core.Advance(now)
		})
	})
	c.brief()
	return c
}

// step runs f on the scheduler, and sends what it has decided.
func (c *cell) step(f func(now mono.Time)) {
	c.decide(f)
	c.out.Flush()
}

// hear is step for a frame. What it decides waits for the frames that came in the same read.
func (c *cell) hear(from *link.Conn, kind byte, f func(now mono.Time)) {
	if c.decide(f); !from.Holds(kind) {
		c.out.Flush()
	}
}

// decide runs f on the scheduler, and then whatever is due. A busy cell thus hardly needs its timer.
func (c *cell) decide(f func(now mono.Time)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := mono.Now()
	if f(now); now >= c.core.Next() {
		c.core.Advance(now)
	}
	c.loans.recall()
	if next := c.core.Next(); next < c.due && c.timer != nil {
		c.due = next
		c.timer.Reset(next.Sub(now))
	}
}

func (c *cell) brief() {
	b := c.desk.cfg.Brief(c.name, c.version)
	full := c.desk.cfg.Worked != nil && c.desk.cfg.Worked(c.name, c.work)
	c.step(func(now mono.Time) {
		c.work = c.core.TakeWork()
		c.core.SetFull(now, full)
		if b.Version != c.version {
			c.version = b.Version
			c.core.SetGates(now, b.Members)
		}
		c.core.Renew(now, b.Expires)
	})
}

func (c *cell) awaitsPlans() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.core.AwaitsPlans()
}

func (c *cell) close() {
	c.step(func(now mono.Time) {
		c.core.SetGates(now, nil)
		c.timer.Stop()
		c.timer = nil
	})
}

// The methods below are dispatch.Effects, and are called with mu held.

func (c *cell) ToClient(to *dispatch.Client, m *pb.ToClient) {
	out := to.Link.(*link.Queue)
	if !out.HasRoom(lanewire.Size(m.Replies)) {
		m.Verdict, m.Replies = pb.Verdict_VERDICT_DROPPED, nil
	}
	if m.Verdict != pb.Verdict_VERDICT_UNSPECIFIED {
		c.desk.verdicts[m.Verdict].Add(1)
	}
	c.out.Put(out, lanewire.ToClient, m, lanewire.Size(m.Replies), c.loans.holdFor(nil, m.Replies)...)
}

func (c *cell) ToGate(h *dispatch.Host, m *pb.ToGate) {
	call, replies := m.Job.GetCall(), m.Job.GetReplies()
	c.out.Put(h.Link.(*gate).out, lanewire.ToGate, m, len(call)+lanewire.Size(replies), c.loans.holdFor(call, replies)...)
}

func (c *cell) Dial(h *dispatch.Host) {
	ctx, cancel := context.WithCancel(c.desk.ctx)
	g := &gate{cell: c, host: h, addr: h.Addr, cancel: cancel}
	h.Link = g
	c.desk.running.Go(func() { g.run(ctx) })
}

func (c *cell) Forget(h *dispatch.Host) { h.Link.(*gate).cancel() }

func (c *cell) Using(h *dispatch.Host, using bool) {
	if tell := c.desk.cfg.OnGate; tell != nil {
		tell(h.Addr, using)
	}
}
