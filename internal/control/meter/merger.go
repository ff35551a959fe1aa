package meter

import (
	"math/rand/v2"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Merger folds reports into one of bounded size, and drops whatever in them is
// malformed. It never changes a report, but may keep parts of one, so the caller
// must not change it either. It is not safe for concurrent use.
type Merger struct {
	clients  clientTally
	pools    table[string, poolTally]
	stores   storeTallies
	admitted gateTally // only its draws
	used     bool
}

type poolTally struct {
	gates  gateTally
	shards table[string, useTally]
	zones  table[useKey, useTally]
}

// NewMerger returns an empty Merger whose sampling follows from seed.
func NewMerger(seed uint64) *Merger {
	m := &Merger{}
	m.clients.offers.random = *rand.NewPCG(seed, 1)
	return m
}

// AddClient adds one client's report, which may be nil.
func (m *Merger) AddClient(r *pb.ClientReport) {
	m.used = m.used || r != nil
	m.clients.merge(r)
	m.stores.merge(r.GetStores())
	for _, p := range r.GetPools() {
		m.AddGate(p.Name, "", p.Gates)
	}
}

// AddGate adds one gate's report, which may be nil.
func (m *Merger) AddGate(pool, shard string, r *pb.GateReport) {
	if r == nil {
		return
	}
	m.used = true
	p := entry(&m.pools, pool, maxOfAll)
	p.gates.merge(r)
	if shard != "" {
		entry(&p.shards, shard, MaxShards).merge(r.Use)
	}
}

// Add adds a report that is already merged, which may be nil.
func (m *Merger) Add(r *pb.Report) {
	m.AddClient(r.GetClients())
	m.used = m.used || len(r.GetStores())+len(r.GetDraws()) > 0
	m.stores.merge(r.GetStores())
	m.admitted.merge(&pb.GateReport{Draws: r.GetDraws()})
	for _, p := range r.GetPools() {
		m.AddGate(p.Name, "", p.Gates)
		into := entry(&m.pools, p.Name, maxOfAll)
		for _, s := range p.Shards {
			entry(&into.shards, s.Name, MaxShards).merge(s.Use)
		}
		for _, u := range p.Zones {
			m.AddZoneUse(p.Name, u)
		}
	}
}

// Drain returns all that was added since the last call, or nil if nothing was.
func (m *Merger) Drain() *pb.Report {
	if !m.used {
		return nil
	}
	r := &pb.Report{
		Clients: m.clients.report(), Stores: m.stores.report(), Draws: m.admitted.report().Draws,
		Pools: list(&m.pools, func(name string, p *poolTally) *pb.PoolReport {
			return &pb.PoolReport{Name: name, Gates: p.gates.report(), Zones: list(&p.zones, reportZoneUse), Shards: list(&p.shards, func(name string, u *useTally) *pb.ShardUse {
				return &pb.ShardUse{Name: name, Use: u.report()}
			})}
		}),
	}
	*m = *NewMerger(m.clients.offers.random.Uint64())
	return r
}
