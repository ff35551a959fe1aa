package proxy

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	_ "google.golang.org/grpc/encoding/gzip" // for callers and backends that compress
	"google.golang.org/grpc/encoding/proto"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	"github.com/lanternfeed/ebb/transport"
)

type grpcBackend struct {
	health string
	extra  *grpc.ClientConn
}

func newGRPCBackend(via transport.Config, addr, health string) (backend, error) {
	conn, err := via.BackendGRPCClient(addr)
	if err != nil {
		return nil, err
	}
	return &grpcBackend{health: health, extra: conn}, nil
}

func (b *grpcBackend) attach(g *gate.Gate, guard guard) {
	g.HandleOpaque(func(ctx context.Context, method string, in []byte) ([]byte, error) {
		incoming, _ := metadata.FromIncomingContext(ctx)
		md := metadata.Join(incoming)
		md.Set(ebbhttp.ExtraHeader, "1")
		codec := lanewire.RawCodec(lanewire.CodecOf(incoming))
		var header, trailer metadata.MD
		var out []byte
		err := guard(metadata.NewOutgoingContext(ctx, md), func(ctx context.Context) error {
			return b.extra.Invoke(ctx, method, &in, &out, grpc.ForceCodec(codec), grpc.Header(&header), grpc.Trailer(&trailer))
		})
		if errors.Is(err, errHung) {
			return nil, status.Error(codes.DeadlineExceeded, err.Error())
		}
		_, _ = grpc.SetHeader(ctx, header), grpc.SetTrailer(ctx, trailer) // They fail only once headers have been sent.
		return out, err
	})
}

// probe takes a server that has no health service for healthy: it did answer.
func (b *grpcBackend) probe(ctx context.Context) error {
	reply, err := healthpb.NewHealthClient(b.extra).Check(ctx, &healthpb.HealthCheckRequest{Service: b.health})
	switch {
	case status.Code(err) == codes.Unimplemented && b.health == "":
		return nil
	case err == nil && reply.GetStatus() != healthpb.HealthCheckResponse_SERVING:
		return fmt.Errorf("its health is %v", reply.GetStatus())
	}
	return err
}

func (b *grpcBackend) warm(ctx context.Context, w Warmup) error {
	return b.extra.Invoke(ctx, w.Target, &w.Body, new([]byte), grpc.ForceCodec(lanewire.RawCodec(proto.Name)))
}

func (*grpcBackend) protocols() []string { return []string{"h2", "http/1.1"} }

func (b *grpcBackend) close() { _ = b.extra.Close() }
