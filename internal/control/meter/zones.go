package meter

import (
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// MaxZones is the most zones in a report. MaxZoneEntries bounds each list of one.
	MaxZones, MaxZoneEntries = 32, 1 << 14
)

// Locate notes in one client's report, which may be nil, its zone and the cell that it names.
func Locate(r *pb.ClientReport, zone, cell string) {
	if r == nil {
		return
	}
	z := &pb.ZoneReport{Name: zone, ClientSeconds: r.ClientSeconds, BacklogSeconds: r.BacklogSeconds, Requests: r.Requests}
	for _, e := range r.Endpoints {
		requests := e.Failed
		for _, n := range e.Baseline.GetCounts() {
			requests += n
		}
		z.Cells = append(z.Cells, &pb.CellRequests{Cell: cell, Endpoint: e.Name, Requests: requests})
	}
	for _, e := range r.Endings {
		if choose.Reason(e.Reason) == choose.Enhanced {
			z.Enhanced = append(z.Enhanced, e)
		}
	}
	for _, o := range r.Offers {
		o.Zone = zone
	}
	r.Zones = []*pb.ZoneReport{z}
}

type zoneTally struct {
	seconds, backlog float64
	requests         uint64
	cells            table[cellKey, uint64]
	enhanced         table[string, uint64]
}

type cellKey struct{ cell, endpoint string }

// merge adds r, which is a part of whole.
func (t *zoneTally) merge(r *pb.ZoneReport, whole *pb.ClientReport) {
	seconds := min(amount(r.ClientSeconds), amount(whole.ClientSeconds))
	t.seconds, t.backlog, t.requests = t.seconds+seconds, t.backlog+min(amount(r.BacklogSeconds), seconds), t.requests+min(r.Requests, whole.Requests)
	for _, c := range r.Cells {
		if max(len(c.Cell), len(c.Endpoint)) <= MaxName {
			*findOrAdd(&t.cells, cellKey{c.Cell, c.Endpoint}, MaxZoneEntries) += min(c.Requests, whole.Requests)
		}
	}
	for _, e := range r.Enhanced {
		*entry(&t.enhanced, e.Plan, maxEntries) += min(e.Count, whole.Requests)
	}
}

func reportZone(name string, t *zoneTally) *pb.ZoneReport {
	return &pb.ZoneReport{
		Name: name, ClientSeconds: t.seconds, BacklogSeconds: t.backlog, Requests: t.requests,
		Cells: list(&t.cells, func(k cellKey, n *uint64) *pb.CellRequests {
			return &pb.CellRequests{Cell: k.cell, Endpoint: k.endpoint, Requests: *n}
		}),
		Enhanced: list(&t.enhanced, func(plan string, n *uint64) *pb.EndingCount { return &pb.EndingCount{Plan: plan, Count: *n} }),
	}
}

type useKey struct {
	zone, shard, borrower string
	lent                  bool
}

// AddZoneUse says where some of a pool's use, which AddGate has counted, took place.
func (m *Merger) AddZoneUse(pool string, u *pb.ZoneUse) {
	if u.Use != nil {
		findOrAdd(&entry(&m.pools, pool, maxOfAll).zones, useKey{u.Zone, u.Shard, u.GetBorrower(), u.Borrower != nil}, MaxZoneEntries).merge(u.Use)
	}
}

func reportZoneUse(k useKey, u *useTally) *pb.ZoneUse {
	r := &pb.ZoneUse{Zone: k.zone, Shard: k.shard, Use: u.report()}
	if k.lent {
		r.Borrower = &k.borrower
	}
	return r
}

// Received counts an extra call that has arrived, and the round trip to its dispatcher.
func (g *Gate) Received(bytes int, trip time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	u := &g.work.use
	u.calls, u.bytes, u.trips = u.calls+1, u.bytes+float64(bytes), u.trips+trip.Seconds()
}

// Answered counts the bytes of an answer.
func (g *Gate) Answered(bytes int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.work.use.bytes += float64(bytes)
}
