package rig

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pace "github.com/lanternfeed/ebb/lab/load"
	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lab/rig/proc"
	"github.com/lanternfeed/ebb/lab/scenario"
)

const (
	// sleepsExactly is how long before its time a wait leaves Go's timers, which can be a millisecond late.
	sleepsExactly = 2 * time.Millisecond
	// After a pause, its backlog is taken to last as long again, and catchUp more.
	catchUp = time.Millisecond
)

// pausable is a host with what shares its cores, a process of clients or a relay. Pauses may overlap.
type pausable struct {
	members  []*member
	counters *node.Counters
	release  func()

	mu sync.Mutex
	// depth counts the pauses in force, of which counted are reported and stopping hold up calls that have begun.
	depth, counted, stopping int
	// since is when it last ran, and countedTo how far the counters go.
	since, countedTo time.Duration
}

// makePausables gives counters to this machine's seats, if anything may pause them.
func (c *cluster) makePausables() error {
	if !slices.ContainsFunc(c.Scenario.Events, func(e scenario.Event) bool { return e.Kind == scenario.Steal }) {
		return nil
	}
	c.pausables = map[*seat]*pausable{}
	for _, s := range c.local {
		if s.host != nil { // Hosts come first.
			p := c.pausables[s.host]
			p.members, s.CountersAt = append(p.members, c.members[s]), s.host.CountersAt
			continue
		}
		p := &pausable{members: []*member{c.members[s]}}
		var err error
		if p.counters, s.CountersAt, p.release, err = proc.NewShared[node.Counters](); err != nil {
			return err
		}
		c.pausables[s] = p
	}
	return nil
}

// change begins a pause, or with a sign of -1 ends one.
func (p *pausable) change(e *scenario.Event, sign int, now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	passed := int64(max(now-p.countedTo, 0))
	switch {
	case p.depth == 0:
		p.since = now
	case p.stopping > 0:
		p.counters.Stopped.Add(passed)
	default:
		p.counters.Asleep.Add(passed)
	}
	if p.counted > 0 {
		p.counters.Stolen.Add(passed)
	}
	if p.depth, p.countedTo = p.depth+sign, max(now, p.countedTo); e.Counted {
		p.counted += sign
	}
	if !e.Asleep {
		p.stopping += sign
	}
	if p.depth == 0 {
		p.counters.CaughtUp.Store(max(p.counters.CaughtUp.Load(), int64(2*now-p.since+catchUp)))
	}
	for _, m := range p.members {
		if sign > 0 {
			m.freeze()
		} else {
			m.thaw()
		}
	}
}

// guest is one machine of a steal event's target. Its seats may be on several real machines.
type guest struct {
	*scenario.Guest
	*director
	o     *scenario.Occurrence
	id    guestID
	seats []*seat
	here  []*pausable
}

// guestID names a guest alike on every real machine.
type guestID struct{ Event, Round, Number int32 }

// steal pauses this machine's part of each guest, until the occurrence ends.
func (d *director) steal(ctx context.Context, o *scenario.Occurrence, targets []*seat) {
	var pausing sync.WaitGroup
	defer pausing.Wait()
	for i := range o.Guests {
		g := &guest{Guest: &o.Guests[i], director: d, o: o, id: guestID{int32(o.Index), int32(o.Round), int32(i)}}
		g.seats = d.seatsOf(o, scenario.Targets{Members: g.Members}, nil)
		for n, s := range d.withRole(node.Relay) { // Many machines may have more relays than the scenario.
			if n%d.fleet.Relays == g.Relay && slices.Contains(targets, s) {
				g.seats = append(g.seats, s)
			}
		}
		for _, s := range g.seats {
			if p := d.pausables[s]; p != nil {
				g.here = append(g.here, p)
			}
		}
		if len(g.here) == 0 {
			continue
		}
		pausing.Go(func() { g.keepPausing(ctx, o.Pauses(g.Guest), nil) })
		if added := o.AddedPauses(g.Guest, g.extraCPU); added != nil {
			pausing.Go(func() { g.addPauses(ctx, added) })
		}
	}
}

// keepPausing goes by the timetable, so a late signal shortens a pause as often as it lengthens one. tell may be nil.
func (g *guest) keepPausing(ctx context.Context, pauses *scenario.Pauses, tell func(length time.Duration)) {
	for at := pauses.Due; at < g.o.End && g.awaitExactly(ctx, at); at = pauses.Due {
		if length := pauses.Step(); length > 0 {
			if tell != nil {
				tell(length)
			}
			g.pause(ctx, at, length)
		}
	}
}

func (g *guest) pause(ctx context.Context, at, length time.Duration) {
	g.plannedPauses.Add(int64(length))
	began := g.now()
	if began >= at+length {
		return
	}
	for _, p := range g.here {
		p.change(g.o.Event, 1, g.now())
	}
	g.awaitExactly(ctx, at+length)
	g.madePauses.Add(int64(g.now() - began))
	for _, p := range g.here {
		p.change(g.o.Event, -1, g.now())
	}
}

// extraCPU is what plans have had of the guest's hosts.
func (g *guest) extraCPU() (sum time.Duration) {
	for _, host := range g.Hosts {
		if p := g.pausables[g.plan.seats[host]]; p != nil {
			sum += time.Duration(p.counters.ExtraCPU.Load())
		} else {
			sum += time.Duration(g.hypervisors.extraCPU[host].Load())
		}
	}
	return sum
}

func (d *director) awaitExactly(ctx context.Context, at time.Duration) bool {
	if until := d.origin.Add(at); until.Sub(mono.Now()) <= sleepsExactly || d.sleepUntil(ctx, at-sleepsExactly) {
		pace.Wait(until, false)
	}
	return ctx.Err() == nil
}
