package sim

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// hostNode is a serving host, feature host or replica through all its lives.
type hostNode struct {
	*node
	cell *cell
	spec *scenario.Host
	// host is the present process's.
	host *host
}

// host models lanternfeed.Host: baseline first come, first served, and a gate beside it.
type host struct {
	*process
	cell *cell
	spec *scenario.Host
	gate *gate
	// calls holds baseline's calls in order of arrival. The first of them, one a core, are running.
	calls []*baselineCall
	// unread holds the requests whose calls have arrived, and that the process has yet to see.
	unread []*request
}

// baselineCall is one stage of a request, sent to one host.
type baselineCall struct {
	task
	request *request
	stage   scenario.Stage
	whole   bool // its answer will be of use
	began   mono.Time
	quiet   bool
}

func (n *hostNode) bootHost(p *process) {
	h := &host{process: p, cell: n.cell, spec: n.spec}
	n.host = h
	p.cores = newCores(p, n.cell.fleet.Shape.HostCores, func() float64 { return n.cell.timeline.Speed(n.spec, p.elapsed()) })
	p.idle = func() bool { return len(h.calls)+len(h.unread) == 0 && h.gate.sched.Jobs() == 0 }
	p.onReset = func() {
		for _, call := range h.calls {
			h.answer(call.request, false)
		}
		for _, r := range h.unread {
			h.answer(r, false)
		}
	}
	h.gate = startGate(h)
}

// call arrives at the node with a stage of a request.
func (n *hostNode) call(r *request, stage scenario.Stage) {
	h := n.host
	if h.dead && !h.silent {
		h.answer(r, false)
		return
	}
	h.unread = append(h.unread, r)
	h.mail.deliver(func() {
		i := slices.Index(h.unread, r)
		h.unread = slices.Delete(h.unread, i, i+1)
		h.serve(r, stage)
	})
}

// work returns what a call costs, with the faults in force, and how it is answered wrongly if it is.
func (h *host) work(request uint64, plan scenario.Plan, stage scenario.Stage, size float64) (cost float64, misreply scenario.How) {
	timeline, now := h.cell.timeline, h.elapsed()
	cost = float64(h.cell.costs[plan][stage]) * size * timeline.CostFactor(plan, stage, now)
	for i := range timeline {
		o := &timeline[i]
		if o.Kind != scenario.Misreply || !o.Active(now) || !o.On.HasHost(h.spec.Index) {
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
	return cost + float64(callCost), misreply
}

func (h *host) serve(r *request, stage scenario.Stage) {
	cost, misreply := h.work(r.ID, scenario.Baseline, stage, r.Size)
	if misreply == scenario.InstantError || h.avoided {
		h.answer(r, false)
		return
	}
	call := &baselineCall{task: task{left: cost}, request: r, stage: stage, whole: misreply == "", began: h.now}
	call.done = func() { h.served(call) }
	call.quiet = h.gate.baselineBegins()
	if h.calls = append(h.calls, call); len(h.calls) <= h.cores.count {
		h.run(call)
	}
}

// run gives a call its core. One whose caller has given up needs next to none of it.
func (h *host) run(call *baselineCall) {
	if call.request.over {
		call.left = float64(time.Microsecond)
	}
	h.cores.start(&call.task)
}

func (h *host) served(call *baselineCall) {
	i := slices.Index(h.calls, call)
	if h.calls = slices.Delete(h.calls, i, i+1); len(h.calls) >= h.cores.count {
		h.run(h.calls[h.cores.count-1])
	}
	if call.stage == scenario.StageFeature && h.cell.store.perMessage > 0 {
		h.after(h.cell.store.take(h.now), func() { h.answer(call.request, call.whole) })
	} else {
		h.answer(call.request, call.whole)
	}
	h.gate.baselineEnds(h.now.Sub(call.began), call.quiet)
}

func (h *host) answer(r *request, whole bool) {
	if at, dropped := h.transit(r.client.node); !dropped {
		do := r.retry
		if whole {
			do = r.answered
		}
		h.push(event{at: at, to: &r.client.mail, do: do})
	}
}
