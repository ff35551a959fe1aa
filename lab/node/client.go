package node

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/lab/feed"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lanternfeed"
)

// Strategies makes, for one client, the strategy that Env.Strategy names. It lets
// another program have the lab judge something in place of Ebb.
type Strategies func(Env) (lanternfeed.Strategy, error)

// Env is what a strategy may know about its client.
type Env struct {
	Strategy string
	Client   int
	Fleet    *scenario.Fleet
	// Serving and Replicas are the baseline addresses of the client's cell. A cell with no replica has the whole fleet's.
	Serving, Replicas []string
	// Features are by shard.
	Features [][]string
	// Slots, for a server, is how many calls keep its host, or a gateway's replica, at its full rate.
	Slots int
	// Gateways are where Rival.Gateway listens in the client's zone.
	Gateways []string
	Wire     lanternfeed.Wire
	// Ebb is for a strategy that makes an SDK instance of its own. It names no relay in a run with no Ebb in it.
	Ebb ebb.Config
}

// client is one front end, with its own SDK instance, lease and connections.
type client struct {
	id  int
	sdk *ebb.Client
	// frontend is nil for an idle client.
	frontend *lanternfeed.Frontend
	// serving and shards have the fleet's index of each of the frontend's hosts.
	serving []int
	shards  [][]int
	// messages counts the frames on its connections.
	messages atomic.Int64
}

func (n *node) newClient(id int, strategies Strategies) (c *client, err error) {
	cell := &n.fleet.Cells[n.fleet.ClientCell(id)]
	c = &client{id: id, serving: cell.Serving, shards: n.fleet.ShardHosts(n.fleet.ClientCell(id))}
	env := Env{
		Strategy: n.Strategy, Client: id, Fleet: n.fleet,
		Serving: n.baselineAddrs(cell.Serving), Replicas: n.replicasNear(n.fleet.ClientCell(id)),
		Wire: lanternfeed.Wire{Transport: n.transport(ClientEnd(id), cell.Zone), GRPC: n.GRPC},
	}
	for _, hosts := range c.shards {
		env.Features = append(env.Features, n.baselineAddrs(hosts))
	}
	if n.Gateways != nil {
		env.Gateways = n.Gateways[cell.Zone:][:1]
	}
	isOther := n.fleet.OtherOf(id) != nil
	counted := countFrames(env.Wire.Transport, &c.messages)
	if !n.GRPC {
		env.Wire.Transport = counted
	}
	var strategy lanternfeed.Strategy
	if !n.Bare {
		env.Ebb = ebb.Config{
			Relays: n.Relays, Transport: counted, Off: n.Off, Script: witnessed,
			Seed: n.Seed<<32 + uint64(id) + 1, Cell: n.CellName(n.fleet, n.fleet.ClientCell(id)), Zone: n.fleet.Zones[cell.Zone].Name,
		}
	}
	if !n.Bare && (n.Strategy == "" || isOther) {
		if c.sdk, err = ebb.New(env.Ebb); err != nil {
			return nil, err
		}
		strategy = lanternfeed.WithEbb(c.sdk)
	}
	if id >= n.fleet.Clients && !isOther {
		return c, nil
	}
	if isOther {
		strategy, env.Serving = nil, env.Serving[:1] // It only reads features.
	} else if n.Strategy != "" {
		if strategies == nil {
			return nil, fmt.Errorf("this program has no strategy %q", n.Strategy)
		}
		if strategy, err = strategies(env); err != nil {
			return nil, err
		}
	}
	service := &n.fleet.Scenario.Service
	c.frontend, err = lanternfeed.NewFrontend(lanternfeed.FrontendConfig{
		Serving: env.Serving, Features: env.Features, Backends: n.backends, Wire: env.Wire, LeastLoaded: n.LeastLoaded,
		Costs: feed.Costs(n.fleet.Scenario), MaxParts: service.MaxParallelParts, Timeout: service.TimeoutMs.Duration(), Strategy: strategy,
	})
	return c, err
}

func (n *node) baselineAddrs(hosts []int) []string {
	addrs := make([]string, len(hosts))
	for i, host := range hosts {
		addrs[i] = n.Hosts[host].Baseline
	}
	return addrs
}

func (c *client) routeRound(was, now []string) {
	for _, addr := range slices.Concat(was, now) {
		c.frontend.SetDown(addr, slices.Contains(now, addr))
	}
}
