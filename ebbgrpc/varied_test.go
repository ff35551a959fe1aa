package ebbgrpc_test

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbgrpc"
	"github.com/lanternfeed/ebb/ebbtest"
	"github.com/lanternfeed/ebb/lane"
	"github.com/lanternfeed/ebb/transport"
)

func someMetadata(random *rand.Rand) metadata.MD {
	md := metadata.MD{}
	keys := []string{"authorization", "origin", "x-forwarded-for", "Mixed_Case.1", "raw-bin"}
	for range random.IntN(6) {
		key, value := keys[random.IntN(len(keys))], []string{"", "a", "a, b", "https://shop.example"}[random.IntN(4)]
		if strings.HasSuffix(key, "-bin") {
			value += "\x00\xff"
		}
		md.Append(key, value)
	}
	return md
}

// authored is md without what a connection adds. Unlike md, it prints its values.
func authored(md metadata.MD) map[string][]string {
	md = md.Copy()
	for _, key := range []string{":authority", "user-agent", "content-type", "grpc-accept-encoding", "grpc-status-details-bin"} {
		delete(md, key)
	}
	return md
}

// various tells all that it got, in an answer that is shaped by the call's seed.
type various struct {
	health.UnimplementedHealthServer
}

func (various) Check(ctx context.Context, in *health.HealthCheckRequest) (*health.HealthCheckResponse, error) {
	md, _ := metadata.FromIncomingContext(ctx)
	seed, _ := strconv.ParseUint(md["seed"][0], 10, 64)
	random := rand.New(rand.NewPCG(seed, 1))
	method, _ := grpc.Method(ctx)
	_ = grpc.SetHeader(ctx, someMetadata(random))
	_ = grpc.SetTrailer(ctx, metadata.Join(someMetadata(random), metadata.Pairs("saw-bin", fmt.Sprintf("%s %q %x", method, authored(md), crc32.ChecksumIEEE([]byte(in.Service))))))
	if code := []codes.Code{codes.OK, codes.OK, codes.NotFound, codes.InvalidArgument}[random.IntN(4)]; code != codes.OK {
		s, _ := status.New(code, "100% naïve\n").WithDetails(&health.HealthCheckRequest{Service: "detail"})
		return nil, s.Err()
	}
	return &health.HealthCheckResponse{Status: health.HealthCheckResponse_ServingStatus(random.Int32())}, nil
}

// callVariously makes a call that is shaped by a seed, and tells all that its caller can see.
func callVariously(ctx context.Context, conn grpc.ClientConnInterface, seed uint64) (string, codes.Code) {
	var header, trailer metadata.MD
	random := rand.New(rand.NewPCG(seed, 0))
	ctx = metadata.AppendToOutgoingContext(metadata.NewOutgoingContext(ctx, someMetadata(random)), "Seed", strconv.FormatUint(seed, 10))
	options := []grpc.CallOption{grpc.Header(&header), grpc.Trailer(&trailer), grpc.UseCompressor(gzip.Name)}[:2+random.IntN(2)]
	in := &health.HealthCheckRequest{Service: strings.Repeat("é", []int{0, 1, 700, 40_000}[random.IntN(4)])}
	out, err := health.NewHealthClient(conn).Check(ctx, in, options...)
	return fmt.Sprintf("%d %v %v %q %q", out.GetStatus(), err, status.Convert(err).Details(), authored(header), authored(trailer)), status.Code(err)
}

func TestVariedCallsAreTheSameForAPlanAsForBaseline(t *testing.T) {
	serve := func(s interface {
		grpc.ServiceRegistrar
		Serve(net.Listener) error
	}) string {
		l, err := transport.Config{}.Listen("127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		health.RegisterHealthServer(s, various{})
		go func() { _ = s.Serve(l) }()
		return l.Addr().String()
	}
	server, laneServer := grpc.NewServer(), lane.NewServer(nil)
	defer server.Stop()
	defer laneServer.Close()
	plain, err := grpc.NewClient(serve(server), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer plain.Close()
	stage := lane.Dial(transport.Config{}, serve(laneServer))
	defer stage.Close()

	client := ebbtest.Enhanced(t, "deep", stage)
	for seed := range uint64(200) {
		want, code := callVariously(t.Context(), plain, seed)
		for _, isStore := range []bool{false, true} {
			told := make(chan string, 1)
			res, _ := ebb.Do(t.Context(), client, ebb.Request{}, func(context.Context) (int, error) { return 0, nil }, ebb.Plans[int]{"deep": func(ctx context.Context) (int, error) {
				conn := ebb.Stage(ctx, "model")
				if isStore {
					conn = ebbgrpc.Store("rows", nil, plain).ForPlans()
				}
				got, _ := callVariously(ctx, conn, seed)
				told <- got
				return 1, nil
			}})
			if got, answered := <-told, code == codes.OK || isStore && code == codes.NotFound; got != want || (res.Label == ebb.Enhanced) != answered {
				t.Fatalf("seed %d, to a store %v, ended as %s:\n got %s\nwant %s", seed, isStore, res.Reason, got, want)
			}
		}
	}
}
