package admin

import (
	"context"
	"strings"
	"testing"

	"google.golang.org/grpc"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// lastWord gives one answer, and then the caller's time is up.
type lastWord struct {
	ebbv1.AdminClient
	answer *ebbv1.Confirmation
	timeUp context.CancelFunc
}

func (l lastWord) Confirm(ctx context.Context, _ *ebbv1.ConfirmRequest, _ ...grpc.CallOption) (*ebbv1.Confirmation, error) {
	defer l.timeUp()
	return l.answer, ctx.Err()
}

func TestAnUnconfirmedStopSaysWhatItAwaited(t *testing.T) {
	for want, answer := range map[string]*ebbv1.Confirmation{
		"predecessor's leases": {Stopped: true, Gates: 4, AwaitsOldLeases: true},
		"1 of 4 gates":         {Stopped: true, Gates: 4, Working: 1},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		c := Client{rpc: lastWord{answer: answer, timeUp: cancel}}
		if _, err := c.AwaitStop(ctx, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
