package ebbgrpc_test

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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
