package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// stage is where one of a plan's stages can run.
type stage struct {
	// A stage has one leg, or one for each shard if it fans out, or none if it needs no gate.
	legs  []leg
	store *store
	cost  time.Duration // for the whole request
	// What the stages after it need for all of the request, if their hosts are
	// idle: fixed however it is split, and divided among its parts.
	fixedAfter, dividedAfter time.Duration
	// usual is how long the stage should take, if it has hosts to choose from.
	usual time.Duration
	done  float64 // the share that has been answered
}

// leg is the work of a stage at one site.
type leg struct {
	own, or         *site // either may be nil
	ownCost, orCost *callCost
	cost            time.Duration
	booking         *booking
	done            float64
	spilled         bool // as in Cell.spill
}

func gated(m *pb.OrderStage) bool { return !m.Local && m.SlowReadNs == 0 }

func onShards(m *pb.OrderStage) bool { return m.Sharded || m.AllShards }

// locate finds the sites or the store of one of an order's stages.
func (c *Cell) locate(o *order, m *pb.OrderStage) (st stage) {
	switch pool := spelling.Key(m.Pool); {
	case m.Local:
	case m.SlowReadNs != 0:
		st.store = c.storeNamed(pool)
	case m.AllShards:
		st.legs = make([]leg, len(o.Shards))
		for i, shard := range o.Shards {
			st.legs[i] = leg{own: c.sites[siteName{pool, shard}]}
		}
	case m.Sharded:
		st.legs = []leg{{own: c.sites[siteName{pool, o.Shard}]}}
	default:
		st.legs = []leg{{own: c.sites[siteName{pool: pool}]}}
		if l := &st.legs[0]; m.Or != "" {
			l.or = c.sites[siteName{pool: spelling.Key(m.Or)}]
			l.confine(m.OrIsCheaper)
		}
	}
	var own, or *callCost
	if len(st.legs) > 0 { // All are of one pool.
		own, or = c.costOf(st.legs[0].own, o.Plan, m.Name), c.costOf(st.legs[0].or, o.Plan, m.Name)
	}
	st.cost = cmp.Or(own, or).whole(window(m.CostNs), o.Size)
	for i := range st.legs {
		l := &st.legs[i]
		l.ownCost, l.orCost, l.cost = own, or, st.cost/time.Duration(len(st.legs))
	}
	return st
}

// confine keeps a stage that was priced on replicas off reserved hosts, so that losing the one cannot flood the other.
func (l *leg) confine(orIsCheaper bool) {
	priced, other := l.own, l.or
	if orIsCheaper {
		priced, other = other, priced
	}
	if priced.hasReplicas() && !other.hasReplicas() {
		l.own, l.or = priced, nil
	}
}

func (s *site) hasReplicas() bool {
	return s != nil && slices.ContainsFunc(s.hosts, func(h *Host) bool { return h.Opportunistic })
}

// stranded reports whether some of the stage's unfinished work has no host left.
func (st *stage) stranded(now mono.Time) bool {
	return slices.ContainsFunc(st.legs, func(l leg) bool {
		return l.done <= whole && l.own.supply(now).hosts+l.or.supply(now).hosts == 0
	})
}

// answered counts a part's present step as done.
func (c *Cell) answered(p *part) {
	st, l := p.stage(), p.leg()
	st.done += p.Share
	if l.done += p.Share * float64(len(st.legs)); l.done > whole {
		l.unbook()
	} else if l.booking != nil {
		l.booking.left = scale(l.cost, 1-l.done)
	}
	if o := p.order; int(p.step().Stage) == len(o.stages)-1 && st.done > whole {
		c.settle(o, true)
	}
}

func (l *leg) unbook() {
	if l.booking != nil {
		l.own.booked = slices.DeleteFunc(l.own.booked, func(b *booking) bool { return b == l.booking })
		l.booking = nil
	}
}
