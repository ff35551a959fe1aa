package relay

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/fanout"
	"github.com/lanternfeed/ebb/internal/dispatch/desk"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	"github.com/lanternfeed/ebb/internal/wire/link"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

const (
	// maxStrangers is how many connections beyond MaxPeers may be open, which
	// bounds the memory of a reconnecting herd. The rest wait in the kernel.
	maxStrangers = 1024
	helloWithin  = 5 * time.Second
	acceptRetry  = 100 * time.Millisecond
)

// peer is one client or gate, served by one goroutine.
type peer struct {
	conn  *link.Conn
	state *fanout.Peer
	gate  bool
	// notRecorder is why the peer may not record outcomes, or nil.
	notRecorder error
	// mu keeps grants in the order that they were made.
	mu      sync.Mutex
	cluster identity.ID // as last told
}

func (r *Relay) accept(ctx context.Context) {
	open := make(chan struct{}, r.cfg.MaxPeers+desk.MaxClients+maxStrangers)
	for {
		select {
		case open <- struct{}{}:
		case <-ctx.Done():
			return
		}
		conn, err := r.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			r.cfg.Logger.Warn("cannot accept a peer", "error", err)
			<-open
			time.Sleep(acceptRetry)
			continue
		}
		r.wg.Go(func() {
			defer func() { <-open }()
			r.serve(ctx, conn)
		})
	}
}

var errMoving = errors.New("the peer is moving to another relay")

func (r *Relay) serve(ctx context.Context, raw net.Conn) {
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	if transport.Check(raw, transport.Client, transport.Gate) != nil {
		return
	}
	transport.Unwatch(raw)
	p := &peer{conn: link.New(raw, peerwire.MaxFrame)}
	err := r.greet(raw, p)
	if err == nil {
		for err == nil {
			err = r.receive(p)
		}
		r.update(func(mono.Time) {
			r.core.Leave(p.state, errors.Is(err, errMoving) || ctx.Err() != nil)
			delete(r.peers, p.state)
			if addr := p.state.Doubted(); addr != "" {
				r.wg.Go(func() { r.checkEnded(ctx, p.state, addr) })
			}
		})
	}
	if !errors.Is(err, errMoving) {
		_ = p.conn.Send(peerwire.Refusal, []byte(err.Error())) // For the peer's log, if it is still there.
	}
}

func (r *Relay) greet(raw net.Conn, p *peer) error {
	if err := raw.SetReadDeadline(time.Now().Add(helloWithin)); err != nil {
		return err
	}
	kind, body, err := p.conn.Receive()
	if err != nil {
		return err
	}
	if kind == lanewire.DispatchHello {
		return r.dispatch(raw, p.conn, body)
	}
	if kind == peerwire.Identify {
		return errors.Join(errMoving, p.conn.Send(peerwire.Identify, []byte(r.cfg.Pin.ID().String())))
	}
	var hello ebbv1.PeerHello
	if kind != peerwire.Hello || proto.Unmarshal(body, &hello) != nil {
		return errors.New("the first frame must be a hello")
	}
	role := transport.Client
	if p.gate = hello.GetGate() != nil; p.gate {
		role = transport.Gate
	}
	if err := errors.Join(transport.Check(raw, role), r.cfg.Pin.ID().Accept(hello.GetCluster()), raw.SetReadDeadline(time.Time{})); err != nil {
		return err
	}
	p.notRecorder = transport.Check(raw, transport.Recorder)
	r.update(func(mono.Time) {
		if p.state, err = r.core.Join(&hello); err == nil {
			r.peers[p.state] = p
		}
	})
	return err
}

// dispatch hands the desk a connection that carries extra work, and returns why that ended.
func (r *Relay) dispatch(raw net.Conn, conn *link.Conn, body []byte) error {
	var hello ebbv1.DispatchHello
	if err := errors.Join(proto.Unmarshal(body, &hello), transport.Check(raw, transport.Client), raw.SetReadDeadline(time.Time{})); err != nil {
		return err
	}
	if err := r.cfg.Pin.ID().Accept(hello.GetCluster()); err != nil {
		return err
	}
	return r.desk.Serve(conn, &hello)
}

func (r *Relay) receive(p *peer) error {
	kind, body, err := p.conn.Receive()
	if err != nil {
		return err
	}
	switch kind {
	case peerwire.Renewal:
		var m ebbv1.Renewal
		if err := proto.Unmarshal(body, &m); err != nil {
			return fmt.Errorf("renewal: %w", err)
		}
		return r.tell(p, &m)
	case peerwire.Heartbeat:
		r.update(func(mono.Time) { r.core.Heartbeat(p.state) })
	case peerwire.Notice, peerwire.Resume:
		r.update(func(mono.Time) { r.core.Notice(p.state, kind == peerwire.Notice) })
	case peerwire.Moving:
		return errMoving
	case peerwire.Records:
		if p.gate {
			return errors.New("a gate may not send records")
		}
		var batch ebbv1.RecordBatch
		if err := proto.Unmarshal(body, &batch); err != nil {
			return fmt.Errorf("records: %w", err)
		}
		if p.notRecorder != nil && slices.ContainsFunc(batch.GetEntries(), func(e *ebbv1.LedgerEntry) bool { return e.Outcome != nil }) {
			return p.conn.SendProto(peerwire.Results, &ebbv1.RecordResults{Ids: batch.GetIds(), Error: p.notRecorder.Error(), Final: true})
		}
		return r.records.add(p.conn, &batch)
	}
	return nil
}

// tell sends a peer its grant, after taking in its renewal if there is one.
func (r *Relay) tell(p *peer, renewal *ebbv1.Renewal) (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var grant *ebbv1.PeerGrant
	r.update(func(now mono.Time) {
		if renewal != nil {
			err = r.core.Renew(now, p.state, renewal)
		}
		grant = r.core.Grant(now, p.state)
	})
	if err != nil {
		return err
	}
	if id := r.cfg.Pin.ID(); id != p.cluster {
		p.cluster, grant.Cluster = id, id.String()
	}
	grant.NoLedger = !p.gate && r.noLedger.Load()
	grant.SealTokens = !p.gate && (r.ledger == nil || r.ledger.OpensSealed())
	if err = p.conn.SendProto(peerwire.Grant, grant); err != nil {
		p.conn.Close() // The core now believes that the peer has what this held.
	}
	return err
}
