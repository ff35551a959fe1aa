package dispatch

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

type siteName struct{ pool, shard string }

// site is the hosts of one pool or shard, and the parts that wait for them.
type site struct {
	siteName
	hosts  []*Host
	queue  []*part // the first to be served first
	hungry bool
	// rescues counts the steps that have come here from another pool, and are not over.
	rescues int
	// No host is ready for a job before readyAt.
	readyAt mono.Time
	// In a site of over fewHosts, pick begins at turn, and summed stands for the supply until summedUntil.
	turn        int
	summed      supply
	summedUntil mono.Time
	// A long queue is next looked through at shedAt.
	shedAt mono.Time
	// booked holds the admitted orders with work still to do here, if the site is a shard.
	booked []*booking
	cullAt mono.Time
	// congestion has an entry for each service.
	congestion map[*harm]*congestion
}

// booking is what an order has yet to run on a shard.
type booking struct {
	order *order
	left  time.Duration
}

func (c *Cell) siteNamed(name siteName) *site {
	if c.sites[name] == nil {
		c.sites[name] = &site{siteName: name}
	}
	return c.sites[name]
}

func (c *Cell) removeFromSite(h *Host) {
	s := h.site
	if s.hosts = slices.DeleteFunc(s.hosts, func(other *Host) bool { return other == h }); len(s.hosts) == 0 {
		delete(c.sites, s.siteName)
	}
}

// supply sums up the hosts of a site that are in use.
type supply struct {
	hosts           int
	intake          pb.Intake // the most that any takes
	opportunistic   bool
	spare, variance float64
	idle            float64       // as in idleness
	busy            float64       // the mean share of the cores that is not spare
	pace            float64       // the mean
	trip            time.Duration // the mean, with what a batch takes however small it is
	// perJob is the mean share of that for a job in a full batch.
	perJob time.Duration
	// A batch has at most batchSize jobs, and takes at most batchTime beyond their own.
	batchSize int
	batchTime time.Duration
	// blocked and owed are the spare time that baseline's backlog and the jobs on the hosts will take.
	blocked, owed time.Duration
}

// supply is zero for a nil site.
func (s *site) supply(now mono.Time) (sum supply) {
	if s == nil {
		return sum
	}
	if now < s.summedUntil {
		return s.summed
	}
	for _, h := range s.hosts {
		if !h.using {
			continue
		}
		sum.hosts++
		sum.intake, sum.opportunistic = max(sum.intake, h.intake), h.Opportunistic
		sum.spare += h.spare
		sum.idle += h.idleAt(now)
		sum.busy += 1 - h.spare/float64(max(h.Cores, 1))
		sum.variance += h.variance
		sum.pace += h.paceAt(now)
		sum.trip += h.trip + h.batching.fixed
		if h.batching.size > 0 {
			sum.perJob += h.batching.fixed / time.Duration(h.batching.size)
			sum.batchSize, sum.batchTime = max(sum.batchSize, h.batching.size), max(sum.batchTime, h.batching.delay+h.batching.fixed)
		}
		sum.blocked += scale(h.blocked, h.spare)
		sum.owed += scale(h.owedAt(now), max(h.spare, 1))
	}
	if sum.hosts > 0 {
		sum.busy, sum.pace, sum.trip = sum.busy/float64(sum.hosts), sum.pace/float64(sum.hosts), sum.trip/time.Duration(sum.hosts)
		sum.perJob /= time.Duration(sum.hosts)
	}
	if sum.hosts > fewHosts {
		s.summed, s.summedUntil = sum, now.Add(supplyLasts)
	}
	return sum
}

// crowded reports whether a site has a host that baseline has closed for now, which is no loss of capacity.
func (s *site) crowded() bool {
	return s != nil && slices.ContainsFunc(s.hosts, func(h *Host) bool { return h.reached() && h.crowded })
}

func (s *site) hasFreeCore() bool {
	return slices.ContainsFunc(s.hosts, func(h *Host) bool { return h.using && h.slots > 0 })
}

// byTurn orders a queue. Plans that have begun go before all others, so that work
// begun is work finished, and of those, steps that are on no host yet. The rest compete on value.
func byTurn(a, b *part) int {
	switch {
	case a.order.begun && b.order.begun:
		return cmp.Or(cmp.Compare(a.spares(), b.spares()), cmp.Compare(a.order.rank, b.order.rank))
	case a.order.begun:
		return -1
	case b.order.begun:
		return 1
	}
	return cmp.Compare(b.order.priority, a.order.priority)
}

func (s *site) insert(p *part) {
	at := sort.Search(len(s.queue), func(i int) bool { return byTurn(p, s.queue[i]) < 0 })
	s.queue, p.queuedAt = slices.Insert(s.queue, at, p), s
}

func (p *part) dequeue() {
	if s := p.queuedAt; s != nil {
		i := slices.Index(s.queue, p)
		s.queue, p.queuedAt = slices.Delete(s.queue, i, i+1), nil
	}
}

// starve has a site fed no later than t.
func (c *Cell) starve(s *site, t mono.Time) {
	if len(s.queue) == 0 {
		return
	}
	if c.feedAt = min(c.feedAt, t); !s.hungry {
		s.hungry, c.hungry = true, append(c.hungry, s)
	}
}

// feed binds the first parts of a queue to the hosts that are about to have a core.
func (c *Cell) feed(s *site) {
	for i := 0; i < min(len(s.queue), feedDepth); {
		p := s.queue[i]
		switch h, again := c.pick(s, p); {
		case h != nil:
			c.bind(p, h)
			i = 0
		case again == Never && s.supply(c.now).hosts == 0:
			c.strand(p, s)
			i = 0
		default:
			c.starve(s, again)
			i++
		}
	}
}

// shed refuses, from a queue, the plans that have not begun and will not get a core in time.
func (c *Cell) shed(s *site) {
	if len(s.queue) == 0 || len(s.queue) > shortQueue && c.now < s.shedAt {
		return
	}
	s.shedAt = c.now.Add(time.Duration(len(s.queue)) * shedEach)
	sum := s.supply(c.now)
	if sum.hosts == 0 {
		return
	}
	type waiting struct {
		*part
		startsAt mono.Time
	}
	var late []waiting
	ahead, full := sum.blocked+sum.owed, sum.full()
	for _, p := range s.queue {
		if at := c.now.Add(scale(ahead, shedShare/sum.spare)); !p.order.begun && at > p.startBy {
			if late = append(late, waiting{p, at}); full || p.rescueAt != Never || at > p.lastStart(s, sum) {
				continue
			}
		}
		ahead += scale(p.costAt(s).mean, sum.pace) + sum.perJob
	}
	for _, p := range late {
		if o := p.order; !o.over && !o.begun && !c.spill(p.part) {
			if c.waitOn(p.part); p.startsAt > p.startBy {
				c.drop(o)
			}
		}
	}
}
