package grpchttp

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"go.uber.org/goleak"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/lanternfeed/ebb/internal/wire/lanewire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const limit = 100_000

// model does what its method's name says.
func model(_ any, s grpc.ServerStream) error {
	var message []byte
	if err := s.RecvMsg(&message); err != nil {
		return err
	}
	s.SetTrailer(metadata.MD{"cost-bin": metadata.ValueFromIncomingContext(s.Context(), "key-bin")})
	switch method, _ := grpc.MethodFromServerStream(s); method {
	case "/m/Refuse":
		detailed, _ := status.New(codes.PermissionDenied, "100% café\n").WithDetails(wrapperspb.String("why"))
		return detailed.Err()
	case "/m/RefuseLate":
		_ = s.SendMsg(&message)
		return status.Error(codes.Aborted, "no")
	case "/m/SayNothing":
		return nil
	case "/m/AnswerTwice":
		message = nil
		_ = s.SendMsg(&message)
	case "/m/Compress":
		_ = grpc.SetSendCompressor(s.Context(), gzip.Name)
	case "/m/Swell":
		message = make([]byte, limit+1)
	case "/m/NameCaller":
		from, _ := peer.FromContext(s.Context())
		message = []byte(from.Addr.String())
	}
	_ = s.SetHeader(metadata.Pairs("model", "a", "model", "b"))
	return s.SendMsg(&message)
}

func start(t *testing.T, options ...grpc.ServerOption) *Client {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer(append(options, grpc.UnknownServiceHandler(model), grpc.ForceServerCodec(lanewire.RawCodec("proto")))...)
	go func() { _ = server.Serve(l) }()
	t.Cleanup(server.Stop)
	return NewClient(l.Addr().String(), new(net.Dialer).DialContext)
}

func ask(ctx context.Context, c *Client, method string, md metadata.MD) (Answer, error) {
	return c.Invoke(ctx, Call{Method: method, ContentType: "application/grpc", Metadata: md, Message: make([]byte, limit)}, limit)
}

func textOf(a Answer) string {
	return fmt.Sprint(map[string][]string(a.Header), map[string][]string(a.Trailer), string(a.Message))
}

func TestACallEndsAsItDoesWithGRPCsOwnClient(t *testing.T) {
	c := start(t)
	own, err := grpc.NewClient("passthrough:///"+c.addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	if err != nil {
		t.Fatal(err)
	}
	defer own.Close()
	for _, name := range []string{"Echo", "Refuse", "RefuseLate", "SayNothing", "AnswerTwice", "Compress", "Swell"} {
		md, want := metadata.Pairs("key-bin", "\x00\xff"), Answer{}
		wantErr := own.Invoke(metadata.NewOutgoingContext(t.Context(), md), "/m/"+name, new(make([]byte, limit)), &want.Message,
			grpc.ForceCodec(lanewire.RawCodec("proto")), grpc.MaxCallRecvMsgSize(limit), grpc.Header(&want.Header), grpc.Trailer(&want.Trailer))
		got, err := ask(t.Context(), c, "/m/"+name, md)
		if status.Code(err) != status.Code(wantErr) {
			t.Errorf("%s: %v, want %v", name, err, wantErr)
		}
		if code := status.Code(err); code == codes.Internal || code == codes.ResourceExhausted { // Each client has its own words for these.
			continue
		}
		delete(want.Trailer, "grpc-status-details-bin")
		delete(want.Header, "content-type")
		if delete(want.Trailer, "content-type"); wantErr != nil {
			want.Message = nil
		}
		if !proto.Equal(status.Convert(err).Proto(), status.Convert(wantErr).Proto()) || textOf(got) != textOf(want) {
			t.Errorf("%s: %.200s, %v, want %.200s, %v", name, textOf(got), err, textOf(want), wantErr)
		}
	}
}

func TestAConnectionIsKeptUntilItIsHungUp(t *testing.T) {
	c := start(t)
	caller := func() string {
		got, err := ask(t.Context(), c, "/m/NameCaller", nil)
		if err != nil {
			t.Fatal(err)
		}
		return string(got.Message)
	}
	first, second := caller(), caller()
	if c.HangUp(); first != second || caller() == first {
		t.Errorf("calls came from %s and %s, or from the same after a hang-up", first, second)
	}
}

func TestAServerThatRecyclesConnectionsFailsNoCall(t *testing.T) {
	c := start(t, grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionAge: 50 * time.Millisecond}))
	for connections := map[string]bool{}; len(connections) < 5; {
		got, err := ask(t.Context(), c, "/m/NameCaller", nil)
		if err != nil {
			t.Fatal(err)
		}
		connections[string(got.Message)] = true
	}
}
