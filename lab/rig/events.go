package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/lab/fault/disk"
	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
)

const (
	// A graceful restart is routed round from routeAhead before its drain until
	// node.RouteAfter past its return, and is killed if it drains for over drainWithin.
	routeAhead  = 50 * time.Millisecond
	drainWithin = 5 * time.Second
)

// perform plays one occurrence from before its start to its end.
func (d *director) perform(ctx context.Context, o *scenario.Occurrence) {
	lead, ok := d.findLeaders(ctx, o)
	if !ok || !d.sleepUntil(ctx, o.Start) {
		return
	}
	targets := d.seatsOf(o, o.On, lead)
	var acts sync.WaitGroup
	defer acts.Wait()
	switch o.Kind {
	case scenario.Hot, scenario.Other, scenario.Neighbor, scenario.Budget: // The trace and followBudget see to these.
	case scenario.Steal:
		acts.Go(func() { d.steal(ctx, o, targets) })
	case scenario.Cost, scenario.Slow:
		d.refresh()
		defer d.refresh()
	case scenario.Network, scenario.Partition:
		rule := d.ruleOf(o, lead)
		d.change(func() { d.rules = append(d.rules, &rule) })
		d.fired(o, nil, false)
		defer d.fired(o, nil, true)
		defer d.change(func() { d.rules = without(d.rules, &rule) })
	default:
		if o.How == scenario.Graceful {
			acts.Go(func() { d.routeRound(ctx, o, targets) })
		}
		for i, s := range targets {
			for _, m := range []*member{d.members[s.proxy], d.members[s]} {
				if m != nil {
					acts.Go(func() { d.actOn(ctx, o, m, o.Reaches(i, len(targets))) })
				}
			}
		}
	}
	d.announce(o, targets, "starts")
	if d.sleepUntil(ctx, o.End) {
		d.announce(o, targets, "ends")
	}
}

func (d *director) actOn(ctx context.Context, o *scenario.Occurrence, m *member, at time.Duration) {
	if !d.sleepUntil(ctx, at) {
		return
	}
	d.fired(o, m, false)
	undo, err := d.begins(ctx, o, m)
	if err == nil && d.sleepUntil(ctx, o.End) {
		d.fired(o, m, true)
		err = undo()
	}
	if err != nil {
		d.fail(fmt.Errorf("%s of %s: %w", o.Kind, m.Name, err))
	}
}

// begins does to one node what the occurrence says, and returns what ends it.
func (d *director) begins(ctx context.Context, o *scenario.Occurrence, m *member) (undo func() error, err error) {
	switch o.Kind {
	case scenario.Stall:
		m.freeze()
		return func() error { m.thaw(); return nil }, nil
	case scenario.Reclaim:
		if o.NoticeMs > 0 {
			defer d.touch(m, o)()
			wait.Sleep(ctx, o.NoticeMs.Duration())
		}
		m.die(o.How == scenario.Silent)
		return m.revive, nil
	case scenario.Crash:
		if o.LosesZone(d.zoneOf(m.seat)) {
			m.die(true)
			return func() error { m.kill(); return errors.Join(damageDisk(o, m.Dir), m.revive()) }, nil
		}
		if l := m.current(); o.How == scenario.Graceful && l != nil {
			wait.Sleep(ctx, routeAhead)
			defer d.touch(m, o)()
			select {
			case <-l.Done():
			case <-time.After(drainWithin):
			}
		}
		m.die(false)
		return m.revive, damageDisk(o, m.Dir)
	}
	release := d.touch(m, o)
	return func() error { release(); return nil }, nil
}

// zoneOf is a seat's zone. Clients that are lost with their zone share no process with another zone's.
func (p *plan) zoneOf(s *seat) int {
	if s.Role == node.Clients {
		return p.fleet.ClientZone(s.Clients[0])
	}
	return s.Zone
}

// damageDisk does a crash's harm to the folder of a dead node, if it has one.
func damageDisk(o *scenario.Occurrence, dir string) error {
	switch {
	case dir == "":
	case o.How == scenario.PowerLoss:
		return disk.PowerLoss(dir)
	case o.How == scenario.EmptyDisk:
		return os.RemoveAll(dir)
	case o.How == scenario.OldDisk:
		return disk.Restore(dir, dir+copyName(o))
	}
	return nil
}

// copyName follows a node's folder in the name of its old disk for an occurrence.
func copyName(o *scenario.Occurrence) string { return fmt.Sprintf(".before-%d-%d", o.Index, o.Round) }

// copyDisks has every server copy its disk, since it is not yet known which will
// lead. One that is dead at the time makes the copy as it comes back.
func (d *director) copyDisks(ctx context.Context, o *scenario.Occurrence) {
	if d.sleepUntil(ctx, max(o.Start-oldDiskAge, -startAfter)) {
		d.change(func() { d.copies = append(d.copies, copyName(o)) })
	}
}

func (d *director) routeRound(ctx context.Context, o *scenario.Occurrence, targets []*seat) {
	var addrs []string
	for _, s := range targets {
		if s.Role == node.Host || s.Role == node.Clients {
			addrs = append(addrs, s.Addr)
		}
	}
	d.change(func() { d.avoid = slices.Concat(d.avoid, addrs) })
	d.sleepUntil(ctx, min(o.End+node.RouteAfter, d.end))
	d.change(func() { d.avoid = without(d.avoid, addrs...) })
}

// fired records when an occurrence really began or ended, on m or else on the network.
func (d *director) fired(o *scenario.Occurrence, m *member, ends bool) {
	row := raw.Firing{Event: o.Index, Round: o.Round, Ends: ends, Node: "network", Host: -1, At: d.now()}
	if m != nil {
		if row.Node = m.Name; m.Role == node.Host {
			row.Host = m.Host
		}
	}
	if t := d.recorder.tables; t != nil {
		t.firings.Write(&row)
	}
}

func (d *director) announce(o *scenario.Occurrence, targets []*seat, verb string) {
	if d.Observer.Event == nil {
		return
	}
	text := string(o.Kind)
	if o.How != "" {
		text += " (" + string(o.How) + ")"
	}
	switch {
	case len(targets) == 1:
		text += " of " + targets[0].Name
	case len(targets) > 1:
		text += fmt.Sprintf(" of %s (%d processes)", strings.Join(o.Target, ", "), len(targets))
	case o.Kind == scenario.Partition:
		text += " from " + strings.Join(o.From, ", ") + " to " + strings.Join(o.To, ", ")
	}
	d.Observer.Event(d.arm, d.now(), text+" "+verb)
}
