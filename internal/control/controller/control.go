package controller

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/leader"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// controlService serves the relays.
type controlService struct {
	ebbv1.UnimplementedControlServer
	c *Controller
}

// Attach sends and receives on goroutines of their own, because only returning
// from here ends a Send to a relay that has stopped reading.
func (s controlService) Attach(stream ebbv1.Control_AttachServer) error {
	if err := transport.CheckContext(stream.Context(), transport.Server); err != nil {
		return err
	}
	ctx, end := context.WithCancelCause(stream.Context())
	defer end(nil)
	r := &relay{
		out:  make(chan *ebbv1.FromController, relayQueue),
		drop: func() { end(status.Error(codes.Unavailable, "the relay fell silent or too far behind")) },
	}
	greeting, listing, err := s.c.board.attach(r)
	if err != nil {
		return err
	}
	defer s.c.board.detach(r)
	latest := make(chan request, 1)
	go func() { end(s.receive(stream, r, latest)) }()
	go s.answer(r, latest)
	go func() {
		send := func(m *ebbv1.FromController) {
			if err := stream.Send(m); err != nil {
				end(err)
			}
		}
		send(greeting)
		for _, part := range listing.Encoded() {
			send(&ebbv1.FromController{News: part})
		}
		for {
			select {
			case m := <-r.out:
				send(m)
			case <-ctx.Done():
				return
			}
		}
	}()
	<-ctx.Done()
	return context.Cause(ctx)
}

// receive keeps a relay's latest request in latest. One that is overtaken gets no answer, so
// a leader that has fallen behind catches up at once. Its reports still count.
func (s controlService) receive(stream ebbv1.Control_AttachServer, r *relay, latest chan request) error {
	defer close(latest)
	for {
		m, err := stream.Recv()
		if err != nil {
			return err
		}
		if err := s.c.board.hear(r, m); err != nil {
			return err
		}
		if m.GetRequest() == nil {
			continue
		}
		next := request{RelayRequest: m.GetRequest()}
		if t := s.c.term.Load(); t != nil && t.Hear(next.RelayRequest) {
			next.awaits = t.Leader
		}
		select {
		case <-latest:
		default:
		}
		latest <- next
	}
}

// request is a relay's, and the leader that should settle before it is answered, if any.
type request struct {
	*ebbv1.RelayRequest
	awaits *leader.Leader
}

func (s controlService) answer(r *relay, requests <-chan request) {
	for next := range requests {
		req := next.RelayRequest
		if next.awaits != nil {
			settle(next.awaits)
		}
		s.c.decide(func(now mono.Time, t *term) {
			if grant := t.Renew(now, req, s.c.tokenTime(now, req).UnixMilli()); grant != nil {
				r.send(&ebbv1.FromController{Grant: grant})
			}
		})
	}
}

func (s controlService) SigningKey(ctx context.Context, _ *ebbv1.SigningKeyRequest) (*ebbv1.SigningKeyResponse, error) {
	if err := transport.CheckContext(ctx, transport.Server); err != nil {
		return nil, err
	}
	if err := (adminService{c: s.c}).asLeader(ctx, func(mono.Time, *term) {}); err != nil {
		return nil, err
	}
	return &ebbv1.SigningKeyResponse{Key: s.c.store.snapshot().state.GetKey()}, nil
}
