package ledgerclient_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// playedNode refuses every call with its code, unless that is OK.
type playedNode struct {
	ebbv1.UnimplementedLedgerServer
	ebbv1.UnimplementedQuorumServer
	addr   string
	code   codes.Code
	leads  bool
	voters []string
	seals  atomic.Bool
}

func (n *playedNode) Describe(context.Context, *ebbv1.DescribeLedgerRequest) (*ebbv1.LedgerInfo, error) {
	return &ebbv1.LedgerInfo{Leader: n.leads, Voters: n.voters, OpensSealed: n.seals.Load()}, nil
}

func (n *playedNode) Probe(context.Context, *ebbv1.QuorumRequest) (*ebbv1.QuorumStatus, error) {
	s := &ebbv1.QuorumStatus{Addr: n.addr, Cluster: 1, Roster: new(ebbv1.QuorumRoster)}
	for _, addr := range n.voters {
		s.Roster.Seats = append(s.Roster.Seats, &ebbv1.QuorumSeat{Addr: addr, Voter: true})
	}
	if n.leads {
		s.State = ebbv1.QuorumState_QUORUM_STATE_LEADER
	}
	return s, nil
}

func (n *playedNode) Append(_ context.Context, r *ebbv1.AppendRequest) (*ebbv1.AppendResponse, error) {
	return &ebbv1.AppendResponse{Statuses: make([]ebbv1.EntryStatus, len(r.Entries)), OpensSealed: n.seals.Load()}, status.Error(n.code, "no")
}

func (n *playedNode) Estimate(context.Context, *ebbv1.EstimateRequest) (*ebbv1.Estimates, error) {
	return &ebbv1.Estimates{
		Estimates: []*ebbv1.Estimate{{Low: 1, HelpsAnyway: true}}, Guardrails: []*ebbv1.GuardrailVerdict{{Kept: true}, {Broken: true}}, DoubtsOldGains: n.seals.Load(),
	}, nil
}

func playNodes(t *testing.T, nodes []playedNode) []string {
	addrs := make([]string, len(nodes))
	for i := range nodes {
		server, listener, err := transport.Config{}.GRPCServer("127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		addrs[i], nodes[i].voters = listener.Addr().String(), addrs
		nodes[i].addr = addrs[i]
		ebbv1.RegisterQuorumServer(server, &nodes[i])
		ebbv1.RegisterLedgerServer(server, &nodes[i])
		t.Cleanup(server.Stop)
		go func() { _ = server.Serve(listener) }()
	}
	return addrs
}

func appendThrough(t *testing.T, cfg ledgerclient.Config) error {
	c, err := ledgerclient.New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	_, err = c.Append(t.Context(), []*ebbv1.LedgerEntry{{}})
	return err
}

func TestOnlyTheLeaderOrAMajorityRefusesForGood(t *testing.T) {
	const full, waiting = codes.ResourceExhausted, codes.Unavailable
	for name, c := range map[string]struct {
		nodes []playedNode
		want  error
	}{
		"a full follower":   {[]playedNode{{code: full}, {code: waiting}, {leads: true}}, nil},
		"a broken follower": {[]playedNode{{code: codes.Internal}, {leads: true}, {code: waiting}}, nil},
		"a full leader":     {[]playedNode{{code: full, leads: true}, {code: waiting}, {code: waiting}}, ledgerclient.ErrFull},
		"a full majority":   {[]playedNode{{code: full}, {code: waiting}, {code: full}}, ledgerclient.ErrFull},
		"a full pilot":      {[]playedNode{{code: full}}, ledgerclient.ErrFull},
	} {
		if err := appendThrough(t, ledgerclient.Config{Addrs: playNodes(t, c.nodes)[:1]}); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestANameThatMovesToAnotherHostIsFollowed(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	old := append(playNodes(t, []playedNode{{code: codes.Unavailable}}), playNodes(t, []playedNode{{leads: true}})...)
	var dials atomic.Int32
	moved := transport.Config{Wrap: func(conn net.Conn, _ string) net.Conn {
		if dials.Add(1) == 1 {
			return conn
		}
		_ = conn.Close()
		conn, _ = net.Dial("tcp", old[1])
		return conn
	}}
	if err := appendThrough(t, ledgerclient.Config{Addrs: old[:1], Transport: moved, RetryFor: time.Minute}); err != nil {
		t.Error(err)
	}
}

func TestNoTokenIsEncryptedWhileAnyNodeIsOld(t *testing.T) {
	nodes := []playedNode{{leads: true}, {}}
	nodes[0].seals.Store(true) // It has yet to hear of the other.
	c, err := ledgerclient.New(ledgerclient.Config{Addrs: playNodes(t, nodes)})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if c.AskVersions(t.Context(), time.Minute); c.OpensSealed() {
		t.Fatal("it takes an old node for a new one")
	}
	for _, upgraded := range []bool{false, true} {
		nodes[1].seals.Store(upgraded)
		if _, err := c.Append(t.Context(), []*ebbv1.LedgerEntry{{}}); err != nil || c.OpensSealed() != upgraded {
			t.Errorf("with the other node upgraded: %v, it encrypts: %v (%v)", upgraded, c.OpensSealed(), err)
		}
	}
}

func TestALedgerOfVersion04AcquitsNoPlan(t *testing.T) {
	nodes := []playedNode{{leads: true}}
	c, err := ledgerclient.New(ledgerclient.Config{Addrs: playNodes(t, nodes)})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for _, upgraded := range []bool{false, true} {
		nodes[0].seals.Store(upgraded)
		got, err := c.EstimatesFor(t.Context(), false, nil)
		if err != nil {
			t.Fatal(err)
		}
		if e := got.Estimates[0]; e.Unproven == upgraded || e.HelpsAnyway != upgraded || got.Guardrails[0].Kept != upgraded || !got.Guardrails[1].Broken {
			t.Errorf("upgraded: %v, and the controller gets %v", upgraded, got)
		}
	}
}
