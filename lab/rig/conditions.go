package rig

import (
	"slices"

	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// sharedConditionLocked is the part of a condition that is the same for every node.
func (d *director) sharedConditionLocked() node.Condition {
	c := node.Condition{Start: d.origin, Triggered: d.triggered}
	for _, rule := range d.rules {
		c.Rules = append(c.Rules, *rule)
	}
	now := d.now()
	for plan := range c.CostFactors {
		for stage := range c.CostFactors[plan] {
			c.CostFactors[plan][stage] = d.timeline.CostFactor(scenario.Plan(plan), scenario.Stage(stage), now)
		}
	}
	return c
}

// conditionLocked adds what is being done to one node.
func (d *director) conditionLocked(c node.Condition, s *seat) node.Condition {
	switch s.Role {
	case node.Host, node.Twin:
		c.Speed = d.timeline.Speed(&d.fleet.Hosts[s.Host], d.now())
	case node.Clients:
		c.Avoid, c.Leave, c.GiveUp = d.avoid, d.dismissed, d.givenUp
	case node.Generator:
		c.Avoid = d.avoid
	case node.Controller, node.Ledger:
		for _, name := range d.copies {
			c.Copies = append(c.Copies, s.Dir+name)
		}
	}
	for _, o := range d.touching[s] {
		switch o.Kind {
		case scenario.Reclaim:
			c.Reclaimed, c.Notice = true, o.NoticeMs.Duration()
		case scenario.FalseNotice:
			c.Reclaimed, c.Notice = true, o.End-o.Start
		case scenario.Misreply:
			c.Misreply, c.Probability = o.How, o.Probability
		case scenario.Clock:
			c.ClockOffset += o.StepS.Duration()
		case scenario.Disk:
			c.SyncDelay, c.DiskFull = c.SyncDelay+o.FsyncMs.Duration(), c.DiskFull || o.Full
		case scenario.Crash:
			c.Leave = true
		}
	}
	return c
}

// touch makes an occurrence part of a node's condition, until release.
func (d *director) touch(m *member, o *scenario.Occurrence) (release func()) {
	edit := func(edit func([]*scenario.Occurrence) []*scenario.Occurrence) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.touching[m.seat] = edit(d.touching[m.seat])
		m.tell(d.conditionLocked(d.sharedConditionLocked(), m.seat))
	}
	edit(func(list []*scenario.Occurrence) []*scenario.Occurrence { return append(list, o) })
	return func() {
		edit(func(list []*scenario.Occurrence) []*scenario.Occurrence { return without(list, o) })
	}
}

// without returns a copy of list that lacks one instance of each item.
func without[T comparable](list []T, items ...T) []T {
	list = slices.Clone(list)
	for _, item := range items {
		if i := slices.Index(list, item); i >= 0 {
			list = slices.Delete(list, i, i+1)
		}
	}
	return list
}
