package rig

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/server"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/transport"
)

const (
	retryEvery = 20 * time.Millisecond
	askWithin  = 150 * time.Millisecond
)

var operator = admin.Author{Who: "lab", Why: "the scenario's budget event"}

// servers is the lab as the control plane's operator. Its own links have no faults.
type servers struct {
	setup     *node.Setup
	transport transport.Config
	// operates is set on the one machine that creates, limits and samples the cluster.
	operates bool
	admin    *admin.Client
	ledger   *ledgerclient.Client
	// each has a client for every controller and ledger node alone.
	each map[string]*admin.Client
}

func dialServers(p *plan) (s *servers, err error) {
	s = &servers{
		setup: &p.setup, transport: p.setup.Transport(),
		operates: p.withRole(node.Controller)[0].machine == p.Machines.Index, each: map[string]*admin.Client{},
	}
	if s.admin, err = admin.Dial(s.transport, p.setup.Controllers); err != nil {
		return nil, err
	}
	if s.ledger, err = ledgerclient.New(ledgerclient.Config{Addrs: p.setup.Ledgers, Transport: s.transport}); err != nil {
		return nil, err
	}
	for _, addr := range slices.Concat(p.setup.Controllers, p.setup.Ledgers) {
		if s.each[addr], err = admin.Dial(s.transport, []string{addr}); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s *servers) close() {
	_, _ = s.admin.Close(), s.ledger.Close() // The servers have gone already.
	for _, client := range s.each {
		_ = client.Close()
	}
}

// open creates both groups and returns when each has a leader, with the limit in force.
func (s *servers) open(ctx context.Context, limit float64) error {
	if !s.operates {
		return nil
	}
	if err := server.Bootstrap(ctx, s.transport, s.setup.Controllers, s.setup.Ledgers); err != nil {
		return err
	}
	if _, err := s.ledger.Leader(ctx); err != nil {
		return err
	}
	_, err := s.admin.Status(ctx)
	if err == nil && limit < 1 {
		_, err = s.admin.Limit(ctx, operator, limit)
	}
	return err
}

// leader waits for a majority of a group to name one leader. It returns "" if ctx ends first.
func (s *servers) leader(ctx context.Context, role node.Role) string {
	addrs := s.setup.Controllers
	if role == node.Ledger {
		addrs = s.setup.Ledgers
	}
	for ok := true; ok; ok = wait.Sleep(ctx, retryEvery) {
		asking, cancel := context.WithTimeout(ctx, askWithin)
		named := make(chan string, len(addrs))
		for _, addr := range addrs {
			go func() {
				where, _ := s.each[addr].Locate(asking) // One that is silent names nobody.
				named <- where.GetControllerLeader() + where.GetLedgerLeader()
			}()
		}
		votes := map[string]int{}
		for range addrs {
			leader := <-named
			if votes[leader]++; votes[leader] > len(addrs)/2 && slices.Contains(addrs, leader) {
				cancel()
				return leader
			}
		}
		cancel()
	}
	return ""
}

// followBudget keeps the operator's limit at what the scenario says. A change that
// falls due while there is no leader is made when there is one.
func (c *cluster) followBudget(ctx context.Context) {
	for set := c.fleet.Timeline(nil).Budget(0); wait.Sleep(ctx, retryEvery); {
		if want := c.director.budget(); want != set {
			if _, err := c.servers.admin.Limit(ctx, operator, want); err == nil {
				set = want
			}
		}
	}
}

// sampleStatus records the leader's view of resources and guards once a second, when there is a leader.
func (c *cluster) sampleStatus(ctx context.Context) {
	for at := time.Second / 2; c.recorder.tables != nil && c.director.sleepUntil(ctx, at); at += time.Second {
		asking, cancel := context.WithTimeout(ctx, 900*time.Millisecond)
		status, _ := c.servers.admin.Status(asking)
		cancel()
		for _, row := range raw.GuardsOf(at, status.GetPolicy()) {
			c.recorder.tables.guards.Write(&row)
		}
		for _, r := range status.GetPolicy().GetResources() {
			row := raw.Resource{At: c.director.now(), Name: r.GetPool(), Baseline: r.GetBaselineUse(), Extra: r.GetExtraUse(), Price: r.GetPrice()}
			if r.GetShard() != "" {
				row.Name += "/" + r.GetShard()
			}
			c.recorder.tables.resources.Write(&row)
		}
	}
}

// readBack copies out the outcomes that each of this machine's ledger nodes holds.
func (c *cluster) readBack(ctx context.Context) error {
	var all sync.WaitGroup
	errs := make([]error, len(c.setup.Ledgers))
	for i, s := range c.withRole(node.Ledger) {
		if c.members[s] != nil {
			all.Go(func() { errs[i] = c.readNode(ctx, i, s) })
		}
	}
	all.Wait()
	return errors.Join(errs...)
}

// readNode asks again until the node has caught up. One that never does has no
// rows, and the checker counts its records as lost.
func (c *cluster) readNode(ctx context.Context, index int, s *seat) error {
	var err error
	for ok := true; ok; ok = wait.Sleep(ctx, 5*retryEvery) {
		var rows []raw.ReadBack
		err = c.servers.ledger.Records(ctx, s.Addr, func(r *ledgerclient.Record) error {
			if r.HasOutcome {
				rows = append(rows, raw.ReadBack{Node: index, ID: raw.RecordID(r.ID), Outcome: r.Outcome})
			}
			return nil
		})
		if err == nil {
			return raw.Save(raw.ReadBacks, c.dir, raw.Slice(rows))
		}
	}
	c.Observer.step("%s could not be read back: %v", s.Name, err)
	return nil
}
