package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/lanternfeed/ebb/internal/ops/server"
	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/rig/proc"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/transport"
)

// Fit returns the largest fleet, up to the standard rig, that this machine can
// carry, and whether its work must be timed because too few cores can burn.
func Fit() (shape scenario.Shape, timed bool, err error) {
	cores, err := proc.Cores()
	shape.Hosts, timed = fit(len(cores))
	return shape, timed, err
}

func fit(cores int) (hosts int, timed bool) {
	// The standard rig has 7 cores beside its 25 hosts, and the smallest that burns 4 beside 6.
	const fewestBurning, timedHosts = 6, 6
	if hosts = min(scenario.StandardHosts, cores*scenario.StandardHosts/32, cores-4); hosts >= fewestBurning {
		return hosts, false
	}
	return timedHosts, true
}

// Addresses are how real clients and operators reach a cluster.
type Addresses struct {
	Controllers []string `json:"controllers"`
	Relays      []string `json:"relays"`
	Ledgers     []string `json:"ledgers"`
	// Feed serves Lanternfeed over HTTP.
	Feed string `json:"feed"`
	// Logs is the folder of the nodes' logs.
	Logs string `json:"logs"`
}

// Up runs a scenario's treated half with nothing recorded, and keeps the cluster
// until ctx ends. It calls ready once the cluster is up. Only the options that
// describe a fleet are used. The first controller and relay take a server's usual
// addresses if they are free. Nothing is left on disk, unless a node fails.
func Up(ctx context.Context, o Options, feed string, ready func(Addresses) error) error {
	p, err := o.newPlan(0, raw.Treated)
	if err != nil {
		return BadInput{err}
	}
	p.setup.Cluster = "" // So the addresses are all that a user's commands need.
	probe, err := transport.Config{}.Listen(feed)
	if err != nil {
		return badInput("feed: %w", err)
	}
	feed = probe.Addr().String()
	_ = probe.Close()
	p.withRole(node.Clients)[0].HTTP = feed
	p.withRole(node.Generator)[0].Spin, p.cores.awake = false, nil // Nothing is measured.
	for role, usual := range map[node.Role]string{node.Controller: server.DefaultListen, node.Relay: server.DefaultRelayListen} {
		if isFree(usual) {
			p.withRole(role)[0].Addr = usual
		}
	}
	dir, err := os.MkdirTemp("", "ebb-up-")
	if err != nil {
		return err
	}
	err = p.withCluster(ctx, dir, nil, func(ctx context.Context, c *cluster) error {
		s := &c.setup
		if err := ready(Addresses{slices.Clone(s.Controllers), slices.Clone(s.Relays), slices.Clone(s.Ledgers), feed, c.logs()}); err != nil {
			return err
		}
		c.play(ctx)
		return nil
	})
	if err != nil && !errors.Is(err, context.Cause(ctx)) {
		return fmt.Errorf("%w (see %s)", err, dir)
	}
	return os.RemoveAll(dir)
}
