package swarm

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/control/patch"
	"github.com/lanternfeed/ebb/internal/control/renew"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// crowd is all the stand-in relays, which run in the swarm's own process, and what they have seen.
type crowd struct {
	controllers []string
	groups      []*standInPeers
	peers       []*standInPeer
	draw        float64 // of a plan, on average
	rate        float64 // of each client's requests
	services    []crowdService

	cancel  context.CancelFunc
	running sync.WaitGroup

	newsBytes, leaseBytes atomic.Int64 // both ways
	requests, attempts    atomic.Int64

	mu       sync.Mutex
	renewals meter.Sketch
	draws    []draw
}

// crowdService is what all the stand-ins have of one service.
type crowdService struct {
	service
	// flood, if set, is the report that its clients send in place of their own.
	flood   atomic.Pointer[ebbv1.ClientReport]
	flooded atomic.Bool // it has been
	// attempted is when one of its requests last attempted a plan.
	attempted atomic.Int64

	// chooser has the latest terms that any stand-in has had.
	chooser *choose.Chooser
	mu      sync.Mutex
	recent  []*patch.Text // the latest last
}

type draw struct {
	at     mono.Time
	amount float64
}

// newCrowd makes the peers of all of a swarm's relays but one.
func newCrowd(o Options, controllers []string) *crowd {
	real, relays, all := o.real(), o.Relays-1, o.services()
	c := &crowd{controllers: controllers, draw: 2 * capFor(o.Gates) / float64(relays*plansPerSecond), rate: cmp.Or(o.Rate, 1)}
	c.services = make([]crowdService, len(all))
	for i := range all {
		c.services[i].service, c.services[i].chooser = all[i], choose.NewChooser(uint64(i))
	}
	for i := range relays {
		c.groups = append(c.groups, &standInPeers{crowd: c, rnd: rand.New(rand.NewPCG(uint64(i), 1))})
	}
	rnd := rand.New(rand.NewPCG(1, 2))
	add := func(group int, p *standInPeer) {
		c.peers, c.groups[group].all = append(c.peers, p), append(c.groups[group].all, p)
	}
	reports := map[bool]*ebbv1.GateReport{true: gateReport(replicaPool, renewsEvery), false: gateReport(servingPool, renewsEvery)}
	for i := range o.Gates - real.Gates {
		r := &ebbv1.GateRecord{Id: rnd.Uint64() | 1, Addr: fmt.Sprintf("host-%d.invalid:7420", i), Pool: all[pickUnevenly(rnd, len(all))].serving, Cores: 1}
		if k := i % 25; k >= 20 {
			r.Pool = replicaPool
		} else if k >= 16 {
			r.Pool, r.Shard = featurePool, shardName((i/25*4+k)%shards)
		}
		add(rnd.IntN(relays), &standInPeer{hello: renew.GateHello(r, false), gate: new(renew.GateLease), report: reports[r.Pool == replicaPool]})
	}
	traffics := map[[2]int]*traffic{}
	for range o.Clients - real.Clients {
		group, s := rnd.IntN(relays), pickUnevenly(rnd, len(all))
		t := traffics[[2]int{group, s}]
		if t == nil {
			t = &traffic{crowdService: &c.services[s], meter: meter.NewClient(rnd.Uint64())}
			traffics[[2]int{group, s}] = t
		}
		add(group, &standInPeer{hello: &ebbv1.PeerHello{Protocol: peerwire.Protocol, Place: rnd.Uint64(), Service: all[s].name, TakesPatches: true}, traffic: t})
	}
	return c
}

// pickUnevenly picks a service or a segment. Of 150, the largest has 8% and the smallest 0.3%.
func pickUnevenly(rnd *rand.Rand, n int) int {
	x := rnd.Float64()
	return int(x * x * float64(n))
}

// start gives each group of peers a new relay.
func (c *crowd) start(ctx context.Context) {
	ctx, c.cancel = context.WithCancel(ctx)
	for _, peers := range c.groups {
		c.running.Go(func() { runStandIn(ctx, c, peers) })
	}
}

func (c *crowd) stop() {
	c.cancel()
	c.running.Wait()
}

// take reads the terms in a grant, unless some stand-in has already.
func (s *crowdService) take(now mono.Time, g *ebbv1.PeerGrant) {
	const kept = 8
	var text *patch.Text
	sum := g.GetTermsPatch().GetSum()
	if g.GetTerms() != nil {
		text = patch.Of(g.GetTerms())
		sum = text.Sum()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.ContainsFunc(s.recent, func(t *patch.Text) bool { return t.Sum() == sum }) {
		return
	}
	if text == nil {
		if text, _ = patch.Apply(g.GetTermsPatch(), s.recent...); text == nil {
			return // It is for terms that have been forgotten, and the next will do.
		}
	}
	var terms ebbv1.Terms
	_ = proto.Unmarshal(text.Bytes(), &terms) // Empty terms would show as no attempts.
	s.recent = append(s.recent[max(len(s.recent)+1-kept, 0):], text)
	s.chooser.Renew(now, choose.Compile(&terms), now.Add(lease.Max))
}

func (c *crowd) renewed(took time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.renewals.Add(took)
}

func (c *crowd) drew(at mono.Time, amount float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if amount > 0 {
		c.draws = append(c.draws, draw{at, amount})
	}
}

// takeRenewals returns the times of the renewals since the last call.
func (c *crowd) takeRenewals() (took meter.Sketch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	took, c.renewals = c.renewals, meter.Sketch{}
	return took
}

// drawn returns all that was drawn on the cap since a time, and the most in any second that ended since.
func (c *crowd) drawn(since mono.Time) (all, most float64) {
	c.mu.Lock()
	draws := c.draws
	c.mu.Unlock()
	draws = slices.DeleteFunc(slices.Clone(draws), func(d draw) bool { return since.Sub(d.at) > time.Second })
	slices.SortFunc(draws, func(a, b draw) int { return cmp.Compare(a.at, b.at) })
	first, second := 0, 0.0
	for _, d := range draws {
		for second += d.amount; d.at.Sub(draws[first].at) >= time.Second; first++ {
			second -= draws[first].amount
		}
		if d.at >= since {
			all, most = all+d.amount, max(most, second)
		}
	}
	return all, most
}

func (c *crowd) count(match func(*standInPeer) bool) (n int) {
	for _, p := range c.peers {
		if match(p) {
			n++
		}
	}
	return n
}
