package node

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/wire/link"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lanternfeed"
	pb "github.com/lanternfeed/ebb/lanternfeed/proto/lanternfeed/v1"
	"github.com/lanternfeed/ebb/transport"
)

const (
	probeEvery  = 100 * time.Millisecond
	probeWithin = time.Second
)

// countFrames returns c with the frames that its connections carry, either way, added to sum.
func countFrames(c transport.Config, sum *atomic.Int64) transport.Config {
	beneath := c.Wrap
	c.Wrap = func(conn net.Conn, addr string) net.Conn { return &countedConn{Conn: beneath(conn, addr), sum: sum} }
	return c
}

type countedConn struct {
	net.Conn
	sum *atomic.Int64
	in  link.Counter

	writing sync.Mutex
	out     link.Counter
}

func (c *countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.sum.Add(int64(c.in.Count(p[:n])))
	return n, err
}

func (c *countedConn) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.sum.Add(int64(c.out.Count(p)))
	return c.Conn.Write(p)
}

// watchTraffic reports the clients' messages, and the round trip to a host, for as long as the load lasts.
func (p *clients) watchTraffic() error {
	if len(p.active) == 0 {
		return nil
	}
	serving := p.active[0].serving
	probe, err := lanternfeed.Wire{Transport: p.transport("probe", p.fleet.ClientZone(p.active[0].id)), GRPC: p.GRPC}.Dial(p.Hosts[serving[p.Clients[0]%len(serving)]].Baseline)
	if err != nil {
		return err
	}
	go p.atEach(probeEvery, func(at time.Duration) {
		ctx, cancel := context.WithTimeout(context.Background(), probeWithin)
		defer cancel()
		sent := time.Now()
		if _, err := pb.NewFeedServiceClient(probe).Load(ctx, &pb.LoadRequest{}); err == nil {
			p.report(Report{RoundTrip: &raw.RoundTrip{At: at, Took: time.Since(sent)}})
		}
	})
	var began time.Duration
	go p.atEach(raw.TrafficStep, func(at time.Duration) {
		for id, c := range p.byID {
			// The step in which the process started, or through which it was frozen, is no whole step.
			if messages := int(c.messages.Swap(0)); c.frontend != nil && began == at-raw.TrafficStep {
				p.report(Report{Traffic: &raw.Traffic{From: began, Client: id, Messages: messages}})
			}
		}
		began = at
	})
	return nil
}

// atEach calls do at each multiple of a step from the run's start to its end, and skips those that it misses.
func (n *node) atEach(step time.Duration, do func(at time.Duration)) {
	for n.now() <= 0 {
		time.Sleep(probeEvery)
	}
	for {
		next := n.now().Truncate(step) + step
		if next > n.fleet.Scenario.DurationS.Duration() {
			return
		}
		time.Sleep(next - n.now())
		do(next)
	}
}
