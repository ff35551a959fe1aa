package ebb_test

import (
	"context"
	"testing"
	"time"

	"github.com/lanternfeed/ebb"
)

// A slow machine only makes the last lane later, so it cannot fail this test.
func TestAClientOpensEveryLaneButNotAllOnItsFirstRequest(t *testing.T) {
	t.Parallel()
	const gates = 16
	c, _ := startCluster(t)
	for range gates - 1 {
		c.startGate("model", func(context.Context) error { return nil })
	}
	c.await("enhanced")

	opened := make(chan string, 1024)
	client, err := ebb.New(ebb.Config{Relays: []string{c.server.RelayAddr()}, Logger: silent, OnGate: func(addr string, usable bool) {
		if usable {
			opened <- addr
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	for client.Stats().LeaseLeft <= 0 {
		time.Sleep(time.Millisecond)
	}

	first := time.Now()
	do(t, client, answer("more"))
	for open := map[string]bool{}; len(open) < gates; {
		select {
		case addr := <-opened:
			open[addr] = true
		case <-time.After(time.Minute):
			t.Fatalf("%d of %d lanes opened", len(open), gates)
		}
	}
	if took := time.Since(first); took < 250*time.Millisecond {
		t.Errorf("all %d lanes opened within %v of the first request", gates, took)
	}
}
