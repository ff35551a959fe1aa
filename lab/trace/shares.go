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
	// shards, and serving for each cell, hold running sums of shares.
	shards  []float64
	serving [][]float64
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
// to its share of the serving hosts, as a balancer in front of cells would see to.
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
			shares[c] *= float64(len(cell.Serving)) / float64(len(f.Pool(scenario.Serving))) / sum
		}
	}
	return shares
}

func (t *Trace) spellsOf(timeline scenario.Timeline, usual []float64) []spell {
	hot := hotEvents(timeline)
	edges := []time.Duration{0}
	for _, o := range hot {
		edges = append(edges, o.Start, o.End)
	}
	slices.Sort(edges)
	var spells []spell
	for _, from := range slices.Compact(edges) {
		active := slices.DeleteFunc(slices.Clone(hot), func(o scenario.Occurrence) bool { return !o.Active(from) })
		s := spell{from: from, clients: t.clientShares(usual, active), shards: hostSums(t.fleet.Cells[0].Feature, active)}
		for _, cell := range t.fleet.Cells {
			s.serving = append(s.serving, hostSums(cell.Serving, active))
		}
		spells = append(spells, s)
	}
	return spells
}

func hotEvents(timeline scenario.Timeline) scenario.Timeline {
	return slices.DeleteFunc(slices.Clone(timeline), func(o scenario.Occurrence) bool { return o.Kind != scenario.Hot })
}

func hostSums(hosts []int, hot scenario.Timeline) []float64 {
	shares := heat(hosts, func(int) float64 { return 1 }, hot, scenario.Members.HasHost)
	for i := 1; i < len(shares); i++ {
		shares[i] += shares[i-1]
	}
	return shares
}

// clientShares moves load between the clients of each cell, or between all
// clients if a hot group is too small to have a member in every cell.
func (t *Trace) clientShares(usual []float64, hot scenario.Timeline) []float64 {
	var scopes [][]int
	for _, cell := range t.fleet.Cells {
		scopes = append(scopes, cell.Clients)
	}
	if slices.ContainsFunc(hot, func(o scenario.Occurrence) bool { return len(o.On.Clients) > 0 && len(o.On.Clients) < len(scopes) }) {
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
	for _, o := range hotEvents(planned) {
		raise(t.clientShares(usual, scenario.Timeline{o}))
	}
	traffic := &t.scenario.Traffic
	for c := range most {
		most[c] *= t.fleet.PeakRPS * traffic.Load.Max() * max(1, traffic.Burst.Factor)
	}
	return most
}
