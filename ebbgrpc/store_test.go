package ebbgrpc_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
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
)

// namedConn answers with its name, and with the code that the request is.
type namedConn struct {
	grpc.ClientConnInterface
	name string
}

func (c namedConn) Invoke(ctx context.Context, _ string, in, out any, _ ...grpc.CallOption) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	*out.(*string) = c.name
	return status.Error(in.(codes.Code), "")
}

func TestAStoreServesPlansOnTheirOwnConnection(t *testing.T) {
	store := ebbgrpc.Store("features", namedConn{name: "baseline"}, namedConn{name: "plans"})
	for code, want := range map[codes.Code]string{codes.OK: "plans OK", codes.NotFound: "plans NotFound", codes.Unavailable: "baseline Unavailable"} {
		read := func(on grpc.ClientConnInterface) func(context.Context) (string, error) {
			return func(ctx context.Context) (from string, _ error) {
				err := on.Invoke(ctx, "/test.Store/Get", code, &from)
				return from + " " + status.Code(err).String(), nil
			}
		}
		if res, _ := ebb.Do(t.Context(), ebbtest.Enhanced(t, "deep", nil), ebb.Request{}, read(store), ebb.Plans[string]{"deep": read(store.ForPlans())}); res.Value != want {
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
			_ = client.Read(own, "features", func() error { return store.ForPlans().Invoke(own, "/test.Store/Get", codes.OK, new(string)) })
			<-own.Done()
			made <- store.Invoke(context.WithoutCancel(ctx), "/test.Store/Get", codes.OK, new(string))
			return "deep", nil
		}})
	if err := <-made; err != nil || res.Value != "base" {
		t.Errorf("got %+v, and the detached read got %v", res, err)
	}
}

func base(context.Context) (string, error) { return "base", nil }

func TestAPlansCallOnBaselinesConnectionIsMadeThereAndFailsThePlan(t *testing.T) {
	store := ebbgrpc.Store("features", namedConn{name: "baseline"}, namedConn{name: "plans"})
	for when, client := range map[string]*ebb.Client{"in time": ebbtest.Enhanced(t, "deep", nil), "too late": ebbtest.Late(t, "deep")} {
		got := make(chan string, 3)
		res, _ := ebb.Do(t.Context(), client, ebb.Request{}, base, ebb.Plans[string]{"deep": func(ctx context.Context) (string, error) {
			for _, ctx := range []context.Context{ctx, ctx, context.WithoutCancel(ctx)} {
				from := ""
				_ = store.Invoke(ctx, "/test.Store/Get", codes.OK, &from)
				got <- from
			}
			return "deep", nil
		}})
		if from := <-got + <-got + <-got; from != strings.Repeat("baseline", 3) || res.Value != "base" || when == "in time" && !strings.Contains(fmt.Sprint(res.Err), "ForPlans") {
			t.Errorf("%s: got %+v, and answers from %q", when, res, from)
		}
	}
}

func TestACallThatHasLostItsPlansContextIsNotSentAndFailsThePlan(t *testing.T) {
	forPlans, from := ebbgrpc.Store("features", nil, namedConn{name: "plans"}).ForPlans(), ""
	res, _ := ebb.Do(t.Context(), ebbtest.Enhanced(t, "deep", nil), ebb.Request{}, base, ebb.Plans[string]{"deep": func(context.Context) (string, error) {
		_ = forPlans.Invoke(t.Context(), "/test.Store/Get", codes.OK, &from)
		return "deep", nil
	}})
	if from != "" || res.Value != "base" {
		t.Errorf("the call went to %q, and the result is %+v", from, res)
	}
}

func TestThePlansConnectionMakesNoCallOnceThePlanHasEnded(t *testing.T) {
	forPlans, got := ebbgrpc.Store("features", nil, namedConn{name: "plans"}).ForPlans(), make(chan string, 1)
	_, _ = ebb.Do(t.Context(), ebbtest.Late(t, "deep"), ebb.Request{}, base, ebb.Plans[string]{"deep": func(ctx context.Context) (from string, err error) {
		err = forPlans.Invoke(context.WithoutCancel(ctx), "/test.Store/Get", codes.OK, &from)
		got <- from
		return from, err
	}})
	if from := <-got; from != "" {
		t.Errorf("the call went to %s", from)
	}
}

func TestNoPlanStartsWhileAnEarlierOneHasAStreamOfBaselines(t *testing.T) {
	listener, finish := bufconn.Listen(1<<16), make(chan struct{})
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error { <-finish; return nil }))
	go server.Serve(listener) //nolint:errcheck // It ends with Stop.
	defer server.Stop()
	conn, err := grpc.NewClient("passthrough:///primary", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	store, client, ended := ebbgrpc.Store("features", conn, nil), ebbtest.Enhanced(t, "deep", nil), make(chan error, 1)
	offer := func(plan func(context.Context)) string {
		res, _ := ebb.Do(t.Context(), client, ebb.Request{}, base, ebb.Plans[string]{"deep": func(ctx context.Context) (string, error) { plan(ctx); return "deep", nil }})
		return res.Value
	}
	opened, replied := make(chan struct{}), make(chan string, 1)
	go func() {
		replied <- offer(func(ctx context.Context) {
			stream, err := store.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, "/test.Store/Watch")
			if close(opened); err == nil {
				err = stream.RecvMsg(&emptypb.Empty{})
			}
			ended <- err
		})
	}()
	<-opened
	during := offer(func(context.Context) {})
	close(finish)
	if err, first, after := <-ended, <-replied, offer(func(context.Context) {}); !errors.Is(err, io.EOF) || first+during+after != "basebasedeep" {
		t.Errorf("the stream ended with %v, and the replies are %s, %s and %s", err, first, during, after)
	}
}
