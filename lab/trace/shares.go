package trace

import (
	"slices"
	"sort"
	"time"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// spell is a stretch of time in which no hot event starts or ends.
type spell struct {
	from time.Duration
	// clients holds each client's share of all requests.
	clients []float64
	cells   []routes
}

// routes says where a cell's requests go, as running sums of shares.
type routes struct {
	serving, shards []float64
	// inShard is over the hosts of each shard.
	inShard [][]float64
}

func (t *Trace) spellAt(at time.Duration) *spell {
	i := len(t.spells) - 1
	for i > 0 && t.spells[i].from > at {
		i--
	}
	return &t.spells[i]
}

// pick draws a position from running sums of shares.
func pick(sums []float64, u float64) int {
	return min(sort.SearchFloat64s(sums, u*sums[len(sums)-1]), len(sums)-1)
}

// usualShares draws each client's share of the requests. A cell's clients add up
// to its share of its zone's serving hosts, as a balancer in front of cells would see to.
func (t *Trace) usualShares() []float64 {
	f := t.fleet
	shares := make([]float64, f.Clients)
	for _, cell := range f.Cells {
		var sum float64
		for _, c := range cell.Clients {
			rng := t.random(forRate, uint64(c))
			shares[c] = rng.factor(t.scenario.Traffic.ClientSigma)
			sum += shares[c]
		}
		for _, c := range cell.Clients {
			shares[c] *= float64(len(cell.Serving)) / float64(len(f.Zones[cell.Zone].Serving)) / sum / float64(len(f.Zones))
		}
	}
	return shares
}

func (t *Trace) spellsOf(timeline scenario.Timeline, usual []float64) []spell {
	hot := timeline.Only(scenario.Hot)
	edges := []time.Duration{0}
	for _, o := range hot {
		edges = append(edges, o.Start, o.End)
	}
	slices.Sort(edges)
	var spells []spell
	for _, from := range slices.Compact(edges) {
		active := slices.DeleteFunc(slices.Clone(hot), func(o scenario.Occurrence) bool { return !o.Active(from) })
		s := spell{from: from, clients: t.clientShares(usual, active)}
		for cell := range t.fleet.Cells {
			s.cells = append(s.cells, t.routesOf(cell, active))
		}
		spells = append(spells, s)
	}
	return spells
}

func (t *Trace) routesOf(cell int, hot scenario.Timeline) routes {
	f, shards := t.fleet, t.fleet.ShardHosts(cell)
	r := routes{serving: accumulate(heat(f.Cells[cell].Serving, func(int) float64 { return 1 }, hot, scenario.Members.HasHost))}
	partOfShard := func(host int) float64 { return 1 / float64(len(shards[f.Hosts[host].Shard])) }
	shares := heat(slices.Concat(shards...), partOfShard, hot, scenario.Members.HasHost)
	for _, hosts := range shards {
		sums := accumulate(shares[:len(hosts)])
		r.inShard, r.shards, shares = append(r.inShard, sums), append(r.shards, sums[len(sums)-1]), shares[len(hosts):]
	}
	accumulate(r.shards)
	return r
}

// accumulate turns shares into running sums, in place.
func accumulate(shares []float64) []float64 {
	for i := 1; i < len(shares); i++ {
		shares[i] += shares[i-1]
	}
	return shares
}

// clientShares moves load between the clients of each cell, or between all
// clients if a hot group does not have a member in every cell.
func (t *Trace) clientShares(usual []float64, hot scenario.Timeline) []float64 {
	var scopes [][]int
	for _, cell := range t.fleet.Cells {
		scopes = append(scopes, cell.Clients)
	}
	if slices.ContainsFunc(hot, t.missesCells) {
		scopes = [][]int{slices.Concat(scopes...)}
	}
	shares := make([]float64, len(usual))
	for _, clients := range scopes {
		for i, share := range heat(clients, func(c int) float64 { return usual[c] }, hot, scenario.Members.HasClient) {
			shares[clients[i]] = share
		}
	}
	return shares
}

// missesCells reports whether an occurrence acts on clients, but not in every cell.
// A scenario of identical cells deals its groups evenly, so there it goes by the count.
func (t *Trace) missesCells(o scenario.Occurrence) bool {
	reached := len(o.On.Clients)
	if len(t.scenario.FleetFields) > 0 {
		cells := map[int]bool{}
		for _, c := range o.On.Clients {
			cells[t.fleet.ClientCell(c)] = true
		}
		reached = len(cells)
	}
	return reached > 0 && reached < len(t.fleet.Cells)
}

// heat gives each hot group its share of the members' total weight, and the rest
// to the others. A member of two hot groups counts in the later.
func heat(members []int, weight func(int) float64, hot scenario.Timeline, has func(scenario.Members, int) bool) []float64 {
	rest := len(hot)
	class := make([]int, len(members))
	had := make([]float64, rest+1)
	var total float64
	for i, m := range members {
		class[i] = rest
		for h := range hot {
			if has(hot[h].On.Members, m) {
				class[i] = h
			}
		}
		had[class[i]] += weight(m)
		total += weight(m)
	}
	gets := make([]float64, rest+1)
	var given float64
	for h := range hot {
		if had[h] > 0 {
			gets[h] = hot[h].Share
			given += gets[h]
		}
	}
	if had[rest] > 0 {
		gets[rest] = max(0, 1-given)
	}
	weights := make([]float64, len(members))
	for i, m := range members {
		weights[i] = weight(m)
		if all := given + gets[rest]; all > 0 {
			weights[i] *= total * gets[class[i]] / all / had[class[i]]
		}
	}
	return weights
}

// ceilings bounds each client's rate. It reads the timeline with no trigger
// fired, so that a trigger changes no arrival before its own time.
func (t *Trace) ceilings(usual []float64) []float64 {
	planned := t.fleet.Timeline(nil)
	most := slices.Clone(usual)
	raise := func(shares []float64) {
		for c, share := range shares {
			most[c] = max(most[c], share)
		}
	}
	for _, s := range t.spellsOf(planned, usual) {
		raise(s.clients)
	}
	for _, o := range planned.Only(scenario.Hot) {
		raise(t.clientShares(usual, scenario.Timeline{o}))
	}
	traffic := &t.scenario.Traffic
	zoneMost := t.mostZoneLoads()
	for c := range most {
		most[c] *= t.fleet.PeakRPS * traffic.Load.Max() * max(1, traffic.Burst.Factor) * zoneMost[t.fleet.ClientZone(c)].own
	}
	for i, clients := range t.fleet.OtherClients {
		most = append(most, make([]float64, clients[0]-len(most))...) // idle clients send nothing
		for _, c := range clients {
			most = append(most, t.otherRate(i)*zoneMost[t.fleet.ClientZone(c)].others)
		}
	}
	return most
}
