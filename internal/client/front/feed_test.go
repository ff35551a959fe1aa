package front

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/ebbtest"
	"github.com/lanternfeed/ebb/internal/base/knownbug"
)

// This test is expected to fail: see journal/bugs/bug-front-mixes-one-feed.md. The pool is reclaimed between a feed's two calls.
func TestAFeedThatIsScoredInSeveralCallsHasOneModelsScores(t *testing.T) {
	var reclaimed atomic.Bool
	_, addr := startFront(t, serveHTTP(t, light), ebbtest.Enhanced(t, "heavy", stage(func(ctx context.Context, method string, in, out proto.Message) error {
		if reclaimed.Swap(true) {
			return status.Error(codes.Unavailable, "reclaimed")
		}
		return heavy(ctx, method, in, out)
	})))
	client := &http.Client{Transport: new(http.Transport)}
	defer client.CloseIdleConnections()
	_, first := post(t, client, addr+"/predict", nil, "Ebb-User", "u")
	_, second := post(t, client, addr+"/predict", nil, "Ebb-User", "u")
	knownbug.Shows(t, first != second, "an answer that has left cannot be taken back when a later call gets no plan")
}
