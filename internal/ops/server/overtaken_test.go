package server_test

import (
	"io"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/server"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

func TestAChangeThatArrivesLateUndoesNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := pilot(t, transport.Config{})
		cluster, ctx := dial(t, transport.Config{}, n.Addr()), within(t)
		conn := must(transport.Config{}.GRPCClient(n.Addr()))(t)
		defer conn.Close()
		type change = ebbv1.ChangeRequest
		for i, c := range []struct {
			late, meanwhile *change
			want            codes.Code
		}{
			{&change{Kind: ebbv1.ChangeKind_CHANGE_KIND_RESUME}, &change{Kind: ebbv1.ChangeKind_CHANGE_KIND_STOP}, codes.Aborted},
			{&change{Kind: ebbv1.ChangeKind_CHANGE_KIND_STOP}, &change{Kind: ebbv1.ChangeKind_CHANGE_KIND_RESUME}, codes.OK},
			{&change{Kind: ebbv1.ChangeKind_CHANGE_KIND_SCOPED_RESUME, Plan: "deep"}, &change{Kind: ebbv1.ChangeKind_CHANGE_KIND_SCOPED_STOP, Plan: "Deep"}, codes.Aborted},
			{&change{Kind: ebbv1.ChangeKind_CHANGE_KIND_SCOPED_RESUME, Plan: "deep"}, &change{Kind: ebbv1.ChangeKind_CHANGE_KIND_SCOPED_STOP, Plan: "heavy"}, codes.OK},
			{&change{Kind: ebbv1.ChangeKind_CHANGE_KIND_LIMIT, Limit: 1}, &change{Kind: ebbv1.ChangeKind_CHANGE_KIND_LIMIT}, codes.Aborted},
			{&change{Kind: ebbv1.ChangeKind_CHANGE_KIND_LIMIT}, &change{Kind: ebbv1.ChangeKind_CHANGE_KIND_LIMIT, Limit: 1}, codes.OK},
			{&change{Kind: ebbv1.ChangeKind_CHANGE_KIND_SCOPED_LIMIT, Zone: "a", Limit: 1}, &change{Kind: ebbv1.ChangeKind_CHANGE_KIND_SCOPED_LIMIT, Zone: "a"}, codes.Aborted},
			{&change{Kind: ebbv1.ChangeKind_CHANGE_KIND_CONFIG, Config: []byte(testConfig)}, &change{Kind: ebbv1.ChangeKind_CHANGE_KIND_CONFIG, Config: []byte("pools: {}")}, codes.Aborted},
			{&change{Kind: ebbv1.ChangeKind_CHANGE_KIND_ROLLBACK, Restore: 1}, &change{Kind: ebbv1.ChangeKind_CHANGE_KIND_CONFIG, Config: []byte("pools: {}")}, codes.Aborted},
		} {
			c.late.Id, c.meanwhile.Id = uint64(100+i), uint64(200+i)
			first := must(cluster.Change(ctx, c.late))(t) // This leaves the request as it was sent.
			must(cluster.Change(ctx, c.meanwhile))(t)
			if again, err := ebbv1.NewAdminClient(conn).Change(ctx, c.late); again.GetChange().GetNumber() != first.GetChange().GetNumber() {
				t.Errorf("%v had taken effect, and its repeat gets %v, %v", c.late, again, err)
			}
			c.late.Id = uint64(300 + i)
			if _, err := ebbv1.NewAdminClient(conn).Change(ctx, c.late); status.Code(err) != c.want {
				t.Errorf("%v after %v: %v", c.late, c.meanwhile, err)
			}
		}
	})
}

func TestAResumeWhoseLinkStallsLiftsNoLaterStop(t *testing.T) {
	t.Parallel()
	for _, ahead := range []time.Duration{0, time.Hour, -time.Hour} {
		bubble.Run(t, "the operator's clock is ahead by "+ahead.String(), func(t *testing.T) { resumeOverAStalledLink(t, ahead, admin.Scope{}) })
	}
	bubble.Run(t, "of a plan", func(t *testing.T) { resumeOverAStalledLink(t, 0, admin.Scope{Plan: "deep"}) })
	bubble.Run(t, "of a zone", func(t *testing.T) { resumeOverAStalledLink(t, 0, admin.Scope{Zone: "a", Unseen: true}) })
}

func resumeOverAStalledLink(t *testing.T, ahead time.Duration, in admin.Scope) {
	n := start(t, server.Config{
		Controller: true, Ledger: true, Relay: true, Bootstrap: true, InitialConfig: []byte(testConfig),
		WallClock: func() time.Time { return time.Now().Add(-ahead) },
	})
	cluster, ctx := dial(t, transport.Config{}, n.Addr()), within(t)
	must(cluster.StopIn(ctx, admin.Author{}, in))(t)
	hop := must(plain.ListenRaw(""))(t)
	defer hop.Close()
	distant, resumed := dial(t, transport.Config{}, hop.Addr().String()), make(chan error)
	go func() {
		_, err := distant.ResumeIn(ctx, admin.Author{}, in)
		resumed <- err
	}()
	first := must(hop.Accept())(t)
	time.Sleep(2 * time.Millisecond) // Changes are timed in milliseconds.
	must(cluster.StopIn(ctx, admin.Author{}, in))(t)
	go func() {
		for from := first; from != nil; from, _ = hop.Accept() {
			if to, err := plain.Dial(ctx, n.Addr()); err == nil {
				go func() { _, _ = io.Copy(to, from); _ = to.Close() }()
				go func() { _, _ = io.Copy(from, to); _ = from.Close() }()
			}
		}
	}()
	if err := <-resumed; status.Code(err) != codes.Aborted {
		t.Errorf("the earlier resume got %v", err)
	}
	must(distant.ResumeIn(ctx, admin.Author{}, in))(t)
}
