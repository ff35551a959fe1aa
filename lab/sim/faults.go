package sim

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// drainWithin is how long a graceful stop waits for the work in hand.
const drainWithin = time.Second

// faults carries out the timeline. It runs between epochs, when it may look at any
// loop, and leaves events on the loops for the exact times. Speeds, costs, wrong
// answers, neighbors and hot spots need nothing here: hosts and the trace read them from the timeline.
type faults struct {
	*world
	next    int             // the first occurrence that may not have begun
	begun   map[[2]int]bool // by event and round, which outlast a trigger's reordering
	firings *rows[raw.Firing]
}

// target is a node that an occurrence acts on.
type target struct {
	*node
	host   *hostNode  // or nil
	member *member    // or nil
	desks  *relayNode // or nil
}

// nodes is the target, with the desks that share its fate.
func (t target) nodes() []target {
	all := []target{t}
	if t.desks != nil {
		for _, d := range t.desks.desks {
			all = append(all, target{node: d.node})
		}
	}
	return all
}

// begin sets off the occurrences that start before a time.
func (f *faults) begin(before mono.Time) {
	for ; f.next < len(f.timeline) && origin.Add(f.timeline[f.next].Start) < before; f.next++ {
		o := &f.timeline[f.next]
		if key := [2]int{o.Index, o.Round}; !f.begun[key] {
			f.begun[key] = true
			f.inject(o)
		}
	}
	f.net.rules = slices.DeleteFunc(f.net.rules, func(r rule) bool { return r.end <= f.control.now })
}

func (f *faults) inject(o *scenario.Occurrence) {
	start, end := origin.Add(o.Start), origin.Add(o.End)
	switch o.Kind {
	case scenario.Budget:
		ask := func() { f.control.wantedLimit = f.timeline.Budget(f.control.elapsed()) }
		f.control.at(start, ask)
		f.control.at(end, ask)
	case scenario.Network:
		f.net.rules = append(f.net.rules, rule{
			from: f.set(o, o.On), bothWays: true, start: start, end: end,
			delay: o.DelayMs.Duration(), jitter: o.JitterMs.Duration(), loss: o.Loss,
		})
	case scenario.Partition:
		f.net.rules = append(f.net.rules, rule{
			from: f.set(o, o.Source), to: f.set(o, o.Dest), bothWays: o.BothWays, start: start, end: end,
			cut: true, late: o.OnHeal == scenario.DeliverLate,
		})
	case scenario.Reclaim, scenario.FalseNotice, scenario.Stall, scenario.Crash, scenario.Clock, scenario.Disk:
		targets := f.resolve(o, o.On)
		for i, t := range targets {
			reached := origin.Add(o.Reaches(i, len(targets)))
			for _, n := range t.nodes() {
				n.at(reached, func() { n.suffer(o, max(end, reached)) })
			}
			f.note(o, t, reached, false)
			f.note(o, t, max(end, reached), true)
		}
	case scenario.Steal:
		f.steal(o)
	case scenario.Slow, scenario.Misreply, scenario.Hot, scenario.Cost, scenario.Neighbor, scenario.Other:
	}
}

func (f *faults) note(o *scenario.Occurrence, t target, at mono.Time, ends bool) {
	row := raw.Firing{Event: o.Index, Round: o.Round, Ends: ends, Node: t.name, Host: -1, At: at.Sub(origin)}
	if t.host != nil {
		row.Host = t.host.spec.Index
	}
	f.firings.add(row)
}

// suffer applies an occurrence to the node now, and arranges for its end.
func (t target) suffer(o *scenario.Occurrence, end mono.Time) {
	switch o.Kind {
	case scenario.Reclaim:
		if notice := o.NoticeMs.Duration(); notice > 0 {
			t.host.host.notice(notice)
		}
		t.at(t.now.Add(o.NoticeMs.Duration()), func() { t.takeDown(o.How == scenario.Silent, end) })
	case scenario.FalseNotice:
		if h := t.host.host; h.gate != nil {
			h.notice(end.Sub(t.now))
			h.after(end.Sub(t.now), h.gate.withdrawNotice)
		}
	case scenario.Stall:
		t.freeze(stall)
		t.at(end, func() { t.thaw(stall) })
	case scenario.Crash:
		t.crash(o.How, o.LosesZone(t.zone), end)
	case scenario.Clock:
		// Only a server reads the wall clock.
		t.alter(end, func(m *member, sign int) { m.clockStep += time.Duration(sign) * o.StepS.Duration() })
	case scenario.Disk:
		t.alter(end, func(m *member, sign int) {
			if m.fsync += time.Duration(sign) * o.FsyncMs.Duration(); o.Full {
				m.fullDisks += sign
			}
		})
	default:
	}
}

// alter applies a change to a member of a group now, and its opposite at the end.
func (t target) alter(end mono.Time, change func(m *member, sign int)) {
	if t.member != nil {
		change(t.member, 1)
		t.at(end, func() { change(t.member, -1) })
	}
}

func (t target) crash(how scenario.How, silent bool, end mono.Time) {
	if t.member != nil && (how == scenario.EmptyDisk || how == scenario.OldDisk) {
		t.member.caughtUp = end.Add(rebuildTakes)
	}
	p := t.proc
	if how != scenario.Graceful || p.idle == nil {
		t.takeDown(silent, end)
		return
	}
	if t.avoided = true; t.host != nil {
		t.host.host.notice(drainWithin)
	}
	giveUp := t.now.Add(drainWithin)
	var drain func()
	drain = func() {
		if p.idle() || t.now >= giveUp {
			t.takeDown(silent, end)
			return
		}
		t.at(t.now.Add(time.Millisecond), drain)
	}
	t.at(t.now.Add(time.Millisecond), drain)
}

func (t target) takeDown(silent bool, until mono.Time) {
	t.outages++
	t.proc.kill(silent)
	t.at(until, t.restore)
}

// resolve lists the nodes that targets stand for now. A group with no leader has none to lose.
func (f *faults) resolve(o *scenario.Occurrence, named scenario.Targets) (targets []target) {
	for _, i := range named.Hosts {
		targets = append(targets, target{node: f.hosts[i].node, host: f.hosts[i]})
	}
	for _, i := range named.Clients {
		targets = append(targets, target{node: f.clients[i].node})
	}
	for _, s := range named.Servers {
		// Every role lists its own servers first, in order.
		targets = append(targets, f.playing(o, s.Role)[s.Number])
	}
	for _, role := range named.Roles {
		for _, t := range f.playing(o, role) {
			if !slices.Contains(targets, t) {
				targets = append(targets, t)
			}
		}
	}
	return targets
}

func (f *faults) playing(o *scenario.Occurrence, role scenario.Role) (targets []target) {
	g := &f.control.raft
	if role.IsLedger() {
		g = &f.control.ledger.group
	}
	for _, m := range g.members {
		leads := m == g.leading()
		switch role {
		case scenario.Relay, scenario.OneRelay, scenario.Dispatcher, scenario.OneDispatcher:
		case scenario.ControllerLeader, scenario.ValueStoreLeader, scenario.ValueStoreFollower:
			if leads == (role != scenario.ValueStoreFollower) {
				targets = append(targets, target{node: m.node, member: m})
			}
		case scenario.Controller, scenario.ValueStore:
			targets = append(targets, target{node: m.node, member: m})
		}
	}
	for _, r := range f.control.relays {
		if role == scenario.Relay || role == scenario.OneRelay || role == scenario.Dispatcher || role == scenario.Controller && o.Kind == scenario.Partition ||
			role == scenario.OneDispatcher && r.name == f.cells[(o.Index+o.Round)%len(f.cells)].busiestRelay() {
			targets = append(targets, target{node: r.node, desks: r})
		}
	}
	if role == scenario.OneRelay || role == scenario.ValueStoreFollower {
		return targets[(f.fleet.Seed+uint64(o.Index+o.Round))%uint64(len(targets)):][:1]
	}
	return targets
}

func (f *faults) set(o *scenario.Occurrence, named scenario.Targets) []bool {
	in := make([]bool, len(f.net.nodes))
	for _, t := range f.resolve(o, named) {
		for _, n := range t.nodes() {
			in[n.id] = true
		}
	}
	return in
}
