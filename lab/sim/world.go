package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/ops/config"
	"github.com/lanternfeed/ebb/lab/feed"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/trace"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// world is one run: the cells and the control plane, which advance together one epoch at a time.
type world struct {
	*Options
	shared
	run      raw.Run
	dir      string // empty if rows stay in memory
	now      mono.Time
	net      network
	loops    []*loop
	tables   tables
	faults   faults
	costRows costRows
	watch    *scenario.Watch // nil unless this run's attempts fire triggers
}

// newWorld sets up one run. The control arm replays the triggers that it is given.
func newWorld(o *Options, pair int, arm raw.Arm, triggered scenario.Triggered) (*world, error) {
	seed := o.Seed + uint64(pair)
	fleet, err := o.Scenario.Size(o.Shape, seed)
	if err != nil {
		return nil, err
	}
	w := &world{Options: o, now: origin.Add(-settle)}
	w.run = raw.Run{
		Pair: pair, Arm: arm, Mode: raw.Simulated, Null: o.Null && arm == raw.Treated, Seed: seed, Shape: fleet.Shape,
		Triggered: maps.Clone(triggered), LedgerNodes: groupSize, Scenario: o.Scenario.Source, Notes: o.notes(fleet), RoundTrip: o.RoundTrip,
		Interleaved: o.Interleave, LogsHeld: true,
		Variant: raw.Variant(map[string]bool{"no-detection": o.NoDetection, "unguarded": o.Unguarded, "form-cells": o.FormCells, "max-held": o.MaxHeld > 0, "client-message-cost": o.ClientMessageCost != nil}, o.Config),
	}
	w.net.delay, w.net.jitter = o.RoundTrip.OneWay()
	w.net.costs = o.Costs.numbers()
	if o.Out != "" {
		w.dir = raw.Dir(o.Out, pair, arm)
	}
	if arm == raw.Treated && o.Scenario.HasTriggers() && !o.Interleave {
		w.watch, w.run.Triggered = new(scenario.Watch), scenario.Triggered{}
	}
	w.shared = shared{fleet: fleet, costs: feed.Costs(o.Scenario), backends: feed.Backends(o.Scenario), off: o.Null || arm == raw.Control && !o.Interleave, hostsByName: map[string]*hostNode{}}
	w.barred = func(at time.Duration) bool { return !raw.Treats(arm, o.Interleave, at) }
	for plan := range ranking.NumPlans {
		w.stages[plan] = w.costs.Stages(plan)
	}
	w.resolveTimeline()
	text := o.Config
	if text == nil {
		text = feed.EbbConfig(fleet)
	}
	cfg, err := config.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("the scenario's costs and cap as Ebb's configuration: %w", err)
	}
	w.populate(cfg)
	return w, nil
}

func (w *world) resolveTimeline() {
	w.timeline = w.fleet.Timeline(w.run.Triggered)
	w.trace, w.costEvents = trace.New(w.fleet, w.timeline), w.timeline.Only(scenario.Cost)
	for _, n := range w.hosts {
		n.follow(w.timeline)
	}
}

func (w *world) formsCells() bool { return w.FormCells || w.Scenario.Fleet.Cells == scenario.Formed }

// loopsByZone reports whether a zone's cells must share a loop. They must if they share
// hosts, or fill the network cards of the relays that they share.
func (w *world) loopsByZone() bool {
	return w.formsCells() || w.Scenario.Service.FeatureScope == scenario.InZone || w.bulkOf(1) > 0 || len(w.fleet.Cells) == len(w.fleet.Zones)
}

// newLoop adds a loop that is about as busy as one with this many requests a second.
func (w *world) newLoop(rate float64) *loop {
	w.loops = append(w.loops, newLoop(w.now, w.run.Seed, uint64(len(w.loops)), rate))
	return w.loops[len(w.loops)-1]
}

func (w *world) populate(cfg *config.Config) {
	w.control = w.newControl(cfg)
	loops := len(w.fleet.Cells)
	if w.loopsByZone() {
		loops = len(w.fleet.Zones)
	}
	for i, spec := range w.fleet.Cells {
		if first := w.fleet.Zones[spec.Zone].Cells[0]; w.loopsByZone() && first != i {
			w.cells = append(w.cells, w.newCell(i, w.cells[first].loop))
			continue
		}
		w.cells = append(w.cells, w.newCell(i, w.newLoop(w.fleet.PeakRPS/float64(loops))))
		w.addDesks(w.cells[i])
	}
	for i := range w.fleet.Hosts {
		spec := &w.fleet.Hosts[i]
		n := &hostNode{cell: w.cells[spec.Cell], spec: spec}
		n.node = w.net.add(n.cell.loop, spec.Name, spec.Zone, n.bootHost)
		n.follow(w.timeline)
		w.hosts, w.hostsByName[spec.Name] = append(w.hosts, n), n
	}
	for i := range w.fleet.AllClients() {
		n := &clientNode{cell: w.cells[w.fleet.ClientCell(i)], number: i}
		n.node = w.net.add(n.cell.loop, fmt.Sprint("client-", i), n.cell.spec.Zone, n.bootClient)
		w.clients = append(w.clients, n)
	}
	perMessage := clientMessageCost
	if w.ClientMessageCost != nil {
		perMessage = *w.ClientMessageCost
	}
	for _, c := range w.cells {
		c.shareMachines(perMessage)
	}
	for _, n := range w.net.nodes {
		n.start()
	}
	w.costRows = costRows{w.tables.samples.source(), w.tables.traffic.source(), w.tables.roundTrips.source()}
	w.faults = faults{world: w, begun: map[[2]int]bool{}, firings: w.tables.firings.source()}
}

// simulate runs the world to its end. The recording holds rows only if there is no folder for them.
func (w *world) simulate(ctx context.Context) (*raw.Recording, error) {
	t := &w.tables
	t.open(w.dir)
	crew := newCrew(w.loops, w.fleet.PeakRPS)
	defer crew.stop()
	end := w.control.end.Add(w.Scenario.Service.TimeoutMs.Duration() + aftermath)
	for w.now < end && ctx.Err() == nil {
		if w.now.Sub(origin)%scenario.WatchStep == 0 {
			w.fireTriggers()
			w.sampleCosts()
			t.collect()
			w.progress.advance(scenario.WatchStep)
		}
		next := w.now.Add(w.epoch())
		w.faults.begin(next)
		crew.step(w.now, next)
		w.now = next
	}
	for _, n := range w.clients {
		if !n.client.dead {
			n.client.outbox.report(n.client.outbox.unacknowledged, "not acknowledged")
		}
	}
	recording := &raw.Recording{Run: w.run}
	if err := errors.Join(t.close(recording), ctx.Err()); err != nil || w.dir == "" {
		return recording, err
	}
	return recording, raw.Seal(w.dir, w.run)
}

// fireTriggers starts an event just after the requests that the cells have already drawn.
func (w *world) fireTriggers() {
	now := w.now.Sub(origin)
	if w.watch == nil || now <= 0 {
		return
	}
	at := now
	for _, c := range w.cells {
		w.watch.Add(now-1, c.begun, c.attempted)
		c.begun, c.attempted, at = 0, 0, max(at, c.nextAt+time.Microsecond)
	}
	for i, e := range w.Scenario.Events {
		if _, fired := w.run.Triggered[i]; !fired && e.Trigger != nil && at < e.AtS.Duration() && w.watch.Fires(e.Trigger, now) {
			w.run.Triggered[i] = at
			w.resolveTimeline()
			w.faults.next = 0
			for _, c := range w.cells {
				c.stream.Switch(w.trace)
			}
		}
	}
}
