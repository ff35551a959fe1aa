package ebbgrpc_test

import (
	"context"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbgrpc"
	"github.com/lanternfeed/ebb/ebbtest"
	"github.com/lanternfeed/ebb/internal/client"
	"github.com/lanternfeed/ebb/lane"
	"github.com/lanternfeed/ebb/transport"
)

// namedConn answers with its name, and with the code that the request is.
type namedConn struct {
	grpc.ClientConnInterface
	name string
}

func (c namedConn) Invoke(_ context.Context, _ string, in, out any, _ ...grpc.CallOption) error {
	*out.(*string) = c.name
	return status.Error(in.(codes.Code), "")
}

func TestAStoreServesPlansOnTheirOwnConnection(t *testing.T) {
	store := ebbgrpc.Store("features", namedConn{name: "baseline"}, namedConn{name: "plans"})
	for code, want := range map[codes.Code]string{codes.OK: "plans OK", codes.NotFound: "plans NotFound", codes.Unavailable: "baseline Unavailable"} {
		read := func(ctx context.Context) (from string, _ error) {
			err := store.Invoke(ctx, "/test.Store/Get", code, &from)
			return from + " " + status.Code(err).String(), nil
		}
		if res, _ := ebb.Do(t.Context(), ebbtest.Enhanced(t, "deep", nil), ebb.Request{}, read, ebb.Plans[string]{"deep": read}); res.Value != want {
			t.Errorf("got %+v, want %q", res, want)
		}
	}
}

func TestADetachedReadIsMadeAfterThePlansOwnTimeout(t *testing.T) {
	store, made := ebbgrpc.Store("features", namedConn{}, namedConn{}), make(chan error, 1)
	res, _ := ebb.Do(t.Context(), ebbtest.Enhanced(t, "deep", nil), ebb.Request{}, func(context.Context) (string, error) { return "base", nil },
		ebb.Plans[string]{"deep": func(ctx context.Context) (string, error) {
			own, cancel := context.WithTimeout(ctx, 20*time.Millisecond)
			defer cancel()
			// Two reads at once are a fan-out.
			_ = client.Read(own, "features", func() error { return store.Invoke(own, "/test.Store/Get", codes.OK, new(string)) })
			<-own.Done()
			made <- store.Invoke(context.WithoutCancel(ctx), "/test.Store/Get", codes.OK, new(string))
			return "deep", nil
		}})
	if err := <-made; err != nil || res.Value != "base" {
		t.Errorf("got %+v, and the detached read got %v", res, err)
	}
}

// unavailable is a store that refuses each call that reaches it.
func unavailable(any, grpc.ServerStream) error {
	return status.Error(codes.Unavailable, "it may have run")
}

func TestADetachedReadThatPlansCannotSendIsSentOnBaselinesConnection(t *testing.T) {
	listener := bufconn.Listen(1 << 16)
	server := grpc.NewServer(grpc.UnknownServiceHandler(unavailable))
	go server.Serve(listener) //nolint:errcheck // It ends with Stop.
	defer server.Stop()
	for _, c := range []struct {
		dead, detached bool
		want           codes.Code
	}{{true, true, codes.NotFound}, {true, false, codes.Unavailable}, {false, true, codes.Unavailable}} {
		forPlans, err := grpc.NewClient("passthrough:///replica", grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
				if c.dead {
					return nil, net.ErrClosed
				}
				return listener.DialContext(ctx)
			}))
		if err != nil {
			t.Fatal(err)
		}
		defer forPlans.Close()
		store, got := ebbgrpc.Store("features", emptyStore{}, forPlans), make(chan error, 1)
		res, _ := ebb.Do(t.Context(), ebbtest.Enhanced(t, "deep", nil), ebb.Request{}, func(context.Context) (string, error) { return "base", nil },
			ebb.Plans[string]{"deep": func(ctx context.Context) (string, error) {
				if c.detached {
					ctx = context.WithoutCancel(ctx)
				}
				got <- store.Invoke(ctx, "/test.Store/Get", &emptypb.Empty{}, &emptypb.Empty{})
				return "deep", nil
			}})
		if err := <-got; status.Code(err) != c.want || res.Value != "base" {
			t.Errorf("%+v: the read got %v, and the reply is %q", c, err, res.Value)
		}
	}
}

func TestADetachedReadThatALaneCannotSendIsSentOnBaselinesConnection(t *testing.T) {
	forPlans := lane.Dial(transport.Config{}, "127.0.0.1:0")
	defer forPlans.Close()
	store, got := ebbgrpc.Store("features", emptyStore{}, forPlans), make(chan error, 1)
	res, _ := ebb.Do(t.Context(), ebbtest.Enhanced(t, "deep", nil), ebb.Request{}, func(context.Context) (string, error) { return "base", nil },
		ebb.Plans[string]{"deep": func(ctx context.Context) (string, error) {
			got <- store.Invoke(context.WithoutCancel(ctx), "/test.Store/Get", &emptypb.Empty{}, &emptypb.Empty{})
			return "deep", nil
		}})
	if err := <-got; status.Code(err) != codes.NotFound || res.Value != "base" {
		t.Errorf("the read got %v, and the reply is %q", err, res.Value)
	}
}

type emptyStore struct{ grpc.ClientConnInterface }

func (emptyStore) Invoke(context.Context, string, any, any, ...grpc.CallOption) error {
	return status.Error(codes.NotFound, "")
}
