package server

import (
	"context"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/wire/identity"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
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
	}
	if s.ledger != nil && err == nil {
		err = identity.Check(ctx, identity.Ledger, s.ledger.Group().ID())
	}
	if err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	return nil
}
