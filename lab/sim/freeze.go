package sim

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// freeze is a reason for which a node does not run, or the sum of several.
// It holds for a process that starts meanwhile too.
type freeze struct {
	// depth counts the reasons, of which pauses stop the whole machine and the rest only its process.
	depth, pauses int
	// stopsCores counts those in which a call that has begun gets no further, and counted those that show as stolen time.
	stopsCores, counted int
}

var stall = freeze{depth: 1, stopsCores: 1}

// frozen is a node's state under freezes.
type frozen struct {
	freeze
	// since is when it last ran. The time up to countedTo has been applied to its cores.
	since, countedTo mono.Time
	// stopped is the part of that time in which calls got no further.
	stopped time.Duration
	// stolen says that some of that time shows as stolen.
	stolen bool
}

func (f *freeze) add(g freeze, sign int) {
	f.depth, f.pauses = f.depth+sign*g.depth, f.pauses+sign*g.pauses
	f.stopsCores, f.counted = f.stopsCores+sign*g.stopsCores, f.counted+sign*g.counted
}

func (n *node) freeze(f freeze) {
	if n.countFrozen(); n.frozen.depth == 0 {
		n.frozen.since, n.frozen.stopped, n.frozen.stolen = n.now, 0, false
	}
	n.frozen.add(f, 1)
	n.frozen.stolen = n.frozen.stolen || f.counted > 0
}

func (n *node) thaw(f freeze) {
	n.countFrozen()
	p := n.proc
	if n.frozen.add(f, -1); n.frozen.depth > 0 || p.dead {
		return
	}
	if p.onThaw != nil {
		p.onThaw()
	}
	if len(p.backlog) == 0 {
		return
	}
	backlog := p.backlog
	p.backlog = nil
	for _, e := range backlog {
		e.to.deliver(e.do)
	}
}

// countFrozen brings the node's cores up to now.
func (n *node) countFrozen() {
	f, d := &n.frozen, n.now.Sub(n.frozen.countedTo)
	if f.stopsCores > 0 {
		f.stopped += d
	}
	if c := n.proc.cores; c != nil && f.depth > 0 && !n.proc.dead {
		c.pass(d, f.freeze)
	}
	f.countedTo = n.now
}

// pass moves the running tasks past a time for which the process was frozen.
func (c *cores) pass(d time.Duration, f freeze) {
	for _, t := range c.running {
		if t.tallied = t.tallied.Add(d); f.stopsCores > 0 {
			t.doneAt = t.doneAt.Add(d)
		}
	}
	switch {
	case f.counted > 0:
		c.stolen += d * time.Duration(c.count)
	case f.pauses == f.depth: // A kernel that is told nothing charges the time to whoever was running.
		c.ran += d * time.Duration(len(c.running))
	}
}
