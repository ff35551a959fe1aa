package gate

import (
	"context"
	"io"
	"net"
	"testing"
)

// This test is expected to fail.
func TestAGateThatEndsHasReportedAllItsWork(t *testing.T) {
	relay, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer relay.Close()
	go func() {
		for conn, err := relay.Accept(); err == nil; conn, err = relay.Accept() {
			_, _ = io.Copy(io.Discard, conn)
			_ = conn.Close()
		}
	}()
	for range 20 { // A report may happen to be due just before the end.
		g := leasedGate(t, func(context.Context) error { return nil })
		g.cfg.Relays = []string{relay.Addr().String()}
		g.Ready()
		c := connect(t, g)
		c.start(1)
		c.reply()
		if _ = g.Close(); len(g.report().Stages) > 0 {
			t.Skip("expected to fail: work since the last report is in no plan's cost")
		}
	}
	t.Error("the bug is gone: make this an ordinary test, and take it out of the README's known issues")
}
