package desk

import (
	"context"
	"errors"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/dispatch"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	"github.com/lanternfeed/ebb/internal/wire/link"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

const (
	dialTimeout = time.Second
	// warnAfter is how long a listed gate may be out of reach before that is logged, once.
	warnAfter = 10 * time.Second
)

var errStranger = errors.New("another process has the gate's address")

// gate is the connection to one gate process, dialed again until the gate is forgotten.
type gate struct {
	cell   *cell
	host   *dispatch.Host
	addr   string
	cancel context.CancelFunc
	out    *link.Queue // the present connection's; guarded by the cell's lock
}

func (g *gate) run(ctx context.Context) {
	pauses, lost, warned := dispatch.Redials(), time.Now(), false
	for ctx.Err() == nil {
		heard, err := g.converse(ctx)
		g.cell.step(func(now mono.Time) { g.cell.core.Lost(now, g.host) })
		switch {
		case heard:
			pauses.Reset()
			lost, warned = time.Now(), false
		case !warned && time.Since(lost) > warnAfter && ctx.Err() == nil:
			warned = true
			g.cell.desk.cfg.Logger.Warn("cannot reach a gate, so it gets no extra work", "addr", g.addr, "error", err)
		}
		wait.Sleep(ctx, pauses.NextBackOff())
	}
}

// converse dials the gate, and reads from it until the connection ends.
func (g *gate) converse(ctx context.Context) (heard bool, err error) {
	c := g.cell
	dialing, cancel := context.WithTimeout(ctx, dialTimeout)
	conn, err := c.desk.cfg.Transport.Dial(dialing, g.addr, transport.Gate)
	cancel()
	if err != nil {
		return false, err
	}
	transport.Unwatch(conn)
	in, out := link.New(conn, lanewire.MaxDispatchFrame), link.NewSharedQueue(&c.desk.toGates)
	out.Topic = lanewire.Topic
	out.OfferPieces()
	in.UseBlocks()
	c.step(func(mono.Time) { g.out = out })
	err = link.Converse(ctx, in, out, gather, lanewire.FromGate, func(m *pb.FromGate) (err error) {
		c.hear(in, lanewire.FromGate, func(now mono.Time) {
			if block := in.Block(); block != nil {
				c.loans.lend(block, g.host.Holder(m.Job))
			}
			if err = ctx.Err(); err == nil && !c.core.FromGate(now, g.host, m) {
				err = errStranger
			}
		})
		heard = heard || err == nil
		return err
	}, nil)
	return heard, err
}
