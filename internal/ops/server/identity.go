package server

import (
	"context"
	"errors"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// identityChecks refuse every call that is meant for another cluster, whatever its method.
func (s *Server) identityChecks() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, req any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			if err := s.checkAddressee(ctx, info.FullMethod); err != nil {
				return nil, err
			}
			return handle(ctx, req)
		}),
		grpc.ChainStreamInterceptor(func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			if err := s.checkAddressee(stream.Context(), info.FullMethod); err != nil {
				return err
			}
			return handle(service, stream)
		}),
	}
}

// checkAddressee answers Unavailable, so that the caller goes on to its next address.
func (s *Server) checkAddressee(ctx context.Context, method string) (err error) {
	if strings.HasPrefix(method, "/"+ebbv1.Quorum_ServiceDesc.ServiceName+"/") { // It checks for itself.
		return nil
	}
	if s.controller != nil {
		err = identity.Check(ctx, identity.Controller, s.controller.Group().ID())
	} else if strings.HasPrefix(method, "/"+ebbv1.Ledger_ServiceDesc.ServiceName+"/") {
		err = identity.Check(ctx, identity.Controller, s.ID().Controller)
	}
	if s.ledger != nil && err == nil {
		err = identity.Check(ctx, identity.Ledger, s.ledger.Group().ID())
	}
	if err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	return nil
}

// askIDEvery separates the rounds in which a server with no id looks for its groups, and bounds each question.
const askIDEvery = time.Second

// failIfIDRequired ends a server that has not been given the id of a group which requires it.
func (s *Server) failIfIDRequired(ctx context.Context, group string, addrs []string) {
	guard := identity.Guard{Pin: s.pin, Group: group, Dial: func(addr string) (*grpc.ClientConn, error) {
		return s.cfg.Transport.GRPCClient(addr, transport.Server)
	}}
	for awake := len(addrs) > 0; awake && !s.ID().Group(group).Known(); awake = wait.Sleep(ctx, askIDEvery) {
		if err := guard.Settle(ctx, addrs, askIDEvery); errors.Is(err, identity.ErrRequired) {
			s.failed <- err
			return
		}
	}
}
