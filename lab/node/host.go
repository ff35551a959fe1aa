package node

import (
	"context"
	"time"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lanternfeed"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

var ebbPools = map[scenario.Pool]string{
	scenario.Serving: lanternfeed.ServingPool, scenario.Feature: lanternfeed.FeaturePool, scenario.Opportunistic: lanternfeed.ReplicaPool,
}

var misreplies = map[scenario.How]lanternfeed.Misreply{
	scenario.InstantError: lanternfeed.InstantError, scenario.Truncated: lanternfeed.Truncated,
}

// Costs are a scenario's declared costs. Scenarios and Lanternfeed number their
// plans and stages alike.
func Costs(s *scenario.Scenario) (costs lanternfeed.Costs) {
	for plan := range costs {
		for stage := range costs[plan] {
			costs[plan][stage] = s.Service.CPU(scenario.Plan(plan), scenario.Stage(stage))
		}
	}
	return costs
}

func (n *node) runHost(rival Rival) error {
	addrs := n.Hosts[n.Host]
	wire := lanternfeed.Wire{Transport: n.transport(addrs.Baseline), GRPC: n.GRPC}
	cfg := lanternfeed.HostConfig{
		Listen: n.listenOn(addrs.Baseline), Wire: wire, Cores: n.Shape.HostCores, Costs: Costs(n.fleet.Scenario),
		Timed: n.Timed, Seed: n.Seed + uint64(n.Host)<<32, OnExtra: n.reportWork,
	}
	if self := n.fleet.Hosts[n.Host]; !n.Bare {
		cfg.Gate = &gate.Config{
			Pool: ebbPools[self.Pool], Listen: n.listenOn(addrs.Gate), Advertise: addrs.Gate, Relays: n.Relays,
			Transport: wire.Transport, Standby: true, Cell: CellName(n.fleet, self.Cell),
		}
		if self.Pool == scenario.Feature {
			cfg.Gate.Shard = lanternfeed.ShardName(self.Shard)
		}
	}
	collectAfter(hostGarbage)
	if n.Strategy != "" && rival.Host != nil {
		var err error
		if cfg.Intercept, err = rival.Host(n.serverEnv(wire)); err != nil {
			return err
		}
	}
	host, err := lanternfeed.StartHost(cfg)
	if err != nil {
		return err
	}
	asked := n.follow(func(was, now *Condition) { applyToHost(host, was, now) })
	if g := host.Gate(); g != nil {
		g.Ready()
	}
	n.report(Report{Ready: true})
	<-asked.Done()
	return host.Drain(context.Background())
}

func applyToHost(host *lanternfeed.Host, was, now *Condition) {
	if g := host.Gate(); g != nil && now.Reclaimed != was.Reclaimed {
		if now.Reclaimed {
			g.Reclaim(now.Notice)
		} else {
			g.Resume()
		}
	}
	host.SetSpeed(now.Speed)
	host.SetMisreply(misreplies[now.Misreply], now.Probability)
	for plan, factors := range now.CostFactors {
		for stage, factor := range factors {
			host.SetCostFactor(lanternfeed.Stage(stage), ranking.Plan(plan), factor)
		}
	}
}

func (n *node) reportWork(w lanternfeed.ExtraWork) {
	n.report(Report{Work: &raw.Work{
		Request: w.Request, Host: n.Host, Plan: scenario.Plan(w.Plan), Stage: scenario.Stage(w.Stage),
		Start: n.now() - time.Since(w.Start), CPU: w.CPU, Candidates: w.Candidates, Part: w.Part, Aborted: !w.Finished,
	}})
}
