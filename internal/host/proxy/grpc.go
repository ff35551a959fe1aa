package proxy

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	_ "google.golang.org/grpc/encoding/gzip" // for callers and backends that compress
	"google.golang.org/grpc/encoding/proto"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/host/ration"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	"github.com/lanternfeed/ebb/transport"
)

// mostConnections is more than a server has processes.
const mostConnections = 64

// grpcBackend has a connection for each slot, since a server's processes share out connections and not calls.
type grpcBackend struct {
	health string
	dial   func() (*grpc.ClientConn, error)

	mu     sync.Mutex
	conns  []*grpc.ClientConn // nil until used
	spread spread
	closed bool
}

func newGRPCBackend(via transport.Config, addr, health string, size int) *grpcBackend {
	n := min(max(size, 1), mostConnections)
	return &grpcBackend{
		health: health, dial: func() (*grpc.ClientConn, error) { return via.BackendGRPCClient(addr, withCallersUserAgents) },
		conns: make([]*grpc.ClientConn, n), spread: spread{lines: make([]line, n)},
	}
}

// use makes a call on the next connection. If it is timed and succeeds, its time shows whether that connection shares a worker.
func (b *grpcBackend) use(timed bool, call func(*grpc.ClientConn) error) error {
	b.mu.Lock()
	i, beside := b.spread.begin()
	conn, err := b.connLocked(i)
	b.mu.Unlock()
	var took time.Duration
	if began := time.Now(); err == nil {
		if err = call(conn); err == nil && timed {
			took = time.Since(began)
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.spread.end(time.Now(), i, beside, took) {
		b.hangUpLocked(i)
	}
	return err
}

func (b *grpcBackend) connLocked(i int) (_ *grpc.ClientConn, err error) {
	// One that is waiting to dial again would fail the call, though another has found the backend to be back.
	if b.conns[i] != nil && b.conns[i].GetState() == connectivity.TransientFailure {
		b.hangUpLocked(i)
	}
	if b.closed {
		return nil, net.ErrClosed
	}
	if b.conns[i] == nil {
		b.conns[i], err = b.dial()
	}
	return b.conns[i], err
}

func (b *grpcBackend) hangUpLocked(i int) {
	if conn := b.conns[i]; conn != nil {
		b.conns[i] = nil
		go conn.Close() // It may wait for a backend that does not read.
	}
}

func (b *grpcBackend) attach(g *gate.Gate, guard guard) {
	g.HandleOpaque(func(ctx context.Context, method string, in []byte) ([]byte, error) {
		incoming, _ := metadata.FromIncomingContext(ctx)
		md := metadata.Join(incoming)
		md.Set(ebbhttp.ExtraHeader, "1")
		caller, codec := asCaller(md), lanewire.CodecOf(strings.Join(incoming["content-type"], ""))
		var header, trailer metadata.MD
		var out []byte
		err := guard(metadata.NewOutgoingContext(ctx, md), postTo(method), func(ctx context.Context) error {
			return b.use(true, func(conn *grpc.ClientConn) error {
				return conn.Invoke(ctx, method, &in, &out, caller, grpc.ForceCodec(codec), grpc.Header(&header), grpc.Trailer(&trailer), grpc.MaxCallRecvMsgSize(lanewire.MaxFrame))
			})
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
	var reply *healthpb.HealthCheckResponse
	err := b.use(false, func(conn *grpc.ClientConn) (err error) {
		reply, err = healthpb.NewHealthClient(conn).Check(ctx, &healthpb.HealthCheckRequest{Service: b.health})
		return err
	})
	switch {
	case status.Code(err) == codes.Unimplemented && b.health == "":
		return nil
	case status.Code(err) == codes.ResourceExhausted:
		return unserved{err, ration.Refused}
	case err == nil && reply.GetStatus() != healthpb.HealthCheckResponse_SERVING:
		return fmt.Errorf("its health is %v", reply.GetStatus())
	}
	return err
}

func (b *grpcBackend) warm(ctx context.Context, w Warmup) error {
	return b.use(false, func(conn *grpc.ClientConn) error {
		return conn.Invoke(ctx, w.Target, &w.Body, new([]byte), grpc.ForceCodec(lanewire.RawCodec(proto.Name)))
	})
}

func (*grpcBackend) protocols() []string { return []string{"h2", "http/1.1"} }

func (b *grpcBackend) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closed = true
	for i := range b.conns {
		b.hangUpLocked(i)
	}
}
