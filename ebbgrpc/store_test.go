package ebbgrpc_test

import (
	"context"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbgrpc"
	"github.com/lanternfeed/ebb/ebbtest"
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
