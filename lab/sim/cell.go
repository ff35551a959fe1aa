package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/trace"
	"github.com/lanternfeed/ebb/lanternfeed"
)

// sweepEvery is how often requests are checked for their timeout.
const sweepEvery = 5 * time.Millisecond

// cell is some hosts and their clients, and the load on them. It has a loop of its own, or its zone's.
type cell struct {
	*loop
	*shared
	// name is what its processes call it, or "" if Ebb forms the cells.
	name string
	spec *scenario.Cell
	// witness is set for the one cell whose records appear in the raw files.
	witness bool
	// shards holds the feature hosts that its clients call, and features the same in one list.
	shards   [][]int
	features []int
	// shardNames are what Ebb calls the shards.
	shardNames []string
	slab       slab
	replies    replies
	terms      termsCache
	// store is what every call to a feature host queries, and no gate owns.
	store   machine
	maxHeld int // for each client

	stream  *trace.Stream
	nextID  uint64
	nextAt  time.Duration
	arrival func() // arrive, bound once
	open    openRequests
	// attempts counts all that its clients have made.
	attempts int
	// Since the last look of the triggers:
	begun, attempted int

	requests    *rows[raw.Request]
	works       *rows[raw.Work]
	gateChanges *rows[raw.GateChange]
	records     *rows[raw.Record]
	helds       *rows[raw.Held]
	others      *rows[raw.Other]
	payloads    *rows[raw.Payload]
	// calls is nil unless the run is a treated one that goes to a folder, where the checker can look for slow requests.
	calls   *rows[raw.Call]
	slowest raw.Slowest
}

// shared is what all cells read. It changes only between epochs.
type shared struct {
	fleet      *scenario.Fleet
	timeline   scenario.Timeline
	costEvents scenario.Timeline
	trace      *trace.Trace
	costs      lanternfeed.Costs
	backends   lanternfeed.Backends
	stages     [scenario.NumPlans][]lanternfeed.Stage
	off        bool
	// barred says whether a request of that time is in an interleaved run's off second.
	barred      func(at time.Duration) bool
	control     *control
	hosts       []*hostNode
	clients     []*clientNode
	cells       []*cell
	hostsByName map[string]*hostNode
}

func (w *world) newCell(index int, l *loop) *cell {
	t := &w.tables
	c := &cell{
		loop: l, shared: &w.shared, spec: &w.fleet.Cells[index], witness: index == 0,
		requests: t.requests.source(), works: t.works.source(), gateChanges: t.gateChanges.source(), records: t.records.source(), helds: t.helds.source(),
		others: t.others.source(), payloads: t.payloads.source(), shards: w.fleet.ShardHosts(index),
	}
	c.features, c.replies.zone = slices.Concat(c.shards...), c.spec.Zone
	for shard := range c.shards {
		c.shardNames = append(c.shardNames, lanternfeed.ShardName(shard))
	}
	if !w.formsCells() {
		c.name = fmt.Sprint("cell-", index)
	}
	if w.dir != "" && !w.off {
		c.calls = t.calls.source()
	}
	c.store.perMessage, c.maxHeld = w.StoreCost, w.MaxHeld
	others := slices.DeleteFunc(slices.Concat(w.fleet.OtherClients...), func(client int) bool { return w.fleet.ClientCell(client) != index })
	c.stream = w.trace.Stream(append(others, c.spec.Clients...))
	c.arrival = c.arrive
	c.schedule()
	c.at(origin, c.sweep)
	return c
}

func (c *cell) schedule() {
	var more bool
	if c.nextID, c.nextAt, more = c.stream.NextArrival(); more {
		c.at(origin.Add(c.nextAt), c.arrival)
	}
}

func (c *cell) arrive() {
	r := c.spareRequests.get()
	*r = request{Request: c.trace.Request(c.nextID, c.nextAt), bound: r.bound, calls: r.calls[:0]}
	if r.bound.begin == nil {
		r.bound.begin, r.bound.stageEnded = r.begin, r.stageEnded
	}
	r.other = c.fleet.OtherOf(r.Client)
	c.schedule()
	r.place = c.open.add(r)
	c.balance(r)
}

// balance hands a request to its client, or to another while that one is away in good order.
// What a killed client has or is sent is lost.
func (c *cell) balance(r *request) {
	to, peers := c.clients[r.Client], c.spec.Clients
	for try := 1; try < len(peers) && to.avoided && r.other == nil; try++ {
		first, _ := slices.BinarySearch(peers, r.Client)
		to = c.clients[peers[lanternfeed.NthHost(r.ID, first, try, len(peers))]]
	}
	r.client = to.client
	c.push(event{at: c.now.Add(hopLeast), to: &r.client.mail, do: r.bound.begin})
}

func (c *cell) sweep() {
	c.at(c.now.Add(sweepEvery), c.sweep)
	timeout := c.fleet.Scenario.Service.TimeoutMs.Duration()
	for r := c.open.oldest(); r != nil && c.now.Sub(r.start()) > timeout; r = c.open.oldest() {
		r.fail("timeout")
	}
}

// openRequests holds the unanswered requests in order of time, with a nil for each answered one among them.
type openRequests struct {
	all []*request
	// dropped counts those that have left the start of all.
	dropped int
}

func (o *openRequests) add(r *request) (place int) {
	o.all = append(o.all, r)
	return o.dropped + len(o.all) - 1
}

func (o *openRequests) remove(place int) { o.all[place-o.dropped] = nil }

func (o *openRequests) oldest() *request {
	for len(o.all) > 0 {
		if o.all[0] != nil {
			return o.all[0]
		}
		o.all, o.dropped = o.all[1:], o.dropped+1
	}
	return nil
}
