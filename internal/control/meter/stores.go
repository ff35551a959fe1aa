package meter

import (
	"cmp"
	"sync"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// storeTallies is the reports of stores in the making, by name.
type storeTallies struct{ table[string, storeTally] }

type storeTally struct {
	seconds, limit, flight float64
	admitted, refused      uint64
	reads                  Sketch
	endpoints              table[string, struct{}]
	trips                  table[string, tripTally]
	quickest               time.Duration // of baseline's reads, or 0
}

type tripTally struct{ sum, squares float64 }

func (s *storeTally) addTrips(endpoint string, sum, squares float64) {
	t := entry(&s.trips, endpoint, MaxEndpoints)
	t.sum, t.squares = t.sum+sum, t.squares+squares
}

func (s *storeTally) noteQuickest(read time.Duration) {
	if read > 0 {
		s.quickest = min(cmp.Or(s.quickest, read), read)
	}
}

func (t *storeTallies) merge(reports []*pb.StoreReport) {
	for _, r := range reports {
		s := entry(&t.table, r.Name, maxOfAll)
		s.seconds, s.limit, s.flight = s.seconds+amount(r.WindowSeconds), s.limit+amount(r.LimitSeconds), s.flight+amount(r.FlightSeconds)
		s.admitted, s.refused = s.admitted+min(r.Admitted, maxCount), s.refused+min(r.Refused, maxCount)
		s.reads.MergeProto(r.Reads)
		for _, name := range r.Endpoints {
			entry(&s.endpoints, name, MaxEndpoints)
		}
		for _, trips := range r.Trips {
			s.addTrips(trips.Endpoint, amount(trips.Sum), amount(trips.Squares))
		}
		s.noteQuickest(time.Duration(r.QuickestBaselineNs))
	}
}

func (t *storeTallies) report() []*pb.StoreReport {
	return list(&t.table, func(name string, s *storeTally) *pb.StoreReport {
		return &pb.StoreReport{
			Name: name, WindowSeconds: s.seconds, LimitSeconds: s.limit, FlightSeconds: s.flight,
			Admitted: s.admitted, Refused: s.refused, Reads: s.reads.Proto(), Endpoints: s.endpoints.keys, QuickestBaselineNs: int64(s.quickest),
			Trips: list(&s.trips, func(endpoint string, t *tripTally) *pb.StoreTrips {
				return &pb.StoreTrips{Endpoint: endpoint, Sum: t.sum, Squares: t.squares}
			}),
		}
	})
}

// gateless is what a client meters of the pools that have no gates.
type gateless struct {
	mu     sync.Mutex
	pools  table[string, gateTally]
	stores storeTallies
}

// Work counts a stage that ran in this process, or read a store from it, as Gate.Extra does a gate's.
func (c *Client) Work(pool, plan, stage string, units float64, took time.Duration, finished bool) {
	g := &c.gateless
	g.mu.Lock()
	defer g.mu.Unlock()
	entry(&g.pools, pool, maxEntries).addExtra(plan, stage, unsplit(units, took, finished))
}

// Use accounts for the process's own cores, as part of a local pool.
func (c *Client) Use(pool string, use *pb.GateUse) {
	g := &c.gateless
	g.mu.Lock()
	defer g.mu.Unlock()
	entry(&g.pools, pool, maxEntries).use.merge(use)
}

// Reads notes that an endpoint's baseline read a store, among so many round trips to any. quickest may be 0.
func (c *Client) Reads(endpoint, store string, trips int, quickest time.Duration) {
	g := &c.gateless
	g.mu.Lock()
	defer g.mu.Unlock()
	s := entry(&g.stores.table, store, maxEntries)
	entry(&s.endpoints, endpoint, MaxEndpoints)
	s.addTrips(endpoint, float64(trips), float64(trips)*float64(trips))
	s.noteQuickest(quickest)
}

func (g *gateless) drain(into *pb.ClientReport) *pb.ClientReport {
	g.mu.Lock()
	defer g.mu.Unlock()
	into.Pools = list(&g.pools, func(name string, t *gateTally) *pb.PoolReport { return &pb.PoolReport{Name: name, Gates: t.report()} })
	into.Stores = g.stores.report()
	g.pools, g.stores = table[string, gateTally]{}, storeTallies{}
	return into
}
