package scenario

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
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

	minHosts  = 3
	maxShards = 1024
)

// Shape is the size that a scenario is run at.
type Shape struct {
	// Hosts and HostCores are the scenario's if zero.
	Hosts     int `json:"hosts"`
	HostCores int `json:"host_cores"`
	// Cells, if zero, is the most that leaves each cell StandardHosts hosts.
	Cells int `json:"cells"`
	// Shards is the scenario's if zero. If that is zero too, each feature host of a
	// cell is a shard of its own, and Cells must divide the number of feature hosts.
	Shards int `json:"shards,omitempty"`
}

// Host is one serving host, feature host or replica.
type Host struct {
	// Index is the position in Fleet.Hosts, by which raw files name the host.
	Index int
	// Name is the pool and a number within it, such as "serving-3".
	Name       string
	Pool       Pool
	Cell, Zone int
	// Shard is -1 outside the feature pool.
	Shard int
	// Speed is the standing speed: work of cost c holds a core for c/Speed.
	Speed float64
}

// Cell is a part of the fleet that holds every shard. Its clients send baseline
// work only to its hosts, but see Fleet.ShardHosts. Hosts are given by index.
// Where Ebb forms the cells, a Cell is a whole zone, and Ebb must not be told of it.
type Cell struct {
	Zone                            int
	Serving, Feature, Opportunistic []int
	// Shards holds the feature hosts by shard.
	Shards [][]int
	// Clients are those that send Lanternfeed's requests.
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
	// Shape has no field left zero but Shards.
	Shape Shape
	// Seed is the pair's seed.
	Seed uint64
	// Hosts are the serving hosts, then the feature hosts, then the replicas.
	Hosts []Host
	Cells []Cell
	// Zones has one zone with no name if the scenario names none.
	Zones  []Zone
	Shards int
	// Relays is how many relays a run has. See ServerZone.
	Relays int
	// Clients send requests and are numbered from 0. IdleClients only hold
	// leases, and are numbered after them.
	Clients, IdleClients int
	// OtherClients holds the clients of each of Scenario.Others, numbered after the idle ones.
	OtherClients [][]int
	// PeakRPS is the request rate at load 1.
	PeakRPS float64
	// Members holds every group and every pool by name. A group of clients has
	// no idle ones, and other services' clients are in no group or pool.
	Members map[string]Members

	clientCells []int
}

// Size splits shape's hosts into pools, zones and cells, and draws the groups with
// the pair's seed, which is the scenario's seed plus the pair's number.
func (s *Scenario) Size(shape Shape, seed uint64) (*Fleet, error) {
	shape = s.Defaults(shape)
	if shape.HostCores < 1 || shape.HostCores > MaxHostCores {
		return nil, fmt.Errorf("host cores: %d is not between 1 and %d", shape.HostCores, MaxHostCores)
	}
	if shape.Hosts < minHosts || shape.Hosts > MaxHosts {
		return nil, fmt.Errorf("hosts: %d is not between %d and %d", shape.Hosts, minHosts, MaxHosts)
	}
	if shape.Shards < 0 || shape.Shards > maxShards {
		return nil, fmt.Errorf("shards: %d is not between 1 and %d", shape.Shards, maxShards)
	}
	f := &Fleet{Scenario: s, Shape: shape, Seed: seed, Members: map[string]Members{}}
	if err := f.layOut(); err != nil {
		return nil, err
	}
	for i, pool := range pools {
		if err := f.drawGroups(pool, rand.New(rand.NewPCG(seed, uint64(i)))); err != nil {
			return nil, err
		}
	}
	return f, nil
}

// Defaults fills in the hosts, cores and shards that shape leaves to the scenario.
func (s *Scenario) Defaults(shape Shape) Shape {
	shape.Hosts = cmp.Or(shape.Hosts, s.Fleet.Hosts)
	shape.HostCores = cmp.Or(shape.HostCores, s.Fleet.HostCores)
	shape.Shards = cmp.Or(shape.Shards, s.Service.Shards)
	return shape
}

// AllClients counts the clients of every kind: those that send, the idle ones and other services'.
func (f *Fleet) AllClients() int { return len(f.clientCells) }

// ClientCell is the cell of a client of any kind.
func (f *Fleet) ClientCell(client int) int { return f.clientCells[client] }

// ClientZone is the zone of a client of any kind.
func (f *Fleet) ClientZone(client int) int { return f.Cells[f.clientCells[client]].Zone }

// OtherOf is the other service that a client belongs to, or nil for one of Lanternfeed's.
func (f *Fleet) OtherOf(client int) *OtherService {
	for i, clients := range f.OtherClients {
		if clients[0] <= client && client <= clients[len(clients)-1] {
			return &f.Scenario.Others[i]
		}
	}
	return nil
}

// ShardHosts lists, by shard, the feature hosts among which a call from a cell picks.
func (f *Fleet) ShardHosts(cell int) [][]int {
	if f.Scenario.Service.FeatureScope == InZone {
		return f.Zones[f.Cells[cell].Zone].Shards
	}
	return f.Cells[cell].Shards
}

// IsStore reports whether a host is a feature host with no gate.
func (f *Fleet) IsStore(host int) bool {
	return f.Hosts[host].Pool == Feature && f.Scenario.Service.FeatureHosts != Gated
}

// IsUnmodified reports whether a host would have a gate, but runs a program that links nothing of Ebb's.
func (f *Fleet) IsUnmodified(host int) bool {
	return !f.Scenario.Service.Yields && f.Hosts[host].Pool != Opportunistic && !f.IsStore(host)
}

// Pool lists the hosts of a pool by index.
func (f *Fleet) Pool(p Pool) []int { return f.Members[string(p)].Hosts }

// Cap is the operator's cap on deep plans' draws, in request sizes a second. A
// deep plan draws DeepDraw times its request's size.
func (f *Fleet) Cap() float64 { return f.Scenario.Service.DeepCap * f.PeakRPS * DeepDraw }

// counts gives every pool with a share at least one host.
func (s *Layout) counts(hosts int) (serving, feature, replicas int) {
	scale := float64(hosts) / (s.Serving + s.Feature + s.Opportunistic)
	if s.Opportunistic > 0 {
		replicas = min(max(1, int(math.Round(s.Opportunistic*scale))), hosts-2)
	}
	feature = min(max(1, int(math.Round(s.Feature*scale))), hosts-replicas-1)
	return hosts - feature - replicas, feature, replicas
}
