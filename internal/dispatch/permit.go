package dispatch

import (
	"slices"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Quota is the relay's right to start plans, which all of its cells share. Its methods must not call the Cell.
type Quota interface {
	// Begin sets a plan's draws aside. Unless it gives another verdict than ADMITTED, End is due once the plan can draw no more.
	Begin(now mono.Time, o *pb.Order) pb.Verdict
	End(now mono.Time, o *pb.Order)
	// BeginCall and EndCall do the same for a call that does a share of one stage. leftToGate says that the gate must count its draws too.
	BeginCall(now mono.Time, o *pb.Order, stage int, share float64) (allowed, leftToGate bool)
	EndCall(now mono.Time, o *pb.Order, stage int, share float64)
	// Report takes what a cell has seen of a store since its last report.
	Report(*pb.StoreReport)
}

type unlimited struct{}

func (unlimited) Begin(mono.Time, *pb.Order) pb.Verdict                     { return pb.Verdict_VERDICT_ADMITTED }
func (unlimited) End(mono.Time, *pb.Order)                                  {}
func (unlimited) BeginCall(mono.Time, *pb.Order, int, float64) (bool, bool) { return true, true }
func (unlimited) EndCall(mono.Time, *pb.Order, int, float64)                {}
func (unlimited) Report(*pb.StoreReport)                                    {}

// permit covers what a plan does out of every gate's sight: its draws on caps, and its reads of stores.
// It lasts until the plan has returned, which may be after its order has ended.
type permit struct {
	client *Client
	id     uint64
	order  *pb.Order
	reads  []*reading
	// At lostAt the plan is taken to have returned without a word.
	lostAt mono.Time
	over   bool
}

// permit is the last step of admission. The orders that handlers forward need none: their plan's covers them.
func (c *Cell) permit(o *order) pb.Verdict {
	draws := slices.ContainsFunc(o.Stages, func(st *pb.OrderStage) bool { return len(st.Draws) > 0 })
	if o.Begun || !draws && !o.Awaits {
		return pb.Verdict_VERDICT_ADMITTED
	}
	if len(c.permits) >= MaxOrders || o.client.permits[o.id] != nil {
		return pb.Verdict_VERDICT_DROPPED
	}
	verdict := c.cfg.Quota.Begin(c.now, o.Order)
	switch {
	// An order that only asks is not refused here. Its client would take BUSY for a refusal that both arms get.
	case verdict == pb.Verdict_VERDICT_BUSY && slices.ContainsFunc(o.Stages, func(st *pb.OrderStage) bool { return onShards(st) || st.SlowReadNs != 0 }):
		return pb.Verdict_VERDICT_NO_HOST
	case verdict != pb.Verdict_VERDICT_ADMITTED:
	case !o.Awaits: // An SDK of 0.3 has started its plan already, and will not say when that returns.
		c.cfg.Quota.End(c.now, o.Order)
	default:
		p := &permit{client: o.client, id: o.id, order: o.Order, lostAt: o.cutoff.Add(2*o.trip + returnWithin)}
		for i, st := range o.stages {
			if st.store != nil {
				p.reads = append(p.reads, st.store.book(o, i))
			}
		}
		c.permits, o.client.permits[o.id] = append(c.permits, p), p
		c.tell(o.client, &pb.ToClient{Id: o.id, Start: true})
	}
	return verdict
}

// hearOfPermit takes a client's word on a plan that it was told to start.
func (c *Cell) hearOfPermit(p *permit, m *pb.FromClient) {
	for _, news := range m.Reads {
		if i := slices.IndexFunc(p.reads, func(r *reading) bool { return r.stage == int(news.Stage) }); i >= 0 {
			p.reads[i].hear(c.now, news)
		}
	}
	if m.Returned {
		c.endPermit(p)
	}
}

func (c *Cell) endPermit(p *permit) {
	for _, r := range p.reads {
		r.end(c.now)
	}
	c.cfg.Quota.End(c.now, p.order)
	delete(p.client.permits, p.id)
	p.over = true
}

// checkPermits ends the permits that are overdue. A read that nobody reported may still be waiting in its store.
func (c *Cell) checkPermits() {
	c.permits = slices.DeleteFunc(c.permits, func(p *permit) bool {
		if !p.over && c.now >= p.lostAt {
			for _, r := range p.reads {
				if r.hasTurn {
					r.hear(c.now, &pb.StoreReads{Failed: true})
				}
			}
			c.endPermit(p)
		}
		return p.over
	})
}

// AwaitsPlans reports whether a plan or its job may still be running, even one whose client has left. Until then the cell must
// be kept, since only it can tell the Quota of that plan's end.
func (c *Cell) AwaitsPlans() bool { return len(c.permits)+len(c.unconfirmed) > 0 }
