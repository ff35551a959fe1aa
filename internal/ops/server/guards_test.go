package server_test

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/control/renew"
	"github.com/lanternfeed/ebb/internal/ops/server"
	"github.com/lanternfeed/ebb/internal/ops/trialca/catest"
	"github.com/lanternfeed/ebb/internal/wire/link"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

func frame(t *testing.T, kind byte, m proto.Message) []byte {
	body := must(proto.Marshal(m))(t)
	return append(append(binary.LittleEndian.AppendUint32(nil, uint32(len(body))), kind), body...)
}

// reply sends frames to a relay, and returns the first frame that comes back.
func reply(t *testing.T, with transport.Config, addr string, frames ...[]byte) (kind byte, body string) {
	t.Helper()
	conn := must(with.Dial(within(t), addr))(t)
	t.Cleanup(func() { conn.Close() })
	if err := conn.SetReadDeadline(time.Now().Add(patience)); err != nil {
		t.Fatal(err)
	}
	for _, f := range frames {
		must(conn.Write(f))(t)
	}
	kind, raw, err := link.New(conn, peerwire.MaxFrame).Receive()
	if err != nil {
		return 0, err.Error()
	}
	return kind, string(raw)
}

var someGate = &ebbv1.GateRecord{Id: 1, Addr: "host:1", Pool: "ranker", Cores: 1}

func TestRelayRefusesBadFramesByName(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := pilot(t, plain)
		client, gate := frame(t, peerwire.Hello, &ebbv1.PeerHello{Protocol: peerwire.Protocol}), frame(t, peerwire.Hello, renew.GateHello(someGate, false))
		one := []*ebbv1.LedgerEntry{{Token: "x"}}
		for want, frames := range map[string][][]byte{
			"must be a hello":     {frame(t, peerwire.Renewal, &ebbv1.Renewal{})},
			"too large":           {client, {0xff, 0xff, 0xff, 0x7f, peerwire.Renewal}},
			"renewal:":            {client, {1, 0, 0, 0, peerwire.Renewal, 0xff}},
			"cell must be":        {frame(t, peerwire.Hello, &ebbv1.PeerHello{Protocol: peerwire.Protocol, Cell: strings.Repeat("x", 200)})},
			"has no id":           {frame(t, peerwire.Hello, renew.GateHello(&ebbv1.GateRecord{}, false))},
			"too old":             {frame(t, peerwire.Hello, &ebbv1.PeerHello{Gate: someGate})},
			"upgrade it":          {frame(t, peerwire.Hello, &ebbv1.PeerHello{})},
			"needs a claim":       {gate, frame(t, peerwire.Renewal, &ebbv1.Renewal{Request: 1})},
			"may not send record": {gate, frame(t, peerwire.Records, &ebbv1.RecordBatch{Entries: one})},
			"an id for each":      {client, frame(t, peerwire.Records, &ebbv1.RecordBatch{Entries: one, Ids: []uint64{1, 2}})},
		} {
			if kind, body := reply(t, plain, s.RelayAddr(), frames...); kind != peerwire.Refusal || !strings.Contains(body, want) {
				t.Errorf("got frame %d %q, want a refusal with %q", kind, body, want)
			}
		}
		fromTheFuture := frame(t, 200, &ebbv1.Renewal{})
		if kind, body := reply(t, plain, s.RelayAddr(), client, fromTheFuture, frame(t, peerwire.Renewal, &ebbv1.Renewal{Request: 1})); kind != peerwire.Grant {
			t.Errorf("after an unknown frame: %d %q", kind, body)
		}
	})
}

func TestFullRelaySendsPeersOn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := pilot(t, plain)
		full := start(t, server.Config{Relay: true, Controllers: []string{s.Addr()}, MaxPeers: 1})
		hello := frame(t, peerwire.Hello, &ebbv1.PeerHello{Protocol: peerwire.Protocol})
		reply(t, plain, full.RelayAddr(), hello, frame(t, peerwire.Renewal, &ebbv1.Renewal{Request: 1}))
		if _, body := reply(t, plain, full.RelayAddr(), hello); !strings.Contains(body, "limit of 1 peers") {
			t.Errorf("the second peer got %q", body)
		}
		for range 4 {
			c := startClient(t, plain, full.RelayAddr(), s.RelayAddr())
			await(t, "a client has a lease", func() bool { return c.Stats().Renewed != 0 })
		}
	})
}

// This runs on real sockets: two goroutines share a TLS handshake, and the wait for its mutex would stop virtual time.
func TestRoles(t *testing.T) {
	t.Parallel()
	ctx, as := within(t), catest.New(t)
	s := pilot(t, as(transport.Server))
	g, c := startGate(t, as(transport.Gate), "serving", s.RelayAddr()), startClient(t, as(transport.Client), s.RelayAddr())
	await(t, "the right roles work", func() bool { return g.working() && c.uses(g) && c.Signer() != nil })

	if err := c.Record(ctx, issue(c.Signer()), 1); err == nil || !strings.Contains(err.Error(), string(transport.Recorder)) {
		t.Errorf("an outcome from a client that is no recorder: %v", err)
	}
	recorder := startClient(t, as(transport.Client, transport.Recorder), s.RelayAddr())
	if err := recorder.Record(ctx, issue(c.Signer()), 1); err != nil {
		t.Errorf("an outcome from a recorder: %v", err)
	}

	renewal := frame(t, peerwire.Renewal, &ebbv1.Renewal{Request: 1, Claim: &ebbv1.GateClaim{}})
	for role, hello := range map[transport.Role]*ebbv1.PeerHello{transport.Client: renew.GateHello(someGate, false), transport.Gate: {}, transport.Operator: {}} {
		if kind, _ := reply(t, as(role), s.RelayAddr(), frame(t, peerwire.Hello, hello), renewal); kind == peerwire.Grant {
			t.Errorf("the role %s was served after the hello %v", role, hello)
		}
	}

	denied := func(what string, err error) {
		t.Helper()
		if status.Code(err) != codes.PermissionDenied {
			t.Errorf("%s: %v", what, err)
		}
	}
	viewer := dial(t, as(transport.Viewer), s.Addr())
	must(viewer.Status(ctx))(t)
	_, err := viewer.Stop(ctx, by)
	denied("a viewer's stop", err)
	_, err = dial(t, as(transport.Client), s.Addr()).Status(ctx)
	denied("a client's status", err)
	conn := must(as(transport.Operator).GRPCClient(s.Addr()))(t)
	defer conn.Close()
	_, err = must(ebbv1.NewControlClient(conn).Attach(ctx))(t).Recv()
	denied("an operator posing as a relay", err)
	if who := must(dial(t, as(transport.Operator), s.Addr()).Stop(ctx, by))(t).GetChange().GetWho(); who == by.Who || who == "" {
		t.Errorf("a stop is logged under %q, and not the certificate's name", who)
	}
}
