package e2e_test

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/transport"
)

// metered counts what is written, and loses it while lost is set.
type metered struct {
	net.Conn
	written *atomic.Int64
	lost    *atomic.Bool
}

func (c metered) Write(p []byte) (int, error) {
	if c.written.Add(int64(len(p))); c.lost.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestALargeCallPassesTheRelayOnlyIfItsGateIsOutOfReach(t *testing.T) {
	t.Parallel()
	s, in := startTiers(t), bytes.Repeat([]byte("large"), 200<<10)
	for _, walled := range []bool{false, true} {
		var toRelay, toGates atomic.Int64
		var lost atomic.Bool
		lost.Store(walled)
		client := s.newPatient(ebb.Config{Transport: transport.Config{Wrap: func(c net.Conn, addr string) net.Conn {
			if addr == s.server.RelayAddr() {
				return metered{c, &toRelay, new(atomic.Bool)}
			}
			return metered{c, &toGates, &lost}
		}}})
		relayed := func() bool {
			before := toRelay.Load()
			res := runOn(t, client, "a", func(ctx context.Context) (string, error) {
				out, err := invoke(ctx, ebb.Stage(ctx, "rank").Invoke, "/t/Sign", in)
				return string(bytes.TrimPrefix(out, in)), err
			})
			if res.Value != "r" {
				t.Fatalf("the plan ended as %s (%v), with %d bytes", res.Reason, res.Err, len(res.Value))
			}
			return toRelay.Load()-before >= int64(len(in))
		}
		// The first calls are relayed while the gate is dialed.
		for calls := 0; relayed() != walled; calls++ {
			if walled || calls == 500 {
				t.Fatalf("with the gate walled off %v, %d bytes went to the relay and %d to gates", walled, toRelay.Load(), toGates.Load())
			}
		}
		if walled && (!relayed() || toGates.Load() >= int64(len(in))) {
			t.Errorf("%d bytes were sent to a gate that has never answered", toGates.Load())
		}
	}
}
