// Package ebbgrpc connects Ebb to the gRPC servers and clients that carry baseline.
package ebbgrpc

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
)

// ServerOptions counts all of a server's calls as baseline, unary and streaming. Put it before any
// other interceptor:
//
//	server := grpc.NewServer(append(ebbgrpc.ServerOptions(g), others...)...)
func ServerOptions(g *gate.Gate) []grpc.ServerOption {
	return []grpc.ServerOption{grpc.ChainUnaryInterceptor(Server(g)), grpc.ChainStreamInterceptor(StreamServer(g))}
}

// Server counts every unary call as baseline, so that g's extra work gives way to it.
// Put it first in the chain. Extra work reaches only the gate's own address, so
// no header from a caller can change how a call is treated.
func Server(g *gate.Gate) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		if !gate.IsExtra(ctx) { // One list of interceptors may serve the server and the gate.
			defer g.Admit(ctx).End()
		}
		return handler(ctx, req)
	}
}

// Client guards a baseline connection. It refuses calls made by extra work,
// which would reach the next server as baseline and compete with the real thing.
// Such a call fails and ends its plan or job. It is still made if its context was detached
// with context.WithoutCancel, since baseline may be waiting for it too.
// In ebb.Config's interceptors it does nothing, so one list may serve both.
func Client() grpc.UnaryClientInterceptor {
	return func(ctx context.Context, method string, req, reply any, cc *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
		if gate.IsExtra(ctx) && (cc == nil || cc.Target() != lanewire.ExtraTarget) {
			return trespass(ctx, method, func() error { return invoke(ctx, method, req, reply, cc, opts...) })
		}
		return invoke(ctx, method, req, reply, cc, opts...)
	}
}

func trespass(ctx context.Context, method string, call func() error) error {
	return extra.Trespass(ctx, status.Errorf(codes.FailedPrecondition, "extra work called %s on a baseline connection; use ebb.Stage or Client.Forward", method), call)
}
