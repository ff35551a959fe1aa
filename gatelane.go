package ebb

import (
	"context"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/lanewire"
	"github.com/lanternfeed/ebb/internal/link"
	"github.com/lanternfeed/ebb/internal/mono"
	"github.com/lanternfeed/ebb/internal/peer"
	"github.com/lanternfeed/ebb/internal/wait"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

const (
	dialTimeout = 2 * time.Second
	firstRedial = 20 * time.Millisecond
	lastRedial  = time.Second
)

// gateLane is the connection to one gate process, redialed until the gate is forgotten.
type gateLane struct {
	lanes  *lanes
	gate   peer.Gate
	ctx    context.Context
	cancel context.CancelFunc
	link   atomic.Pointer[link.Conn]
	// restUntil is the mono.Time before which the gate wants no tickets.
	restUntil atomic.Int64

	// Guarded by the lanes' lock.
	open, leaving bool // what the gate itself last said
	usable        bool
	expiry        *time.Timer // runs while the gate is not listed
}

func (g *gateLane) setListed(listed bool) {
	switch {
	case g.expiry != nil && (listed || g.ctx.Err() != nil):
		g.expiry.Stop()
		g.expiry = nil
	case g.expiry == nil && !listed && g.ctx.Err() == nil:
		g.expiry = time.AfterFunc(linger, g.cancel)
	}
}

func (g *gateLane) send(kind byte, m proto.Message) error {
	if l := g.link.Load(); l != nil {
		return l.SendProto(kind, m)
	}
	return net.ErrClosed
}

func (g *gateLane) run() {
	for pause := firstRedial; g.ctx.Err() == nil; pause = min(2*pause, lastRedial) {
		began := time.Now()
		err := g.converse()
		g.lanes.client.log.Debug("ebb: lost a gate", "addr", g.gate.Addr, "error", err)
		g.setState(false, false)
		g.lanes.client.lose(g)
		if time.Since(began) > dialTimeout+lastRedial {
			pause = firstRedial
		}
		wait.Sleep(g.ctx, pause/2+rand.N(pause/2))
	}
	g.lanes.change(func() { delete(g.lanes.byID, g.gate.ID) })
	// With no lane left to learn better, the relay's word must count again.
	g.lanes.client.session.Found(g.gate.ID)
}

func (g *gateLane) setState(open, leaving bool) {
	g.lanes.change(func() { g.open, g.leaving = open, leaving })
	if open {
		g.lanes.client.session.Found(g.gate.ID)
	} else {
		g.lanes.client.session.Lost(g.gate.ID)
	}
}

// converse dials the gate, and reads from it until the connection ends.
func (g *gateLane) converse() error {
	ctx, cancel := context.WithTimeout(g.ctx, dialTimeout)
	conn, err := g.lanes.transport.Dial(ctx, g.gate.Addr, transport.Gate)
	cancel()
	if err != nil {
		return err
	}
	l := link.New(conn, lanewire.MaxFrame)
	g.link.Store(l)
	defer g.link.Store(nil)
	defer l.Close()
	defer context.AfterFunc(g.ctx, func() { _ = l.Close() })()
	for {
		kind, body, err := l.Receive()
		if err == nil {
			err = g.receive(kind, body)
		}
		if err != nil {
			return err
		}
	}
}

func (g *gateLane) receive(kind byte, body []byte) error {
	switch kind {
	case lanewire.Open, lanewire.Leaving:
		g.setState(kind == lanewire.Open, kind == lanewire.Leaving)
	case lanewire.Reply:
		reply := new(pb.LaneReply)
		if err := proto.Unmarshal(body, reply); err != nil {
			return err
		}
		if a, ok := g.lanes.client.attemptOf(reply.Id); ok {
			a.answer(g, reply)
		}
	case lanewire.Offer, lanewire.Refuse:
		var s pb.LaneSignal
		if err := proto.Unmarshal(body, &s); err != nil {
			return err
		}
		if s.StayAwayNs > 0 {
			g.restUntil.Store(int64(mono.Now().Add(time.Duration(s.StayAwayNs))))
		}
		if a, ok := g.lanes.client.attemptOf(s.Id); ok {
			a.step(func(now mono.Time) {
				if kind == lanewire.Offer {
					a.place.Offer(now, g, s.Id, time.Duration(s.HeldNs), time.Duration(s.RunNs))
				} else {
					a.place.Refuse(now, g, s.Id)
				}
			})
		}
	}
	return nil
}
