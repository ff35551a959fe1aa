package node

import (
	"context"
	"encoding/gob"
	"io"
	"net"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/lab/load"
	"github.com/lanternfeed/ebb/lab/trace"
)

func TestAnOrderThatOvertakesTheStartWaitsForIt(t *testing.T) {
	p := &clients{node: &node{output: gob.NewEncoder(io.Discard)}, started: make(chan struct{})}
	p.condition.Store(&Condition{})
	p.trace.Store(new(trace.Trace))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	outlet, err := load.Dial(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	outlet.Send(load.Order{ID: 1, Scheduled: time.Second})
	outlet.End()
	time.AfterFunc(100*time.Millisecond, func() {
		now := &Condition{Start: mono.Now().Add(-time.Second)}
		p.apply(p.condition.Swap(now), now)
	})
	asked, leave := context.WithCancel(t.Context())
	defer leave()
	var began time.Duration
	p.takeOrders(asked, listener, func(load.Order) { began = p.now() })
	if p.inFlight.Wait(); began < time.Second {
		t.Errorf("a request for 1s began at %v, so its latency would be too short by the difference", began)
	}
}
