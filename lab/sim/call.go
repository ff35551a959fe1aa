package sim

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lanternfeed"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// round is one round trip that a frontend makes without Ebb: a stage of baseline, or
// a plan's read of a store. It is one call, or one to each shard.
type round struct {
	request *request
	plan    scenario.Plan
	stage   scenario.Stage
	// key picks the hosts. Baseline's is the request's ID.
	key uint64
	// cost is the CPU of all its calls together, before any fault.
	cost float64
	done func(ok bool)

	open   int
	failed bool
}

// call is one of a round's calls, which is offered to one host after another.
type call struct {
	task
	*round
	shard int
	share float64 // of the round's cost
	// It has passed over tries hosts, and has been sent to sent of them.
	tries, sent int
	to          *hostNode
	whole       bool // its answer will be of use
	// It left the client, its host saw it, gave it a core and finished it.
	leftAt, began, startedAt, finishedAt mono.Time
	quiet                                bool

	// proceed runs next. It spares each hop a closure of its own.
	proceed func()
	next    func(*call)
}

// then returns the event that takes the call to its next step.
func (c *call) then(next func(*call)) func() {
	if c.next = next; c.proceed == nil {
		c.proceed = func() { c.next(c) }
	}
	return c.proceed
}

func (r *round) start() {
	f := r.request.client.cell.fleet
	if r.stage != scenario.StageFeature || f.Scenario.Service.FanOut != scenario.AllShards {
		r.open = 1
		r.call(r.request.Shard, 1)
		return
	}
	r.open = f.Shards
	for shard := range f.Shards {
		r.call(shard, 1/float64(f.Shards))
	}
}

func (r *round) call(shard int, share float64) {
	c := r.request.client.spareCalls.get()
	*c = call{round: r, shard: shard, share: share, proceed: c.proceed}
	c.offer()
}

// offer sends the call to the next host that is not avoided, as the frontend does.
func (c *call) offer() {
	r := c.request
	for !r.over && c.sent < lanternfeed.MaxTries {
		host, more := c.nextHost()
		if !more {
			break
		}
		if c.to = r.client.cell.hosts[host]; c.to.avoided {
			continue
		}
		if c.sent++; c.plan == scenario.Baseline {
			r.used, r.rerouted = append(r.used, int32(host)), r.rerouted || c.tries > 1
		}
		c.leftAt = r.client.now
		r.client.postBulk(c.to.node, c.bulk(), c.then((*call).arrive))
		return
	}
	c.end(false)
}

// bulk is the call's bytes beyond the usual.
func (c *call) bulk() int {
	if c.stage != scenario.StageLight {
		return 0
	}
	return c.request.client.cell.bulkOf(ranking.Request{Size: c.request.Size}.Base().Len())
}

// nextHost goes through the cell's serving hosts, or through a shard's hosts and then the other shards'.
func (c *call) nextHost() (host int, more bool) {
	cell := c.request.client.cell
	own, all := cell.spec.Serving, []int(nil)
	if c.stage == scenario.StageFeature {
		own, all = cell.shards[c.shard], cell.features
	}
	first := c.firstHost(own)
	if c.tries++; c.tries == 1 {
		return first, true
	}
	if c.tries <= len(own) {
		return own[lanternfeed.NthHost(c.key, slices.Index(own, first), c.tries-1, len(own))], true
	}
	for ; c.tries <= len(own)+len(all); c.tries++ {
		if host = all[lanternfeed.NthHost(c.key, slices.Index(all, first), c.tries-1-len(own), len(all))]; !slices.Contains(own, host) {
			return host, true
		}
	}
	return 0, false
}

func (c *call) firstHost(own []int) int {
	switch r, trace := &c.request.Request, c.request.client.cell.trace; {
	case c.plan != scenario.Baseline:
		return own[ranking.Mix(c.key+uint64(c.shard)<<48)%uint64(len(own))]
	case c.stage == scenario.StageFeature:
		return trace.FeatureHost(r, c.shard, 0)
	default:
		return trace.Host(r, c.stage, 0)
	}
}

// arrive is the call's arrival at its node, dead or alive.
func (c *call) arrive() {
	h := c.to.host
	if h.dead && !h.silent {
		h.answer(c, false)
		return
	}
	h.unread = append(h.unread, c)
	h.mail.deliver(c.then(func(c *call) { c.to.host.serve(c) }))
}

// answered is the answer's arrival at the client.
func (c *call) answered() {
	if r := c.request; c.plan == scenario.Baseline && r.client.cell.calls != nil {
		start := r.start()
		row := raw.Call{Request: r.ID, Stage: c.stage, Host: c.to.spec.Index, Sent: c.leftAt.Sub(start), Back: r.client.now.Sub(start)}
		if c.whole {
			row.Seen, row.Began, row.Done, row.CPU = c.began.Sub(start), c.startedAt.Sub(start), c.finishedAt.Sub(start), c.cpu
		}
		r.calls = append(r.calls, row)
	}
	if c.whole {
		c.end(true)
	} else {
		c.offer()
	}
}

func (c *call) end(ok bool) {
	r := c.round
	r.request.client.spareCalls.put(c)
	if r.open, r.failed = r.open-1, r.failed || !ok; r.open == 0 {
		r.done(!r.failed)
	}
}

// stageCost is the CPU of a stage of a request, before any fault.
func (r *request) stageCost(plan scenario.Plan, stage scenario.Stage) float64 {
	cell := r.client.cell
	var cost time.Duration
	if r.other == nil {
		cost = cell.costs[plan][stage]
	} else {
		cost = cell.fleet.Scenario.Service.OtherCPU(r.other)
	}
	return float64(cost) * r.Size
}
