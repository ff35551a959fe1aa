package scenario

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
)

// Pool is a kind of host, or the clients.
type Pool string

// The pools.
const (
	Serving       Pool = "serving"
	Feature       Pool = "feature"
	Opportunistic Pool = "opportunistic"
	Clients       Pool = "clients"
)

var pools = []Pool{Serving, Feature, Opportunistic, Clients}

const (
	// StandardHosts is the size of the standard rig, and the least size of a cell.
	StandardHosts = 25
	// MaxHosts and MaxHostCores bound a Shape.
	MaxHosts     = 30_000
	MaxHostCores = 256

	peakPerCore   = 75 // requests/s per reserved core
	peakPerClient = 18 // requests/s
)

// Shape is the size that a scenario is run at.
type Shape struct {
	Hosts int `json:"hosts"`
	// HostCores is 1 if zero.
	HostCores int `json:"host_cores"`
	// Cells must divide the number of feature hosts. If zero, it is the most that
	// leaves each cell StandardHosts hosts.
	Cells int `json:"cells"`
}

// Host is one serving host, feature host or replica.
type Host struct {
	// Index is the position in Fleet.Hosts, by which raw files name the host.
	Index int
	// Name is the pool and a number within it, such as "serving-3".
	Name string
	Pool Pool
	Cell int
	// Shard is -1 outside the feature pool.
	Shard int
	// Speed is the standing speed: work of cost c holds a core for c/Speed.
	Speed float64
}

// Cell is a part of the fleet that holds every shard. Its clients send baseline
// work only to its hosts. Hosts are given by index, and Feature is by shard.
type Cell struct {
	Serving, Feature, Opportunistic []int
	// Clients are those that send requests.
	Clients []int
}

// Members are the hosts and clients of a group or a target, in order.
type Members struct {
	Hosts, Clients []int
}

// HasHost reports whether the host with that index is a member.
func (m Members) HasHost(host int) bool {
	_, found := slices.BinarySearch(m.Hosts, host)
	return found
}

// HasClient reports whether the client is a member.
func (m Members) HasClient(client int) bool {
	_, found := slices.BinarySearch(m.Clients, client)
	return found
}

// Fleet is a scenario at a size, with its groups drawn. It is immutable.
type Fleet struct {
	Scenario *Scenario
	// Shape has no field left zero.
	Shape Shape
	// Seed is the pair's seed.
	Seed uint64
	// Hosts are the serving hosts, then the feature hosts, then the replicas.
	Hosts  []Host
	Cells  []Cell
	Shards int
	// Clients send requests and are numbered from 0. IdleClients only hold
	// leases, and are numbered after them.
	Clients, IdleClients int
	// PeakRPS is the request rate at load 1.
	PeakRPS float64
	// Members holds every group and every pool by name. A group of feature hosts
	// is made of whole shards, and a group of clients has no idle ones.
	Members map[string]Members
}

// Size splits shape's hosts into pools and cells, and draws the groups with the
// pair's seed, which is the scenario's seed plus the pair's number.
func (s *Scenario) Size(shape Shape, seed uint64) (*Fleet, error) {
	if shape.HostCores == 0 {
		shape.HostCores = 1
	}
	if shape.HostCores < 1 || shape.HostCores > MaxHostCores {
		return nil, fmt.Errorf("host cores: %d is not between 1 and %d", shape.HostCores, MaxHostCores)
	}
	if shape.Hosts < 3 || shape.Hosts > MaxHosts {
		return nil, fmt.Errorf("hosts: %d is not between 3 and %d", shape.Hosts, MaxHosts)
	}
	serving, feature, replicas := s.Fleet.counts(shape.Hosts)
	if shape.Cells == 0 {
		shape.Cells = max(1, min(shape.Hosts/StandardHosts, serving))
		for feature%shape.Cells != 0 {
			shape.Cells--
		}
	}
	if shape.Cells < 1 || shape.Cells > serving || feature%shape.Cells != 0 {
		return nil, fmt.Errorf("cells: %d must divide the %d feature hosts and not exceed the %d serving hosts", shape.Cells, feature, serving)
	}
	f := &Fleet{
		Scenario: s, Shape: shape, Seed: seed,
		Cells:   make([]Cell, shape.Cells),
		Shards:  feature / shape.Cells,
		PeakRPS: float64(peakPerCore * (serving + feature) * shape.HostCores),
		Members: map[string]Members{},
	}
	f.Clients = int(math.Round(f.PeakRPS / peakPerClient))
	f.IdleClients = int(math.Round(s.Traffic.IdleClients * float64(f.Clients)))
	f.addHosts(Serving, serving)
	f.addHosts(Feature, feature)
	f.addHosts(Opportunistic, replicas)
	var everyClient Members
	for c := range f.Clients + f.IdleClients {
		everyClient.Clients = append(everyClient.Clients, c)
		if cell := &f.Cells[f.ClientCell(c)]; c < f.Clients {
			cell.Clients = append(cell.Clients, c)
		}
	}
	f.Members[string(Clients)] = everyClient
	for i, pool := range pools {
		if err := f.drawGroups(pool, rand.New(rand.NewPCG(seed, uint64(i)))); err != nil {
			return nil, err
		}
	}
	return f, nil
}

// ClientCell is the cell of a client, idle or not.
func (f *Fleet) ClientCell(client int) int { return client % len(f.Cells) }

// Pool lists the hosts of a pool by index.
func (f *Fleet) Pool(p Pool) []int { return f.Members[string(p)].Hosts }

// Cap is the operator's cap on deep plans' draws, in request sizes a second. A
// deep plan draws DeepDraw times its request's size.
func (f *Fleet) Cap() float64 { return f.Scenario.Service.DeepCap * f.PeakRPS * DeepDraw }

// counts gives every pool with a share at least one host.
func (s Split) counts(hosts int) (serving, feature, replicas int) {
	scale := float64(hosts) / (s.Serving + s.Feature + s.Opportunistic)
	if s.Opportunistic > 0 {
		replicas = min(max(1, int(math.Round(s.Opportunistic*scale))), hosts-2)
	}
	feature = min(max(1, int(math.Round(s.Feature*scale))), hosts-replicas-1)
	return hosts - feature - replicas, feature, replicas
}

func (f *Fleet) addHosts(pool Pool, count int) {
	var all Members
	for i := range count {
		h := Host{Index: len(f.Hosts), Name: string(pool) + "-" + strconv.Itoa(i), Pool: pool, Cell: i % len(f.Cells), Shard: -1, Speed: 1}
		switch cell := &f.Cells[h.Cell]; pool {
		case Serving:
			cell.Serving = append(cell.Serving, h.Index)
		case Feature:
			h.Shard = len(cell.Feature)
			cell.Feature = append(cell.Feature, h.Index)
		default:
			cell.Opportunistic = append(cell.Opportunistic, h.Index)
		}
		f.Hosts = append(f.Hosts, h)
		all.Hosts = append(all.Hosts, h.Index)
	}
	f.Members[string(pool)] = all
}

// drawGroups deals a pool's groups from one shuffled deck, so they are disjoint.
func (f *Fleet) drawGroups(pool Pool, rng *rand.Rand) error {
	groups := f.Scenario.Groups
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(groups)), func(name string) bool { return groups[name].Pool != pool })
	deck := f.deck(pool, rng)
	size := len(deck)
	if len(names) > size {
		return fmt.Errorf("groups: %d hosts leave the %s pool %d members, too few for its %d groups", f.Shape.Hosts, pool, size, len(names))
	}
	for i, name := range names {
		stillToDeal := len(names) - i - 1
		n := min(max(1, int(math.Round(groups[name].Fraction*float64(size)))), len(deck)-stillToDeal)
		drawn := slices.Concat(deck[:n]...)
		slices.Sort(drawn)
		deck = deck[n:]
		if pool == Clients {
			f.Members[name] = Members{Clients: drawn}
			continue
		}
		f.Members[name] = Members{Hosts: drawn}
		for _, h := range drawn {
			f.Hosts[h].Speed = groups[name].Speed
		}
	}
	return nil
}

// deck shuffles a pool into cards: whole shards, or else single members taken
// from the cells in turn, so that a group is spread evenly over the cells.
func (f *Fleet) deck(pool Pool, rng *rand.Rand) [][]int {
	if pool == Feature {
		deck := make([][]int, f.Shards)
		for i, shard := range rng.Perm(f.Shards) {
			for _, cell := range f.Cells {
				deck[i] = append(deck[i], cell.Feature[shard])
			}
		}
		return deck
	}
	var rounds [][][]int
	for _, c := range rng.Perm(len(f.Cells)) {
		cell := f.Cells[c]
		members := map[Pool][]int{Serving: cell.Serving, Opportunistic: cell.Opportunistic, Clients: cell.Clients}[pool]
		for round, i := range rng.Perm(len(members)) {
			if round == len(rounds) {
				rounds = append(rounds, nil)
			}
			rounds[round] = append(rounds[round], members[i:i+1])
		}
	}
	return slices.Concat(rounds...)
}
