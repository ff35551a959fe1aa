package sim

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// hostNode is a serving host, feature host or replica through all its lives.
type hostNode struct {
	*node
	cell *cell
	spec *scenario.Host
	// troubles are the occurrences that have it in their target.
	troubles scenario.Timeline
	neighbor neighbor
	// host is the present process's.
	host *host
	// pastExtraCPU is what plans had in its earlier lives.
	pastExtraCPU time.Duration
}

// follow takes the host's part of a new timeline.
func (n *hostNode) follow(timeline scenario.Timeline) {
	n.troubles = timeline.OnHost(n.spec.Index)
	n.neighbor = neighbor{host: n.spec.Index, cores: n.cell.fleet.Shape.HostCores, trace: n.cell.trace, events: n.troubles.Only(scenario.Neighbor)}
}

// host models lanternfeed.Host: direct calls first come, first served, and a gate beside them.
type host struct {
	*process
	cell *cell
	spec *scenario.Host
	all  *hostNode
	gate *gate // nil on a store
	// calls holds the direct calls in order of arrival. The first of them, one a core, are running.
	calls []*call
	// unread holds the calls that have arrived, and that the process has yet to see.
	unread []*call
}

func (n *hostNode) bootHost(p *process) {
	h := &host{process: p, cell: n.cell, spec: n.spec, all: n}
	if n.host != nil {
		n.pastExtraCPU += n.host.cores.forPlans
	}
	n.host = h
	p.cores = newCores(p, n.cell.fleet.Shape.HostCores, &n.neighbor, func() float64 { return n.troubles.Speed(n.spec, p.elapsed()) })
	p.idle = func() bool { return len(h.calls)+len(h.unread) == 0 && (h.gate == nil || h.gate.sched.Jobs() == 0) }
	p.onReset = func() {
		for _, c := range slices.Concat(h.calls, h.unread) {
			h.answer(c, false)
		}
	}
	if !n.cell.fleet.IsStore(n.spec.Index) {
		h.gate = startGate(h)
	}
}

// notice tells the host's gate, if it has one, that the host is about to go.
func (h *host) notice(within time.Duration) {
	if h.gate != nil {
		h.self.deliver(func() { h.gate.reclaim(within) })
	}
}

// work returns what a call costs with the faults in force, and how it is answered wrongly if it is.
func (h *host) work(request uint64, plan scenario.Plan, stage scenario.Stage, usual float64, bulk int) (cost float64, misreply scenario.How) {
	now := h.elapsed()
	cost = usual * h.cell.costEvents.CostFactor(plan, stage, now)
	for i := range h.all.troubles {
		o := &h.all.troubles[i]
		if o.Kind != scenario.Misreply || !o.Active(now) {
			continue
		}
		// Drawn by the call, so that baseline meets the same faults in both runs of a pair.
		draw := ranking.Mix(ranking.Mix(request) + uint64(h.spec.Index)<<16 + uint64(plan)<<8 + uint64(stage))
		if float64(draw>>11) < o.Probability*(1<<53) {
			misreply = o.How
		}
	}
	switch misreply {
	case scenario.InstantError:
		cost = 0
	case scenario.Truncated:
		cost /= 2
	default:
	}
	return cost + float64(h.net.costs.overhead(bulk)), misreply
}

func (h *host) serve(c *call) {
	i := slices.Index(h.unread, c)
	h.unread = slices.Delete(h.unread, i, i+1)
	cost, misreply := h.work(c.request.ID, c.plan, c.stage, c.cost*c.share, c.bulk())
	if misreply == scenario.InstantError || h.avoided {
		h.answer(c, false)
		return
	}
	c.task = task{left: cost, luck: luckOf(c.key, h.spec.Index, c.plan, c.stage, 0), forPlan: c.plan != scenario.Baseline, finished: c.then(func(c *call) { c.to.host.served(c) })}
	if c.whole, c.began = misreply == "", h.now; h.gate != nil {
		c.quiet = h.gate.baselineBegins()
	}
	if h.calls = append(h.calls, c); len(h.calls) <= h.cores.count {
		if h.sidecar != nil {
			h.sidecar.share()
		}
		h.run(c)
	}
}

// run gives a call its core. One whose caller has given up needs next to none of it, but on a store or an unmodified server.
func (h *host) run(c *call) {
	if h.gate != nil && h.sidecar == nil && c.request.over {
		c.left = float64(time.Microsecond)
	}
	c.startedAt = h.now
	h.cores.start(&c.task)
}

func (h *host) served(c *call) {
	i := slices.Index(h.calls, c)
	h.calls, c.finishedAt = slices.Delete(h.calls, i, i+1), h.now
	if len(h.calls) >= h.cores.count {
		h.run(h.calls[h.cores.count-1])
	}
	if c.stage == scenario.StageFeature && h.cell.store.perMessage > 0 {
		h.after(h.cell.store.take(h.now), func() { h.answer(c, c.whole) })
	} else {
		h.answer(c, c.whole)
	}
	switch {
	case h.gate != nil:
		h.gate.baselineEnds(h.now.Sub(c.began), c.quiet)
	case c.plan != scenario.Baseline:
		h.cell.works.add(raw.Work{Request: c.request.ID, Host: h.spec.Index, Plan: c.plan, Stage: c.stage, Start: c.began.Sub(origin), CPU: max(0, c.cpu-h.net.costs.call)})
	}
}

func (h *host) answer(c *call, whole bool) {
	client := c.request.client
	if at, dropped := h.transit(client.node); !dropped {
		c.whole = whole
		h.push(event{at: at, to: &client.mail, do: c.then((*call).answered)})
	}
}
