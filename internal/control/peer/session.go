// Package peer connects a client or a gate to the relays. It keeps the lease
// renewed, delivers reports and records, and moves on when a relay fails. The
// decisions are in package renew.
package peer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/control/renew"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	"github.com/lanternfeed/ebb/internal/wire/link"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// complainEvery spaces the warnings of a peer that cannot reach a relay.
const complainEvery = 30 * time.Second

// role is what differs between a client and a gate. Its methods are called
// with session.mu held.
type role interface {
	// attach greets the relay on a new connection, and detach ends that connection.
	attach(conn *link.Conn) error
	detach()
	// riders leave in the same write as a renewal.
	riders() []link.Frame
	renewal(now mono.Time) *ebbv1.Renewal
	// granted returns what is left of the lease, and whether to renew at once.
	granted(now mono.Time, g *ebbv1.PeerGrant) (left time.Duration, urgent bool)
	// caughtUp follows the last of the frames that arrived together.
	caughtUp(now mono.Time)
	results(r *ebbv1.RecordResults)
}

// session keeps one connection to some relay, with one goroutine and one timer.
type session struct {
	names     relayNames
	transport transport.Config
	log       *slog.Logger
	role      role
	awaits    func(age time.Duration) bool // as in renew.Route
	cancel    context.CancelFunc
	done      chan struct{}

	mu     sync.Mutex
	relays []string // what the route's numbers stand for
	relay  string   // the one that was dialed last
	route  *renew.Route
	conn   *link.Conn // nil between connections
	timer  *time.Timer

	allegiance allegiance
	cluster    identity.ID // that of the relay which was dialed last, once it has said
	relaxed    bool        // that relay has many clients
	doubted    time.Time   // when the log was last told of a lease that could not be used
}

// start runs the session until close. With no relays it does nothing.
func (s *session) start(r role, relays []string, t transport.Config, seed uint64, log *slog.Logger) {
	if log == nil {
		log = slog.Default()
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.role, s.relays, s.transport, s.log, s.cancel, s.done = r, relays, t, log, cancel, make(chan struct{})
	if len(relays) == 0 {
		close(s.done)
		return
	}
	s.allegiance.told, _ = identity.Parse(t.Cluster) // Relays refuse a hello that has a bad one.
	s.allegiance.named = map[string]identity.ID{}
	s.route = renew.NewRoute(len(relays), seed)
	s.route.Awaits = s.awaits
	s.names.given, s.names.stale = relays, make(chan struct{}, 1)
	if s.names.lookup == nil {
		s.names.lookup = net.DefaultResolver.LookupNetIP
	}
	go func() {
		defer close(s.done)
		var running sync.WaitGroup
		defer running.Wait()
		if slices.ContainsFunc(relays, isName) {
			unknown, known := context.WithCancel(ctx)
			running.Go(func() { s.names.follow(ctx, func(addrs []string) { s.setRelays(addrs); known() }) })
			wait.Sleep(unknown, firstLookupWait)
		}
		if !s.allegiance.told.Known() && (len(relays) > 1 || isName(relays[0])) {
			unknown, known := context.WithCancel(ctx)
			running.Go(func() { s.survey(ctx, known) })
			wait.Sleep(unknown, firstSurveyWait)
		}
		s.run(ctx)
	}()
}

func (s *session) setRelays(addrs []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Equal(addrs, s.relays) {
		s.relays = addrs
		s.route.Relist(mono.Now(), len(addrs), slices.Index(addrs, s.relay))
	}
}

func (s *session) close() {
	s.cancel()
	<-s.done
}

func (s *session) run(ctx context.Context) {
	var complained time.Time
	for {
		s.mu.Lock()
		next, pause := s.route.Next(mono.Now())
		relay := s.relays[next]
		s.relay = relay
		timeout := s.route.DialTimeout()
		s.mu.Unlock()
		if !wait.Sleep(ctx, pause) {
			return
		}
		err := s.connect(ctx, relay, timeout)
		s.names.doubt()
		if err != nil && ctx.Err() == nil && time.Since(complained) > complainEvery {
			complained = time.Now()
			s.log.Warn("ebb: no answer from a relay; trying the next", "relay", relay, "error", err)
		}
	}
}

// connect serves one connection to its end. The error is nil if the relay ever granted.
func (s *session) connect(ctx context.Context, addr string, timeout time.Duration) error {
	dialCtx, cancel := context.WithTimeout(ctx, timeout)
	raw, err := s.transport.Dial(dialCtx, addr, transport.Server)
	timedOut := dialCtx.Err() != nil
	cancel()
	if err != nil {
		if timedOut {
			s.mu.Lock()
			s.route.TimedOut(mono.Now())
			s.mu.Unlock()
		}
		return err
	}
	transport.UnwatchDuringPulse(raw)
	conn := link.New(raw, peerwire.MaxFrame)
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	defer s.detach()
	if err := s.attach(conn); err != nil {
		return err
	}
	for heard := false; ; heard = true {
		if err := s.receive(conn); err != nil {
			if heard && !errors.Is(err, errRefused) {
				return nil
			}
			return err
		}
		if !conn.Buffered() {
			s.mu.Lock()
			s.role.caughtUp(mono.Now())
			s.mu.Unlock()
		}
	}
}

func (s *session) attach(conn *link.Conn) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.role.attach(conn); err != nil {
		return err
	}
	s.conn, s.cluster = conn, identity.ID{}
	s.route.Connected(mono.Now())
	s.stepLocked()
	return nil
}

func (s *session) detach() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.conn = nil
	if s.timer != nil {
		s.timer.Stop()
	}
	s.role.caughtUp(mono.Now())
	s.role.detach()
}

var errRefused = errors.New("refused")

func (s *session) receive(conn *link.Conn) error {
	kind, body, err := conn.Receive()
	if err != nil {
		return err
	}
	switch kind {
	case peerwire.Grant:
		var g ebbv1.PeerGrant
		if err := proto.Unmarshal(body, &g); err != nil {
			return fmt.Errorf("grant: %w", err)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if err := s.vetLocked(&g); err != nil {
			return err
		}
		now := mono.Now()
		left, urgent := s.role.granted(now, &g)
		s.route.Heard(now, left)
		s.relaxed = g.GetRelax()
		s.route.Relax(s.relaxed)
		s.route.NoLedger(now, g.GetNoLedger())
		s.route.Far(now, g.GetFar())
		if urgent {
			s.route.Hurry(now)
		}
		s.stepLocked()
	case peerwire.Heartbeat:
		s.mu.Lock()
		defer s.mu.Unlock()
		s.route.Beat(mono.Now())
		s.stepLocked()
	case peerwire.Results:
		var r ebbv1.RecordResults
		if err := proto.Unmarshal(body, &r); err != nil {
			return fmt.Errorf("results: %w", err)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.role.results(&r)
		s.route.Recorded(mono.Now(), r.GetError() == "" || r.GetFinal())
	case peerwire.Refusal:
		return fmt.Errorf("%w: %s", errRefused, body)
	}
	return nil
}

// vetLocked takes the lease out of a grant that may be another cluster's. It fails if the peer should leave the relay.
func (s *session) vetLocked(g *ebbv1.PeerGrant) error {
	if g.GetCluster() != "" {
		s.cluster, _ = identity.Parse(g.GetCluster())
	}
	leave, doubt := s.allegiance.judge(s.relay, s.cluster)
	if leave {
		return fmt.Errorf("%w: %w", errRefused, doubt)
	}
	if doubt != nil && g.GetOffer() != nil {
		if g.Offer = nil; time.Since(s.doubted) > complainEvery {
			s.doubted = time.Now()
			s.log.Warn("ebb: doing no extra work, since it is not clear which cluster to work for", "error", doubt)
		}
	}
	return nil
}

func (s *session) step() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stepLocked()
}

// hurry renews as soon as the last renewal has its answer.
func (s *session) hurry() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn != nil {
		s.route.Hurry(mono.Now())
		s.stepLocked()
	}
}

// stepLocked does what the route asks. A failed send needs no handling here:
// either the reader sees the connection end, or the answer fails to come.
func (s *session) stepLocked() {
	if s.conn == nil {
		return
	}
	now := mono.Now()
	if s.route.Overdue(now) && s.conn.Unread() {
		s.route.Excuse(now)
	}
	switch s.route.Step(now) {
	case renew.Ask:
		_ = s.conn.SendAll(append(s.role.riders(), link.Frame{Kind: peerwire.Renewal, Body: s.role.renewal(now)})...)
	case renew.Move:
		s.moveLocked()
		return
	case renew.Wait:
	}
	if until := s.route.Wake().Sub(now); s.timer == nil {
		s.timer = time.AfterFunc(until, s.step)
	} else {
		s.timer.Reset(until)
	}
}

// moveLocked ends the connection, and tells the relay that the peer is not gone.
func (s *session) moveLocked() {
	_ = s.conn.Send(peerwire.Moving)
	s.conn.Close()
	s.conn = nil
}
