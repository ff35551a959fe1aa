package ebbgrpc

import (
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/host/busy"
)

// patience is how long a stream may owe an answer before it is taken to have nothing to report.
const patience = 30 * time.Second

// StreamServer is Server for streams. One counts from each message that it receives until it sends
// one, and for half a second after that. So a stream that sits idle, such as a health watch, leaves
// its core to extra work.
func StreamServer(g *gate.Gate) grpc.StreamServerInterceptor {
	streams := busy.NewCounter(func() busy.Slot { return g.Baseline() }, patience)
	return func(impl any, s grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		call := streams.Begin()
		defer call.End()
		return handler(impl, countedStream{s, busy.With(s.Context(), call), call})
	}
}

type countedStream struct {
	grpc.ServerStream
	ctx  context.Context
	call *busy.Call
}

func (s countedStream) Context() context.Context { return s.ctx }

func (s countedStream) RecvMsg(m any) error {
	err := s.ServerStream.RecvMsg(m)
	if err == nil {
		s.call.Asked()
	} else if errors.Is(err, io.EOF) {
		s.call.AskedAll()
	}
	return err
}

func (s countedStream) SendMsg(m any) error {
	defer s.call.Answered()
	return s.ServerStream.SendMsg(m)
}

// StreamClient is Client for streams.
func StreamClient() grpc.StreamClientInterceptor {
	return func(ctx context.Context, desc *grpc.StreamDesc, cc *grpc.ClientConn, method string, open grpc.Streamer, opts ...grpc.CallOption) (stream grpc.ClientStream, err error) {
		if !gate.IsExtra(ctx) {
			return open(ctx, desc, cc, method, opts...)
		}
		err = trespass(ctx, method, func() (err error) {
			stream, err = open(ctx, desc, cc, method, opts...)
			return err
		})
		return stream, err
	}
}
