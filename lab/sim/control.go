package sim

import (
	"fmt"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/leader"
	"github.com/lanternfeed/ebb/internal/ops/config"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// control is the control plane, which runs on one loop.
type control struct {
	*loop
	noDetection, unguarded bool
	zones                  []scenario.Zone
	// end is when the last request may be scheduled.
	end mono.Time

	relays      []*relayNode
	controllers []*controllerNode
	raft        group // the controllers'
	ledger      ledger
	resources   *rows[raw.Resource]
	guards      *rows[raw.Guard]

	// What the controllers have committed.
	settings leader.Settings
	saved    *pb.PolicyState
	// wantedLimit is what the operator is asking for.
	wantedLimit float64
}

func (w *world) newControl(cfg *config.Config) *control {
	f, l := w.fleet, w.newLoop(float64(w.fleet.AllClients()))
	c := &control{
		loop: l, zones: f.Zones, noDetection: w.NoDetection, unguarded: w.Unguarded, end: origin.Add(f.Scenario.DurationS.Duration()), resources: w.tables.resources.source(),
		guards:   w.tables.guards.source(),
		raft:     group{loop: l},
		ledger:   ledger{group: group{loop: l}, estimator: uplift.New(cfg.Measure.MissingIsZero), readBacks: w.tables.readBacks.source()},
		settings: leader.Settings{Config: cfg, Limit: 1}, wantedLimit: 1,
	}
	for i := range groupSize {
		n := &controllerNode{control: c}
		n.member = c.raft.add(w.net.add(l, fmt.Sprint("controller-", i), f.ServerZone(i), n.bootController))
		c.controllers = append(c.controllers, n)
		c.ledger.add(w.net.add(l, fmt.Sprint("ledger-", i), f.ServerZone(i), func(*process) {}))
	}
	for i := range f.Relays {
		n := &relayNode{control: c}
		n.node = w.net.add(l, fmt.Sprint("relay-", i), f.ServerZone(i), n.bootRelay)
		c.relays = append(c.relays, n)
	}
	l.at(l.now, c.raft.tick)
	l.at(l.now, c.ledger.tick)
	return c
}
