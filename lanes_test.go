package ebb_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/transport"
)

// A slow machine only makes the last lane later, so it cannot fail this test.
func TestAClientOpensEveryLaneButNotAllAtOnce(t *testing.T) {
	t.Parallel()
	const gates = 16
	c, _ := startCluster(t)
	for range gates - 1 {
		c.startGate("model", func(context.Context) error { return nil })
	}
	c.await("enhanced")

	t.Run("with a lease", func(t *testing.T) {
		client, opened := c.watchedClient(t, transport.Config{})
		for client.Stats().LeaseLeft <= 0 {
			time.Sleep(time.Millisecond)
		}
		first := time.Now()
		do(t, client, answer("more"))
		expectSpread(t, opened, gates, first)
	})
	t.Run("before the relay answers", func(t *testing.T) {
		relayUp := make(chan struct{})
		client, opened := c.watchedClient(t, transport.Config{Wrap: func(conn net.Conn, _ string) net.Conn {
			<-relayUp
			return conn
		}})
		do(t, client, answer("more"))
		time.Sleep(1500 * time.Millisecond)
		first := time.Now()
		close(relayUp)
		expectSpread(t, opened, gates, first)
	})
}

// watchedClient starts another client, which reports each gate that it begins to use.
func (c *cluster) watchedClient(t *testing.T, via transport.Config) (*ebb.Client, <-chan string) {
	opened := make(chan string, 1024)
	client, err := ebb.New(ebb.Config{Relays: []string{c.server.RelayAddr()}, Transport: via, Logger: silent, OnGate: func(addr string, usable bool) {
		if usable {
			opened <- addr
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close() })
	return client, opened
}

func expectSpread(t *testing.T, opened <-chan string, gates int, since time.Time) {
	t.Helper()
	for open := map[string]bool{}; len(open) < gates; {
		select {
		case addr := <-opened:
			open[addr] = true
		case <-time.After(time.Minute):
			t.Fatalf("%d of %d lanes opened", len(open), gates)
		}
	}
	if took := time.Since(since); took < 250*time.Millisecond {
		t.Errorf("all %d lanes opened within %v", gates, took)
	}
}
