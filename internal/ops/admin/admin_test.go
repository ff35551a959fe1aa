package admin

import (
	"context"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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

// mixedGroup is first reached at a follower of 0.4, which passes a caller on to the leader only with a call that it knows.
type mixedGroup struct {
	ebbv1.AdminClient
	leaderIs04, atLeader bool
	got                  *ebbv1.ChangeRequest
}

func (g *mixedGroup) GetControls(context.Context, *ebbv1.GetControlsRequest, ...grpc.CallOption) (*ebbv1.Controls, error) {
	if !g.atLeader || g.leaderIs04 {
		return nil, status.Error(codes.Unimplemented, "unknown method")
	}
	return &ebbv1.Controls{LastChange: 7}, nil
}

func (g *mixedGroup) GetConfig(context.Context, *ebbv1.GetConfigRequest, ...grpc.CallOption) (*ebbv1.LoggedChange, error) {
	g.atLeader = true
	return nil, status.Error(codes.NotFound, "no configuration has been applied yet")
}

func (g *mixedGroup) History(context.Context, *ebbv1.HistoryRequest, ...grpc.CallOption) (*ebbv1.HistoryResponse, error) {
	g.atLeader = true
	return nil, nil
}

func (g *mixedGroup) Change(_ context.Context, req *ebbv1.ChangeRequest, _ ...grpc.CallOption) (*ebbv1.ChangeResponse, error) {
	g.got = req
	return nil, nil
}

func TestAResumeThatFirstReachesAFollowerOf04NamesTheLastChange(t *testing.T) {
	for leaderIs04, want := range map[bool]uint64{false: 7, true: 0} {
		group := &mixedGroup{leaderIs04: leaderIs04}
		if _, err := (&Client{rpc: group}).Resume(t.Context(), Author{}); err != nil || group.got.GetSeen() != want {
			t.Errorf("with a leader of 0.4 %v, it sent %v, and got %v", leaderIs04, group.got, err)
		}
	}
}
