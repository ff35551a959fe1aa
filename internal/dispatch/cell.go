// Package dispatch schedules one cell's extra work. It is a state machine: time and
// frames come in as arguments, and frames leave as Effects.
//
// A client sends an order, which is one request's plan, and then the plan's parts. The
// cell admits the order if it is likely enough to finish, and keeps each part in the queue
// of its site (a pool, or a shard of one) until a host there is about to have a core
// for it. A step that is bound to a host is a job.
package dispatch

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Never is what Next returns when nothing is due.
const Never = mono.Time(math.MaxInt64)

// Effects carries out decisions. Its methods must not call the Cell.
type Effects interface {
	ToClient(*Client, *pb.ToClient)
	ToGate(*Host, *pb.ToGate)
	// Dial starts keeping a connection to a gate, and Forget stops.
	Dial(*Host)
	Forget(*Host)
	// Using reports that the cell has started or stopped sending work to a gate.
	Using(h *Host, using bool)
}

// Config holds what tests and the lab may change.
type Config struct {
	// Name is the cell's, for operators.
	Name string
	// NoDetection goes on sending work to gates that have fallen silent. It exists to
	// show that no promise rests on detection.
	NoDetection bool
	// Zone is the relay's, which clients are told.
	Zone string
	// Held, if set, counts the bytes of calls in all the cells that share MaxHeld.
	Held *atomic.Int64
	// Quota, if nil, allows everything.
	Quota Quota
}

// Cell is not safe for concurrent use. After any call, Advance is due at Next.
type Cell struct {
	cfg     Config
	fx      Effects
	now     mono.Time
	expires mono.Time // the lease
	// closed and lacking are what clients were last told.
	closed, lacking string
	// missed is since when orders have found no host in a pool that the directory lists.
	missed map[string]mono.Time
	// versioned is set once any gate has stated its model's version.
	versioned bool
	// work and full are as in TakeWork and SetFull.
	work time.Duration
	full bool

	clients     []*Client
	hosts       []*Host
	sites       map[siteName]*site
	hungry      []*site // those with a queue, or that had one when last fed
	orders      agenda
	odds        odds
	costs       map[callKind]*callCost
	permits     []*permit // those that have ended stay until the next check
	unconfirmed []unconfirmed
	stores      []*store
	harms       []*harm
	// batchCosts is what clients were last told.
	batchCosts *pb.BatchCosts
	shapedAt   mono.Time

	feedAt, checkAt, shyAt mono.Time
	pause                  pause
}

// Client is one client's connection.
type Client struct {
	// Link belongs to whoever carries out the Effects.
	Link any
	// MaxReplies limits the bytes of one part's replies.
	MaxReplies int

	orders  map[uint64]*order
	permits map[uint64]*permit
	held    int
	trip    mono.Trip
	names   lanewire.HostNames
	queue   queue

	harm       *harm                  // its service's
	complaints map[string]*complaints // by plan
}

// New returns a cell with no lease and no gates.
func New(cfg Config, fx Effects) *Cell {
	cfg.Held = cmp.Or(cfg.Held, new(atomic.Int64))
	cfg.Quota = cmp.Or[Quota](cfg.Quota, unlimited{})
	return &Cell{cfg: cfg, fx: fx, sites: map[siteName]*site{}, odds: odds{}, costs: map[callKind]*callCost{}, missed: map[string]mono.Time{}, closed: noLease, feedAt: Never, shyAt: Never}
}

// Next is when Advance is due if nothing else happens.
func (c *Cell) Next() mono.Time {
	next := min(c.feedAt, c.checkAt, c.shyAt, c.nextTurn(), c.pause.next())
	if len(c.orders) > 0 {
		next = min(next, c.orders[0].wakeAt)
	}
	return next
}

// Advance does what is due at now.
func (c *Cell) Advance(now mono.Time) {
	c.now = now
	c.pause.runs(now, c.checkAt)
	for len(c.orders) > 0 && c.orders[0].wakeAt <= now {
		c.wake(c.orders[0])
	}
	if now >= c.shyAt {
		c.checkShy()
	}
	if now >= c.checkAt {
		for _, h := range c.harms {
			c.govern(h)
		}
		c.checkHosts()
		c.tellBatchCosts()
		c.checkPermits()
		c.checkUnconfirmed()
		c.reportStores()
		c.checkService()
	}
	c.giveTurns()
	c.feedAt = Never
	hungry := c.hungry
	c.hungry = nil
	for _, s := range hungry {
		s.hungry = false
		c.feed(s)
	}
}

// Renew takes the end of the dispatcher's lease. No job may finish after it.
func (c *Cell) Renew(now, expires mono.Time) {
	c.now, c.expires = now, expires
	c.checkService()
}

// Join admits a client of the named service.
func (c *Cell) Join(now mono.Time, link any, service string) *Client {
	c.now = now
	client := &Client{Link: link, MaxReplies: maxJob, harm: c.harmTo(service), orders: map[uint64]*order{}, permits: map[uint64]*permit{}}
	c.clients = append(c.clients, client)
	c.tell(client, &pb.ToClient{StartsPlans: true, GrantsCalls: true, Zone: c.cfg.Zone, Terms: client.harm.terms, BatchCosts: c.batchCosts})
	return client
}

// Leave drops a client's work.
func (c *Cell) Leave(now mono.Time, client *Client) {
	c.now = now
	client.harm.clients--
	c.clients = slices.DeleteFunc(c.clients, func(other *Client) bool { return other == client })
	for _, o := range slices.Clone(c.orders) {
		if o.client == client {
			c.end(o)
		}
	}
}

// FromClient takes a client's frame, which must not be changed afterwards.
func (c *Cell) FromClient(now mono.Time, client *Client, m *pb.FromClient) {
	c.now = now
	c.pause.runs(now, c.checkAt)
	c.countCalls(m)
	if m.Order != nil && client.orders[m.Id] == nil {
		c.take(client, m.Id, m.Order)
	}
	if o := client.orders[m.Id]; o != nil && m.HeldUntil != 0 {
		c.hurry(o, mono.Time(m.HeldUntil))
	}
	if o := client.orders[m.Id]; o != nil && m.Part != nil {
		c.takePart(o, m.Part)
	}
	if o := client.orders[m.Id]; o != nil && m.Relayed != nil {
		c.relay(o, m.Relayed)
	}
	if h := c.host(m.Blame); h != nil && h.open {
		c.blame(client, h, m.BlamePlan)
	}
	if o := client.orders[m.Id]; o != nil && m.Withdraw {
		c.settle(o, m.Finished)
		c.end(o)
	}
	c.hearBaselines(client.harm, m.Report)
	if m.Ping {
		c.tell(client, &pb.ToClient{})
	}
	if p := client.permits[m.Id]; p != nil {
		c.hearOfPermit(p, m)
	}
}

func (c *Cell) tell(client *Client, m *pb.ToClient) {
	m.Clock, m.Closed, m.Lacking, m.TripNs = int64(c.now), c.closed, c.lacking, int64(client.trip)
	m.CongestionNs = int64(client.queue.excess)
	client.names.Tell(m, c.addrOf)
	c.fx.ToClient(client, m)
}

// agenda is a heap of all orders, by when each must next be looked at.
type agenda []*order

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].wakeAt < a[j].wakeAt }

func (a agenda) Swap(i, j int) {
	a[i], a[j] = a[j], a[i]
	a[i].index, a[j].index = i, j
}

func (a *agenda) Push(x any) {
	o := x.(*order)
	o.index, *a = len(*a), append(*a, o)
}

func (a *agenda) Pop() any {
	last := len(*a) - 1
	o := (*a)[last]
	(*a)[last], *a = nil, (*a)[:last]
	return o
}

// wakeBy has an order looked at no later than t.
func (c *Cell) wakeBy(o *order, t mono.Time) {
	if t < o.wakeAt {
		o.wakeAt = t
		heap.Fix(&c.orders, o.index)
	}
}

func scale(d time.Duration, by float64) time.Duration {
	return time.Duration(min(float64(d)*by, float64(maxWindow)))
}
