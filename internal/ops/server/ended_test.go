package server_test

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/control/peer"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

func TestAStopCountsAGateThatHasLeftOnlyWhileItStillListens(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	n := pilot(t, transport.Config{})
	operator, listener := dial(t, transport.Config{}, n.Addr()), must(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer listener.Close()
	outgoing := must(net.Dial("tcp", listener.Addr().String()))(t) // Its port is taken, and refuses connections.
	defer outgoing.Close()
	for _, addr := range []net.Addr{listener.Addr(), outgoing.LocalAddr()} {
		var works atomic.Bool
		g := peer.StartGate(peer.GateConfig{
			Relays: []string{n.RelayAddr()}, Pool: "ranker", Addr: addr.String(), Cores: 1, Logger: quiet,
			OnGrant: func(grant lease.Grant) { works.Store(grant.Share > 0) },
		})
		await(t, "the gate works", works.Load)
		g.Close()
	}
	must(operator.Stop(within(t), by))(t)
	var got *ebbv1.Confirmation
	await(t, "a gate is forgotten", func() bool {
		got = must(operator.AwaitStop(within(t), nil))(t)
		return got.GetGates() < 2
	})
	if got.GetUnheard() != 1 {
		t.Errorf("the confirmation is %v", got)
	}
}
