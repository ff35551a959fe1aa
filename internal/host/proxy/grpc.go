package proxy

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	_ "google.golang.org/grpc/encoding/gzip" // for callers that compress
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/wire/grpchttp"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	"github.com/lanternfeed/ebb/transport"
)

// mostConnections is more than a server has processes.
const mostConnections = 64

// grpcBackend has a connection for each slot, since a server's processes share out connections and not calls.
type grpcBackend struct {
	health string
	conns  []*grpchttp.Client

	mu     sync.Mutex
	spread spread
}

func newGRPCBackend(via transport.Config, addr, health string, slots int) *grpcBackend {
	b := &grpcBackend{health: health, spread: spread{lines: make([]line, min(max(slots, 1), mostConnections))}}
	for range b.spread.lines {
		b.conns = append(b.conns, grpchttp.NewClient(addr, via.DialBackend))
	}
	return b
}

// ownCall is a call that the proxy makes in its own name.
func ownCall(method string, message []byte) grpchttp.Call {
	return grpchttp.Call{Method: method, UserAgent: "ebb-proxy", ContentType: "application/grpc", Message: message}
}

// invoke makes a call on the next connection. If it is timed and succeeds, its time shows whether that connection shares a worker.
func (b *grpcBackend) invoke(ctx context.Context, timed bool, call grpchttp.Call) (grpchttp.Answer, error) {
	b.mu.Lock()
	i, beside := b.spread.begin()
	b.mu.Unlock()
	began := time.Now()
	got, err := b.conns[i].Invoke(ctx, call, lanewire.MaxFrame)
	var took time.Duration
	if err == nil && timed {
		took = time.Since(began)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.spread.end(time.Now(), i, beside, took) {
		b.conns[i].HangUp()
	}
	return got, err
}

func (b *grpcBackend) attach(g *gate.Gate, guard guard) { g.HandleOpaque(b.handler(guard)) }

func (b *grpcBackend) handler(guard guard) func(context.Context, string, []byte) ([]byte, error) {
	return func(ctx context.Context, method string, in []byte) ([]byte, error) {
		incoming, _ := metadata.FromIncomingContext(ctx)
		call := ownCall(method, in)
		call.Metadata, call.ContentType = metadata.Join(incoming), strings.Join(incoming["content-type"], "")
		call.Metadata.Set(ebbhttp.ExtraHeader, "1")
		if caller, passedOn := lanewire.CallerOf(incoming); passedOn {
			call.Authority, call.UserAgent = caller.Authority, caller.UserAgent
		}
		var got grpchttp.Answer
		err := guard(ctx, func(ctx context.Context) (err error) {
			got, err = b.invoke(ctx, true, call)
			return err
		})
		if errors.Is(err, errHung) {
			return nil, status.Error(codes.DeadlineExceeded, err.Error())
		}
		_, _ = grpc.SetHeader(ctx, got.Header), grpc.SetTrailer(ctx, got.Trailer) // They fail only once headers have been sent.
		return got.Message, err
	}
}

// probe takes a server that has no health service for healthy: it did answer.
func (b *grpcBackend) probe(ctx context.Context) error {
	question, err := proto.Marshal(&healthpb.HealthCheckRequest{Service: b.health})
	if err != nil {
		return err
	}
	var reply healthpb.HealthCheckResponse
	got, err := b.invoke(ctx, false, ownCall(healthpb.Health_Check_FullMethodName, question))
	if err == nil {
		err = proto.Unmarshal(got.Message, &reply)
	}
	switch {
	case status.Code(err) == codes.Unimplemented && b.health == "":
		return nil
	case err == nil && reply.GetStatus() != healthpb.HealthCheckResponse_SERVING:
		return fmt.Errorf("its health is %v", reply.GetStatus())
	}
	return err
}

func (b *grpcBackend) warm(ctx context.Context, w Warmup) error {
	_, err := b.invoke(ctx, false, ownCall(w.Target, w.Body))
	return err
}

func (*grpcBackend) protocols() []string { return []string{"h2", "http/1.1"} }

func (b *grpcBackend) close() {
	for _, conn := range b.conns {
		conn.HangUp()
	}
}
