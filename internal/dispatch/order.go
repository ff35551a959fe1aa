package dispatch

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/served"
	"github.com/lanternfeed/ebb/internal/control/directory"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// order is an admitted plan. It is kept until its cutoff, since only its client knows when it has made its last call.
type order struct {
	*pb.Order
	client *Client
	id     uint64
	trip   time.Duration // to the client and back
	cutoff mono.Time
	// hurried is by how much the client has since shortened that.
	hurried time.Duration
	stages  []stage

	priority float64   // value per millisecond of CPU
	rank     mono.Time // its jobs' place in a gate's queue
	// begun is set once a part has gone to a host, or a shard has been booked.
	begun, over bool
	tests       bool // as in Cell.test
	delivered   bool // as in deliver
	finished    bool // by its client's word
	// At switchAt the request must turn to its second choice, if it is to.
	switchAt mono.Time
	// At vouchAt its client is told that it is still under way.
	vouchAt mono.Time
	bet     bet

	versions served.Versions // of its answers so far

	parts []*part // unanswered
	// answers are those of its parts that wait to leave together.
	answers []*pb.ToClient
	taken   int
	weight  int // bytes, apart from its parts
	wakeAt  mono.Time
	index   int // in the agenda
}

// weigh returns about how much memory an order takes, and whether a job can repeat its names and still fit in a frame.
func weigh(m *pb.Order) (bytes int, fits bool) {
	size, records := proto.Size(m), 1+len(m.Stages)
	for _, st := range m.Stages {
		if records += len(st.Draws); st.AllShards {
			records += len(m.Shards)
		}
	}
	repeated := size // A job names only one of the shards.
	for _, name := range m.Shards {
		if len(name) <= directory.MaxName {
			repeated -= len(name)
		}
	}
	return size + records*stepOverhead, repeated <= maxOrderSize
}

func sound(m *pb.Order) bool {
	for _, st := range m.Stages {
		if len(st.Draws) > maxDraws || slices.ContainsFunc(st.Draws, func(d *pb.Draw) bool { return !(d.Amount >= 0 && d.Amount < maxNumber) }) {
			return false
		}
		if st.AllShards && len(m.Shards) == 0 || !gated(st) && !m.Awaits && !m.AskOnly {
			return false
		}
	}
	return len(m.Shards) <= MaxShards && len(m.Stages) > 0 && len(m.Stages) <= maxStages && m.Size > 0 && m.Size < maxNumber && m.Value >= 0 && m.Charge >= 0 && m.Second >= 0
}

// take admits an order, or refuses it.
func (c *Cell) take(client *Client, id uint64, m *pb.Order) {
	client.trip.Hear(c.now, mono.Time(m.Sent))
	client.queue.hear(c.now, m, &c.pause)
	o := &order{
		Order: m, client: client, id: id, begun: m.Begun, switchAt: Never, vouchAt: cmp.Or(mono.Time(m.VouchAt), Never),
		trip: time.Duration(client.trip), cutoff: min(mono.Time(m.Cutoff), c.expires, c.now.Add(maxWindow)),
	}
	verdict := pb.Verdict_VERDICT_DROPPED // for one that is untimely, or past a limit
	if c.closed != "" {
		verdict = pb.Verdict_VERDICT_NO_HOST
	}
	weight, fits := weigh(m)
	// An overloaded dispatcher reads late, and the order's other frames would wait as long as this one did.
	timely := o.cutoff.Sub(c.now) > scale(window(int64(c.now)-m.Sent), laterTrips)
	if c.charge(client, weight) && fits && sound(m) && timely && len(c.orders) < MaxOrders && len(client.orders) < MaxClientOrders {
		verdict = c.admit(o)
	}
	if verdict == pb.Verdict_VERDICT_ADMITTED || verdict == pb.Verdict_VERDICT_BUSY {
		c.noteAsked(o)
	}
	if verdict == pb.Verdict_VERDICT_BUSY {
		c.noteLost(o)
	}
	if verdict == pb.Verdict_VERDICT_ADMITTED && !m.AskOnly {
		verdict = c.permit(o)
	}
	if verdict != pb.Verdict_VERDICT_ADMITTED || m.AskOnly {
		c.charge(client, -weight)
		c.tell(client, &pb.ToClient{Id: id, Verdict: verdict})
		return
	}
	for i := range o.stages {
		for j := range o.stages[i].legs {
			if l := &o.stages[i].legs[j]; onShards(m.Stages[i]) && l.own != nil {
				l.booking, o.begun = &booking{o, l.cost}, true
				l.own.booked = append(l.own.booked, l.booking)
			}
		}
	}
	// What a plan does before its first call would be wasted if that call were turned away, and so would its place at a store.
	o.begun = o.begun || !gated(m.Stages[0]) || slices.ContainsFunc(o.stages, func(st stage) bool { return st.store != nil })
	o.wakeAt, o.weight, client.orders[id] = min(o.cutoff, o.switchAt, o.vouchAt), weight, o
	heap.Push(&c.orders, o)
}

// cutShort is how much sooner than its client asked an order must end. A stop is confirmed once the dispatcher's lease has run out.
func (o *order) cutShort() time.Duration { return mono.Time(o.Cutoff).Sub(o.cutoff) - o.hurried }

// wake does what is due for an order.
func (c *Cell) wake(o *order) {
	if c.now >= o.cutoff {
		// Its client keeps the same time, unless it is of 0.4 and ignores that the order was cut short.
		if o.cutShort() > 0 && o.client.permits[o.id] != nil {
			c.tell(o.client, &pb.ToClient{Id: o.id, Verdict: pb.Verdict_VERDICT_DROPPED})
		}
		c.end(o)
		return
	}
	if c.now >= o.switchAt {
		if o.switchAt = Never; o.Value*chanceOf(c.score(o)) < o.Second*secondOdds+o.Charge*switchCharge {
			c.turnAway(o, pb.Verdict_VERDICT_SWITCH)
			return
		}
	}
	if c.now >= o.vouchAt {
		if o.vouchAt = Never; len(o.parts) > 0 || o.stages[len(o.stages)-1].done <= whole {
			c.tell(o.client, &pb.ToClient{Id: o.id, Vouch: true})
		}
	}
	o.wakeAt = min(o.cutoff, o.switchAt, o.vouchAt)
	heap.Fix(&c.orders, o.index)
	for _, p := range slices.Clone(o.parts) {
		if !o.over {
			c.attend(p)
		}
	}
}

// rest leaves a finished order alone until it is forgotten, or has another part.
func (c *Cell) rest(o *order) {
	const every = mono.Time(forgetEvery)
	o.wakeAt = min((o.cutoff+every-1)/every*every, c.now.Add(maxWindow))
	heap.Fix(&c.orders, o.index)
}

// begin puts the rest of an order's parts ahead of plans that have not begun.
func (o *order) begin() {
	if !o.begun {
		o.begun = true
		o.requeue()
	}
}

// requeue follows a change to the order's place in queues.
func (o *order) requeue() {
	for _, p := range o.parts {
		if s := p.queuedAt; s != nil {
			p.dequeue()
			s.insert(p)
		}
	}
}

// drop gives up an order that has no time left, or too little chance.
func (c *Cell) drop(o *order) {
	switch {
	case !o.begun:
		c.turnAway(o, pb.Verdict_VERDICT_BUSY)
	case o.switchAt != Never:
		c.turnAway(o, pb.Verdict_VERDICT_SWITCH)
	case o.capped():
		c.dismiss(o, pb.Verdict_VERDICT_CAPPED)
	default:
		c.dismiss(o, pb.Verdict_VERDICT_DROPPED)
	}
}

// capped reports whether a cap is what keeps one of an order's parts from running.
func (o *order) capped() bool {
	return slices.ContainsFunc(o.parts, func(p *part) bool { return p.capped && len(p.copies) == 0 })
}

// turnAway sends an order to its second choice, unless what stops it is that a stage has lost its hosts.
func (c *Cell) turnAway(o *order, verdict pb.Verdict) {
	if slices.ContainsFunc(o.stages, func(st stage) bool { return st.stranded(c.now) }) {
		c.lose(o)
	} else {
		c.dismiss(o, verdict)
	}
}

// lose gives up an order whose host has gone. Lost capacity is no reason to try another plan.
func (c *Cell) lose(o *order) {
	if o.begun {
		c.dismiss(o, pb.Verdict_VERDICT_DROPPED)
	} else {
		c.dismiss(o, pb.Verdict_VERDICT_NO_HOST)
	}
}

func (c *Cell) dismiss(o *order, verdict pb.Verdict) {
	if !o.over {
		if verdict != pb.Verdict_VERDICT_NO_HOST && verdict != pb.Verdict_VERDICT_CAPPED && !o.capped() {
			c.noteLost(o)
		}
		c.tell(o.client, &pb.ToClient{Id: o.id, Verdict: verdict, Capped: o.capped()})
		c.end(o)
	}
}

func (c *Cell) end(o *order) {
	o.over = true
	for len(o.parts) > 0 {
		c.release(o.parts[0])
	}
	for i := range o.stages {
		for j := range o.stages[i].legs {
			o.stages[i].legs[j].unbook()
		}
	}
	c.settle(o, false)
	c.charge(o.client, -o.weight)
	delete(o.client.orders, o.id)
	heap.Remove(&c.orders, o.index)
}
