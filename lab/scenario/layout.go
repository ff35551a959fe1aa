package scenario

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
)

const (
	// Voters is how many controllers a run has, and how many ledger nodes.
	Voters = 3

	peakPerClient = 18 // requests/s
	maxClients    = 1 << 25
	peersPerRelay = 2000
)

// layOut places every host and client in a zone and a cell.
func (f *Fleet) layOut() error {
	s := f.Scenario
	serving, feature, replicas := s.Fleet.counts(f.Shape.Hosts)
	specs := s.Fleet.Zones
	if len(specs) == 0 {
		specs = ZoneSpecs{{Load: Curve{{Value: 1}}, Replicas: 1}}
	}
	even, weights := slices.Repeat([]float64{1}, len(specs)), make([]float64, len(specs))
	for i, spec := range specs {
		f.Zones, weights[i] = append(f.Zones, Zone{ZoneSpec: spec}), spec.Replicas
	}
	if err := f.countCells(serving, feature); err != nil {
		return err
	}
	f.Shards = cmp.Or(f.Shape.Shards, feature/f.Shape.Cells)
	for z, cells := range apportion(f.Shape.Cells, even) {
		f.Zones[z].Shards = make([][]int, f.Shards)
		for range cells {
			f.Zones[z].Cells = append(f.Zones[z].Cells, len(f.Cells))
			f.Cells = append(f.Cells, Cell{Zone: z, Shards: make([][]int, f.Shards)})
		}
	}
	f.addHosts(Serving, apportion(serving, even))
	f.addHosts(Feature, apportion(feature, even))
	f.addHosts(Opportunistic, apportion(replicas, weights))
	if err := f.dealShards(); err != nil {
		return err
	}
	f.PeakRPS = s.Service.RatePerCore * float64((serving+feature)*f.Shape.HostCores)
	if f.PeakRPS/peakPerClient > maxClients {
		return fmt.Errorf("service.rate_per_core: a peak of %.3g requests a second needs more than %d clients", f.PeakRPS, maxClients)
	}
	f.addClients()
	perZone := math.Ceil(float64(len(f.Hosts)+f.AllClients()) / peersPerRelay / float64(len(f.Zones)))
	f.Relays = max(2, int(perZone)*len(f.Zones))
	return nil
}

// countCells settles Shape.Cells.
func (f *Fleet) countCells(serving, feature int) error {
	shape, zones := &f.Shape, len(f.Zones)
	switch {
	case serving < zones:
		return fmt.Errorf("fleet.zones: %d hosts have %d serving hosts, too few for %d zones", shape.Hosts, serving, zones)
	case f.Scenario.Fleet.Cells == Formed:
		if shape.Cells = cmp.Or(shape.Cells, zones); shape.Cells != zones {
			return fmt.Errorf("cells: the lab cannot name %d, because fleet.cells is formed", shape.Cells)
		}
	case shape.Shards > 0:
		shape.Cells = cmp.Or(shape.Cells, zones*max(1, min(shape.Hosts/StandardHosts, serving)/zones))
		if shape.Cells < zones || shape.Cells > serving {
			return fmt.Errorf("cells: %d is not between one for each zone (%d) and one for each serving host (%d)", shape.Cells, zones, serving)
		}
	case shape.Cells == 0:
		shape.Cells = max(1, min(shape.Hosts/StandardHosts, serving))
		for feature%shape.Cells != 0 {
			shape.Cells--
		}
	case shape.Cells < 1 || shape.Cells > serving || feature%shape.Cells != 0:
		return fmt.Errorf("cells: %d must divide the %d feature hosts and not exceed the %d serving hosts", shape.Cells, feature, serving)
	}
	return nil
}

// apportion splits a count by weights, by largest remainder with ties going to the first.
func apportion(count int, weights []float64) []int {
	var sum float64
	for _, w := range weights {
		sum += w
	}
	parts, remainders := make([]int, len(weights)), make([]float64, len(weights))
	left := count
	for i, w := range weights {
		whole, rest := math.Modf(float64(count) * w / sum)
		parts[i], remainders[i] = int(whole), math.Round(rest*1e9) // so that equal remainders tie
		left -= parts[i]
	}
	for range left {
		i := slices.Index(remainders, slices.Max(remainders))
		parts[i], remainders[i] = parts[i]+1, -1
	}
	return parts
}

// addHosts deals each zone's count of a pool to the zone's cells in turn.
func (f *Fleet) addHosts(pool Pool, counts []int) {
	var all Members
	for z, count := range counts {
		zone := &f.Zones[z]
		for i := range count {
			h := Host{
				Index: len(f.Hosts), Name: string(pool) + "-" + strconv.Itoa(len(all.Hosts)), Pool: pool,
				Zone: z, Cell: zone.Cells[i%len(zone.Cells)], Shard: -1, Speed: 1,
			}
			switch cell := &f.Cells[h.Cell]; pool {
			case Serving:
				cell.Serving, zone.Serving = append(cell.Serving, h.Index), append(zone.Serving, h.Index)
			case Feature:
				cell.Feature = append(cell.Feature, h.Index)
			default:
				cell.Opportunistic = append(cell.Opportunistic, h.Index)
			}
			f.Hosts, zone.Hosts, all.Hosts = append(f.Hosts, h), append(zone.Hosts, h.Index), append(all.Hosts, h.Index)
		}
	}
	f.Members[string(pool)] = all
}

// dealShards deals the feature hosts to the shards in turn, one cell after another.
func (f *Fleet) dealShards() error {
	dealt := 0
	for c := range f.Cells {
		cell := &f.Cells[c]
		zone := &f.Zones[cell.Zone]
		if len(cell.Feature) < f.Shards {
			where := "cell " + strconv.Itoa(c)
			if len(zone.Cells) == 1 && zone.Name != "" {
				where = "zone " + zone.Name
			}
			return fmt.Errorf("service.shards: %d hosts leave %s with %d feature hosts, too few for %d shards", f.Shape.Hosts, where, len(cell.Feature), f.Shards)
		}
		for _, h := range cell.Feature {
			shard := dealt % f.Shards
			f.Hosts[h].Shard, cell.Shards[shard], zone.Shards[shard] = shard, append(cell.Shards[shard], h), append(zone.Shards[shard], h)
			dealt++
		}
	}
	return nil
}

func (f *Fleet) addClients() {
	f.Clients = max(len(f.Cells), int(math.Round(f.PeakRPS/peakPerClient)))
	f.IdleClients = int(math.Round(f.Scenario.Traffic.IdleClients * float64(f.Clients)))
	own := f.dealClients(f.Clients + f.IdleClients)
	f.Members[string(Clients)] = Members{Clients: own}
	for _, c := range own[:f.Clients] {
		cell := &f.Cells[f.ClientCell(c)]
		cell.Clients = append(cell.Clients, c)
	}
	for _, other := range f.Scenario.Others {
		perZone := max(1, int(math.Round(other.Rate*f.PeakRPS/peakPerClient/float64(len(f.Zones)))))
		f.OtherClients = append(f.OtherClients, f.dealClients(perZone*len(f.Zones)))
	}
}

// dealClients numbers more clients, and deals them to the zones, and to each zone's cells, in turn.
func (f *Fleet) dealClients(count int) []int {
	clients := make([]int, count)
	for i := range clients {
		clients[i] = len(f.clientCells)
		zone := &f.Zones[clients[i]%len(f.Zones)]
		f.clientCells = append(f.clientCells, zone.Cells[len(zone.Clients)%len(zone.Cells)])
		zone.Clients = append(zone.Clients, clients[i])
	}
	return clients
}
