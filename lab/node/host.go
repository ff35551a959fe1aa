package node

import (
	"context"
	"net"
	"time"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/netpoll"
	"github.com/lanternfeed/ebb/lab/feed"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/trace"
	"github.com/lanternfeed/ebb/lanternfeed"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// storePoll is how often a busy store reads its sockets, and so how nearly it serves in order of arrival.
// A thread for that would compete with the calls for their core (journal/a-store-with-one-thread.md).
const storePoll = 200 * time.Microsecond

var ebbPools = map[scenario.Pool]string{
	scenario.Serving: lanternfeed.ServingPool, scenario.Feature: lanternfeed.FeaturePool, scenario.Opportunistic: lanternfeed.ReplicaPool,
}

var misreplies = map[scenario.How]lanternfeed.Misreply{
	scenario.InstantError: lanternfeed.InstantError, scenario.Truncated: lanternfeed.Truncated,
}

func (n *node) gateConfig() *gate.Config {
	self, addrs := &n.fleet.Hosts[n.Host], n.Hosts[n.Host]
	cfg := &gate.Config{
		Pool: ebbPools[self.Pool], Listen: n.ListenOn(addrs.Gate), Advertise: addrs.Gate, Relays: n.Relays,
		Transport: n.transport(addrs.Baseline, n.Zone), Standby: true, Cell: n.CellName(n.fleet, self.Cell), Zone: n.fleet.Zones[n.Zone].Name,
	}
	if self.Pool == scenario.Feature {
		cfg.Shard = lanternfeed.ShardName(self.Shard)
	}
	return cfg
}

func (n *node) hostConfig() lanternfeed.HostConfig {
	addr, pool := n.Hosts[n.Host].Baseline, n.fleet.Hosts[n.Host].Pool
	cfg := lanternfeed.HostConfig{
		Listen: n.ListenOn(addr), Wire: lanternfeed.Wire{Transport: n.transport(addr, n.Zone), GRPC: n.GRPC},
		Cores: n.Shape.HostCores, Costs: feed.Costs(n.fleet.Scenario), Timed: n.Timed, Seed: n.Seed + uint64(n.Host)<<32,
		Store: pool == scenario.Feature && n.backends.FeatureHosts != lanternfeed.Gated, OnExtra: n.reportWork, Paused: n.paused,
	}
	if cfg.Store {
		cfg.Poll = func() { netpoll.Poll(mono.Now(), storePoll) }
	}
	if pool == scenario.Opportunistic {
		cfg.Batch = n.backends.Batch
	}
	switch cfg.Store = cfg.Store || n.fleet.IsUnmodified(n.Host); {
	case n.BehindProxy(n.fleet, n.Host):
		cfg.Listen, cfg.Wire = n.backendAddr(), lanternfeed.Wire{GRPC: true}
	case n.Role == Copy:
		cfg.Listen, cfg.Wire = n.Addr, lanternfeed.Wire{GRPC: true}
	case !n.Bare && !cfg.Store:
		cfg.Gate = n.gateConfig()
	}
	return cfg
}

func (n *node) runHost(rival Rival) error {
	cfg := n.hostConfig()
	collectAfter(hostGarbage)
	if n.Strategy != "" && rival.Host != nil && !n.fleet.IsStore(n.Host) {
		var err error
		if cfg.Intercept, err = rival.Host(n.serverEnv(cfg.Wire, n.fleet.Hosts[n.Host].Pool)); err != nil {
			return err
		}
	}
	host, err := lanternfeed.StartHost(cfg)
	if err != nil {
		return err
	}
	var virtual *neighbor
	if n.HasNeighbor && n.Timed {
		virtual = n.newNeighbor()
	}
	asked := n.follow(func(was, now *Condition) {
		applyToHost(host, was, now)
		if virtual != nil {
			virtual.apply(was, now)
			host.SetNeighbor(virtual.takesVirtual)
		}
	})
	if g := host.Gate(); g != nil {
		g.Ready()
	}
	n.report(Report{Ready: true})
	<-asked.Done()
	return host.Drain(context.Background())
}

func applyToGate(g *gate.Gate, was, now *Condition) {
	if g != nil && now.Reclaimed != was.Reclaimed {
		if now.Reclaimed {
			g.Reclaim(now.Notice)
		} else {
			g.Resume()
		}
	}
}

func applyToHost(host *lanternfeed.Host, was, now *Condition) {
	applyToGate(host.Gate(), was, now)
	host.SetSpeed(now.Speed)
	host.SetMisreply(misreplies[now.Misreply], now.Probability)
	for plan, factors := range now.CostFactors {
		for stage, factor := range factors {
			host.SetCostFactor(lanternfeed.Stage(stage), ranking.Plan(plan), factor)
		}
	}
}

func (n *node) reportWork(w lanternfeed.ExtraWork) {
	n.counters.ExtraCPU.Add(int64(w.CPU))
	r := Report{Work: &raw.Work{
		Request: w.Request, Host: n.Host, Plan: scenario.Plan(w.Plan), Stage: scenario.Stage(w.Stage),
		Start: n.now() - time.Since(w.Start), CPU: w.CPU, Candidates: w.Candidates, Part: w.Part, Aborted: !w.Finished,
	}}
	if !n.BehindProxy(n.fleet, n.Host) && n.Role != Copy {
		r.Payload = n.payload(w.Request, scenario.Plan(w.Plan), w.Bytes, w.Caller, w.Gated)
	}
	n.report(r)
}

// payload follows a call's bytes from the request's client, by way of the caller, to this host. Only relays call gates.
func (n *node) payload(request uint64, plan scenario.Plan, bytes int, caller net.Addr, gated bool) *raw.Payload {
	row := &raw.Payload{Request: request, Plan: plan, Bytes: bytes}
	if gated {
		row.Relayed = bytes
	}
	if client := trace.ClientOf(request); len(n.fleet.Zones) > 1 && client < n.fleet.AllClients() {
		if via, known := n.callers.Of(caller); n.fleet.ClientZone(client) != n.Zone || known && via != n.Zone {
			row.CrossZone = bytes
		}
	}
	return row
}
