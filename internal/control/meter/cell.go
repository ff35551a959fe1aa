package meter

import (
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/stripe"
	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// A client reports to its dispatcher at most every cellEvery. Reports load its machine as plans do, and no cut would
	// stop them. So each attempt or failure earns one, up to mostEarned, and one that is not earned waits for cellAtLeast.
	cellEvery, cellAtLeast, mostEarned = 150 * time.Millisecond, 1250 * time.Millisecond, 4
	// A new client has firstEarned, so that a new cell is seen before its plans begin.
	firstEarned = 6
	// A merged report has at most maxCuts of the cells' cuts, with sentences of maxEvidence bytes.
	maxCuts, maxEvidence = 64, 1024
)

// cellMeter counts what a client tells its dispatcher, which hears of harm much sooner than the leader.
type cellMeter struct {
	tallies stripe.Set[clientTally]
	drained atomic.Int64 // a mono.Time
	earned  atomic.Int32 // a lost update does no harm
	// saved is the latest terms that had a dispatcher's state. asked is the latest that wanted it, and answered the latest that got it.
	saved, asked, answered atomic.Pointer[pb.CellTerms]
	// kept has the leader's memory of the cells' cuts, if the next report should pass that on.
	kept atomic.Pointer[pb.Terms]
}

func (m *cellMeter) note(d *choose.Decision) {
	terms := d.Cell
	if (terms == nil || terms.WantsSaved) && m.saved.Load() == nil && d.Terms != nil && len(d.Terms.Terms().CellCuts) > 0 {
		m.kept.Store(d.Terms.Terms())
	}
	if len(terms.GetSaved()) > 0 && m.saved.Load() != terms {
		m.saved.Store(terms)
	} else if terms.GetWantsSaved() && m.asked.Load() != terms {
		m.asked.Store(terms)
	}
}

// countBaseline counts a request's baseline in t, which is for the leader, and for the dispatcher too.
func (c *Client) countBaseline(t *clientTally, in *choose.Input, d *choose.Decision, ending choose.Reason, went timing) *endpointTally {
	endpoint, took, failed := in.MeasuredAs(), went.took, went.failed
	t.inTrials++
	t.slices.count(in, d, went, true)
	e := entry(&t.endpoints, endpoint, t.roomFor(endpoint))
	e.count(d, ending, took, in.Units(), failed)
	e.inCells = e.inCells || d.Cell != nil
	if t.cell = d.Cell; slices.Contains(d.Cell.GetTroubled(), endpoint) {
		e.inTrouble = true
	}
	c.cell.note(d)
	if earned := c.cell.earned.Load(); earned < mostEarned && (d.Plan != nil || failed || d.Cell.GetTrial().GetTesting() || slices.ContainsFunc(d.Cell.GetCuts(), isProbe)) {
		c.cell.earned.Store(earned + 1)
	}
	s := stripe.Lock(&c.cell.tallies)
	s.Value.requests++
	s.Value.inTrials++
	s.Value.slices.count(in, d, went, false)
	s.Value.unixMs = d.Trial.UnixMs + (took + went.held).Milliseconds()
	inCell := entry(&s.Value.endpoints, endpoint, s.Value.roomFor(endpoint))
	inCell.count(d, ending, took, in.Units(), failed)
	inCell.noteVersions(d.Terms)
	s.Unlock()
	return e
}

// ForDispatcher returns the frame that tells the client's dispatcher of its latest requests, or nil
// if none is due. It is to be called after each request.
func (c *Client) ForDispatcher(now mono.Time) *pb.FromClient {
	last := c.cell.drained.Load()
	span := now.Sub(mono.Time(last))
	earned := c.cell.earned.Load()
	if span < cellEvery || earned == 0 && span < cellAtLeast || !c.cell.drained.CompareAndSwap(last, int64(now)) {
		return nil
	}
	c.cell.earned.Store(max(earned-1, 0))
	r := fit(drain(&c.cell.tallies, min(span, longestGap)))
	if asked := c.cell.asked.Load(); c.cell.answered.Swap(asked) != asked {
		r.Saved = c.cell.saved.Load().GetSaved()
	}
	r.Cuts = c.cell.kept.Swap(nil).GetCellCuts()
	return &pb.FromClient{Report: r}
}

// Probing is the state of a cut that stops a plan for a moment, to see what becomes of baseline.
const Probing = "probing"

func isProbe(c *pb.CutStatus) bool { return c.State == Probing }

type cutKey struct {
	cell, endpoint, plan string
	byTrial              bool
}

// cutTable has the latest word on each of the cells' cuts.
type cutTable struct {
	table[cutKey, *pb.CutStatus]
}

func (t *cutTable) merge(cuts []*pb.CutStatus) {
	for _, c := range cuts {
		if max(len(c.Cell), len(c.Endpoint), len(c.Plan), len(c.State)) <= MaxName && len(c.Version)+proto.Size(c.Lasting)+proto.Size(c.Level) <= maxEvidence &&
			len(c.Evidence) <= maxEvidence && amount(c.NextTryS) == c.NextTryS {
			*findOrAdd(&t.table, cutKey{c.Cell, c.Endpoint, c.Plan, c.Level != nil}, maxCuts) = c
		}
	}
}

func (t *cutTable) report() []*pb.CutStatus {
	return list(&t.table, func(_ cutKey, c **pb.CutStatus) *pb.CutStatus { return *c })
}
