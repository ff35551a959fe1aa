package controller

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/mono"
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
	if err := s.c.board.attach(r); err != nil {
		return err
	}
	defer s.c.board.detach(r)
	go func() { end(s.receive(stream, r)) }()
	go func() {
		for {
			select {
			case m := <-r.out:
				if err := stream.Send(m); err != nil {
					end(err)
				}
			case <-ctx.Done():
				return
			}
		}
	}()
	<-ctx.Done()
	return context.Cause(ctx)
}

func (s controlService) receive(stream ebbv1.Control_AttachServer, r *relay) error {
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
		s.c.decide(func(now mono.Time, t *term) {
			if grant := t.Renew(now, m.GetRequest(), s.c.tokenTime(now, m.GetRequest()).UnixMilli()); grant != nil {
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
