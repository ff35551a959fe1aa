package meter

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/stripe"
	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// cellEvery is the least time between a client's reports to its dispatcher.
	cellEvery = 150 * time.Millisecond
	// A merged report has at most maxCuts of the cells' cuts, with sentences of maxEvidence bytes.
	maxCuts, maxEvidence = 64, 1024
)

// cellMeter counts what a client tells its dispatcher, which hears of harm much sooner than the leader.
type cellMeter struct {
	tallies stripe.Set[clientTally]
	drained atomic.Int64 // a mono.Time
}

// countBaseline counts a request's baseline in t, which is for the leader, and for the dispatcher too.
func (c *Client) countBaseline(t *clientTally, in *choose.Input, d *choose.Decision, ending choose.Reason, took time.Duration, failed bool) *endpointTally {
	e := entry(&t.endpoints, in.Endpoint, MaxEndpoints)
	e.count(d, ending, took, failed)
	if t.cell = d.Cell; slices.Contains(d.Cell.GetTroubled(), in.Endpoint) {
		if failed {
			e.troubledFailed++
		} else {
			e.troubled.Add(took)
		}
	}
	s := c.cell.tallies.Lock()
	s.Value.requests++
	entry(&s.Value.endpoints, in.Endpoint, MaxEndpoints).count(d, ending, took, failed)
	s.Unlock()
	return e
}

// ForDispatcher returns the frame that tells the client's dispatcher of its latest requests, or nil
// if none is due. It is to be called after each request.
func (c *Client) ForDispatcher(now mono.Time) *pb.FromClient {
	last := c.cell.drained.Load()
	span := now.Sub(mono.Time(last))
	if span < cellEvery || !c.cell.drained.CompareAndSwap(last, int64(now)) {
		return nil
	}
	return &pb.FromClient{Report: drain(&c.cell.tallies, min(span, longestGap))}
}

// cutTable has the latest word on each of the cells' cuts.
type cutTable struct {
	table[[3]string, *pb.CutStatus]
}

func (t *cutTable) merge(cuts []*pb.CutStatus) {
	for _, c := range cuts {
		if max(len(c.Cell), len(c.Endpoint), len(c.Plan), len(c.State)) <= MaxName && len(c.Evidence) <= maxEvidence && amount(c.NextTryS) == c.NextTryS {
			*t.at([3]string{c.Cell, c.Endpoint, c.Plan}, maxCuts) = c
		}
	}
}

func (t *cutTable) report() []*pb.CutStatus {
	return list(&t.table, func(_ [3]string, c **pb.CutStatus) *pb.CutStatus { return *c })
}
