package place

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/dispatch"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// toClient is the effects of a cell with no gates.
type toClient struct {
	dispatch.Effects
	hear func(*pb.ToClient)
}

func (c toClient) ToClient(_ *dispatch.Client, m *pb.ToClient) { c.hear(m) }

func TestARelayThatOftenStallsKeepsMuchOfItsWork(t *testing.T) {
	const requests, apart, stall = 10_000, 10 * ms, 100 * ms
	var b backoff
	var stalledUntil mono.Time
	var waiting []*pb.FromClient
	now, random, served := mono.Time(time.Hour), rand.New(rand.NewPCG(1, 0)), 0
	cell := dispatch.New(dispatch.Config{}, toClient{hear: func(m *pb.ToClient) {
		if m.Id != 0 {
			b.hear(now, time.Duration(m.CongestionNs), random.Float64)
		}
	}})
	client := cell.Join(now, nil, "")
	run := func() {
		if now < stalledUntil {
			return
		}
		for ; len(waiting) > 0; waiting = waiting[1:] {
			cell.FromClient(now, client, waiting[0])
		}
		if now >= cell.Next() {
			cell.Advance(now)
		}
	}
	for i := range uint64(requests) {
		now = now.Add(apart)
		if run(); random.IntN(70) == 0 {
			stalledUntil = now.Add(stall)
		}
		if b.admits(now) {
			waiting = append(waiting, &pb.FromClient{Id: i + 1, Order: &pb.Order{Sent: int64(now), Cutoff: int64(now.Add(80 * ms))}})
			if run(); len(waiting) == 0 {
				served++
			}
		}
	}
	if t.Logf("%d of %d were served", served, requests); served < requests/4 {
		t.Error("frequent stalls are taken for a lasting queue")
	}
}
