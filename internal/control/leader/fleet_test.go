package leader_test

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/control/fanout"
	"github.com/lanternfeed/ebb/internal/control/leader"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/control/renew"
	"github.com/lanternfeed/ebb/internal/ops/config"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// This file wires the cores of the leader, the relays and the peers together on
// virtual time, as their shells do on sockets.

const capPerSecond = 1000

const fleetConfig = `
pools:
  serving: {kind: reserved}
  ranker: {kind: opportunistic}
  feature: {kind: reserved, sharded: true}
plans:
  deep: {uses: {serving: 5ms}, draws: {candidates: 10}, mode: live}
  heavy: {uses: {ranker: 10ms}, mode: live}
caps: {candidates: 1000/s}
`

const forever = 1000 * time.Hour

type event struct {
	at  time.Duration
	seq int
	run func()
}

type agenda []event

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(e any)   { *a = append(*a, e.(event)) }
func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].seq < a[j].seq
}
func (a *agenda) Pop() any {
	e := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return e
}

// process has a clock with an origin of its own.
type process struct {
	origin mono.Time
	// Until these times it does not run, is not heard, and hears nothing. What was
	// held back is delivered afterwards.
	frozen, mute, deaf time.Duration
}

type fleet struct {
	rnd      *rand.Rand
	now      time.Duration
	seq      int
	agenda   agenda
	maxDelay time.Duration
	replay   bool

	settings  leader.Settings
	epoch     uint64
	leader    *controller // nil during an election
	saved     *ebbv1.PolicyState
	confirmed time.Duration // the start of the last quorum round
	relays    []*relay
	peers     []*peer
	board     process // the controllers' switchboards
	// directory is the switchboards'. Leaders are told of no gates while it is nil.
	directory *directory.Directory
	// With upgraded, no dispatcher is of 0.3, so the gates see no draws.
	upgraded bool
	// gateWants is what each gate wants of the cap otherwise, on average.
	gateWants float64
	// drawing says that the relays have plans to admit, and lost is one that can no longer renew.
	drawing bool
	lost    *relay
	// How many gates' claims leaders have had, and how many records the switchboards.
	claims, records int
}

type controller struct {
	process
	*leader.Leader
	stuck time.Duration // until when its policy is
}

type relay struct {
	process
	*fanout.Relay
	leader *controller
	// Its stream of news to the switchboards, and theirs to it.
	upward, downward *directory.Source
	conns            map[*fanout.Peer]*conn
}

type peer struct {
	process
	hello  *ebbv1.PeerHello
	route  *renew.Route
	conn   *conn
	client renew.Client
	gate   renew.GateLease
	report *ebbv1.ClientReport // sent with each of a client's renewals
}

type conn struct {
	peer     *peer
	relay    *relay
	state    *fanout.Peer
	up, down time.Duration // when the last frame each way arrives, to keep them in order
}

func newFleet(t *testing.T, seed uint64, detect bool) *fleet {
	cfg, err := config.Parse([]byte(fleetConfig))
	if err != nil {
		t.Fatal(err)
	}
	f := &fleet{rnd: rand.New(rand.NewPCG(seed, 1)), maxDelay: time.Millisecond, gateWants: 500, settings: leader.Settings{Config: cfg, Limit: 1}}
	for seed := range uint64(2) {
		r := &relay{process: f.process(), conns: map[*fanout.Peer]*conn{}}
		r.Relay = fanout.New(r.origin, fanout.Config{NoDetection: !detect, Seed: seed})
		r.downward = r.Attach()
		f.relays = append(f.relays, r)
		f.every(&r.process, fanout.TickEvery, func() { f.pump(r) })
	}
	for i := range uint64(12) {
		if i < 6 {
			f.addPeer(&ebbv1.GateRecord{Id: i + 1, Addr: fmt.Sprint("gate:", i), Pool: []string{"serving", "ranker"}[i/4], Cores: 1})
		} else {
			f.addPeer(nil)
		}
	}
	f.elect()
	return f
}

// addPeer starts a gate, or a client if that is nil.
func (f *fleet) addPeer(gate *ebbv1.GateRecord) *peer {
	p := &peer{process: f.process(), route: renew.NewRoute(2, f.rnd.Uint64()), hello: &ebbv1.PeerHello{Place: f.rnd.Uint64(), Gate: gate}}
	f.peers = append(f.peers, p)
	f.dial(p)
	f.every(&p.process, renew.HeartbeatEvery, func() { f.step(p) })
	return p
}

func (f *fleet) gates() []*peer   { return f.peers[:6] }
func (f *fleet) clients() []*peer { return f.peers[6:] }

func (f *fleet) process() process { return process{origin: mono.Time(f.rnd.Int64N(int64(forever)))} }

func (f *fleet) clock(p *process) mono.Time { return p.origin.Add(f.now) }

func (f *fleet) at(when time.Duration, p *process, run func()) {
	f.seq++
	heap.Push(&f.agenda, event{when, f.seq, func() {
		if p.frozen > f.now {
			f.at(p.frozen, p, run)
		} else {
			run()
		}
	}})
}

func (f *fleet) every(p *process, interval time.Duration, run func()) {
	f.at(f.now+interval, p, func() {
		run()
		f.every(p, interval, run)
	})
}

// send delivers in order with whatever else was sent with the same last.
func (f *fleet) send(from, to *process, last *time.Duration, run func()) {
	when := max(f.now, from.mute, to.deaf, to.frozen) + time.Duration(f.rnd.Int64N(int64(f.maxDelay)))
	if last != nil {
		when = max(when, *last)
		*last = when
	}
	f.at(when, to, run)
}

// run calls check after every event.
func (f *fleet) run(d time.Duration, check func()) {
	end := f.now + d
	for f.agenda[0].at <= end {
		e := heap.Pop(&f.agenda).(event)
		f.now = e.at
		if e.run(); check != nil {
			check()
		}
	}
	f.now = end
}

// elect seats a new leader. The old one is not told, and answers whoever asks.
func (f *fleet) elect() {
	f.epoch++
	c := &controller{process: f.process()}
	elected := f.clock(&c.process)
	if f.epoch == 1 { // The controllers were up before the fleet.
		elected = elected.Add(-lease.Max - time.Second)
	}
	c.Leader = leader.New(elected, leader.Office{Epoch: f.epoch, Settings: f.settings, Saved: f.saved, Key: []byte("key")})
	f.leader = c
	confirm := func() {
		if f.leader == c {
			if save := c.TakeSave(); save != nil {
				f.saved = save
				c.Saved(f.clock(&c.process), save)
			}
			if f.directory != nil {
				f.directory.Advance(f.clock(&f.board))
				c.Gates(f.clock(&c.process), f.directory.Listing())
			}
			f.confirmed = f.now
			c.Confirm(f.clock(&c.process))
		}
	}
	confirm()
	f.every(&c.process, 200*time.Millisecond, confirm)
	f.every(&c.process, leader.ThinkEvery, func() {
		cuts := c.Standing().GetCuts()
		if f.now >= c.stuck {
			c.Think(f.clock(&c.process))
		}
		if c.Standing().GetCuts() != cuts {
			f.announce(c)
		}
	})
	f.announce(c)
}

func (f *fleet) announce(c *controller) {
	for _, r := range f.relays {
		f.send(&c.process, &r.process, nil, func() {
			if r.leader == nil || r.leader.Standing().GetEpoch() <= c.Standing().GetEpoch() {
				r.leader = c
				r.Hurry(c.Standing().GetEpoch())
			}
		})
	}
}

func (f *fleet) pump(r *relay) {
	now := f.clock(&r.process)
	for _, gone := range r.Tick(now) {
		r.Leave(gone, false)
	}
	if f.directory != nil && (r.upward == nil || f.directory.Lapsed(r.upward)) {
		r.upward = f.directory.Open()
		f.spread(r, r.Records())
	}
	if news := r.News(); news != nil {
		f.spread(r, news)
	} else if f.directory != nil && f.now >= r.mute {
		f.directory.HearFrom(r.upward, nil)
	}
	r.Hear(r.downward, nil)
	if req, c := r.Request(now), r.leader; req != nil && c != nil {
		f.send(&r.process, &c.process, nil, func() {
			f.claims += len(req.GetClaims())
			if c.Hear(req) && f.now >= c.stuck {
				c.Think(f.clock(&c.process))
			}
			if grant := c.Renew(f.clock(&c.process), req, 1); grant != nil {
				f.sendGrant(&c.process, &r.process, nil, func() { r.Granted(f.clock(&r.process), grant) })
			}
		})
	}
	for _, state := range r.Due(now) {
		f.tell(r.conns[state])
	}
}

func (f *fleet) spread(from *relay, records []*ebbv1.GateRecord) {
	news, source := &ebbv1.GateNews{Gates: records}, from.upward
	f.send(&from.process, &f.board, nil, func() {
		if f.records += len(records); f.directory != nil {
			f.directory.HearFrom(source, news)
		}
		for _, r := range f.relays {
			f.send(&f.board, &r.process, nil, func() { r.Hear(r.downward, news) })
		}
	})
}

func (f *fleet) sendGrant(from, to *process, last *time.Duration, run func()) {
	f.send(from, to, last, run)
	if f.replay && f.rnd.IntN(4) == 0 {
		f.at(f.now+time.Duration(f.rnd.Int64N(int64(8*time.Second))), to, run)
	}
}

func (f *fleet) dial(p *peer) {
	i, wait := p.route.Next(f.clock(&p.process))
	p.conn = nil
	f.at(f.now+wait, &p.process, func() {
		c := &conn{peer: p, relay: f.relays[i]}
		if p.conn = c; p.hello.Gate != nil {
			p.hello.Gate.Session++
		}
		hello := renew.GateHello(proto.CloneOf(p.hello.GetGate()), false)
		if hello.Gate == nil {
			hello = p.client.Hello(p.hello.GetPlace(), p.hello.GetCell())
		}
		f.up(c, func() {
			c.state, _ = c.relay.Join(hello)
			c.relay.conns[c.state] = c
		})
		p.route.Connected(f.clock(&p.process))
		f.step(p)
	})
}

func (f *fleet) up(c *conn, run func()) { f.send(&c.peer.process, &c.relay.process, &c.up, run) }

func (f *fleet) step(p *peer) {
	c, now := p.conn, f.clock(&p.process)
	if c == nil {
		return
	}
	if p.gate.Grant().Opportunistic {
		f.up(c, func() { c.relay.Heartbeat(c.state) })
	}
	switch p.route.Step(now) {
	case renew.Move:
		f.up(c, func() { c.relay.Leave(c.state, true) })
		f.dial(p)
	case renew.Ask:
		var m *ebbv1.Renewal
		if p.hello.Gate == nil {
			m = &ebbv1.Renewal{Request: p.client.Ask(now), ClientReport: p.report}
		} else {
			if !f.upgraded {
				p.gate.Observe(time.Second, &ebbv1.GateReport{Draws: []*ebbv1.CapDraw{{Cap: "candidates", Wanted: f.gateWants * f.rnd.ExpFloat64()}}})
			}
			m = p.gate.Renewal(now)
		}
		f.up(c, func() {
			if c.relay.Renew(f.clock(&c.relay.process), c.state, m) == nil {
				f.tell(c)
			}
		})
	case renew.Wait:
	}
}

func (f *fleet) tell(c *conn) {
	p, grant := c.peer, c.relay.Grant(f.clock(&c.relay.process), c.state)
	f.sendGrant(&c.relay.process, &p.process, &c.down, func() {
		now := f.clock(&p.process)
		if p.conn != c {
			return
		}
		if p.hello.Gate == nil {
			p.client.Apply(now, grant)
		} else if _, urgent := p.gate.Apply(now, grant); urgent {
			p.route.Hurry(now)
		}
		p.route.Heard(now, f.left(p))
	})
}

func (f *fleet) left(p *peer) time.Duration {
	return max(p.client.Left(f.clock(&p.process)), p.gate.Left(f.clock(&p.process)))
}

func (f *fleet) slices() float64 { return f.gateSlices() + f.relaySlices(nil) }

func (f *fleet) relaySlices(but *relay) (sum float64) {
	for _, r := range f.relays {
		if r != but {
			sum += r.Quota().Held(f.clock(&r.process))["candidates"]
		}
	}
	return sum
}

func (f *fleet) gateSlices() (sum float64) {
	for _, p := range f.gates() {
		sum += p.gate.Held(f.clock(&p.process))["candidates"]
	}
	return sum
}

// fewestGates is the least that any client lists.
func (f *fleet) fewestGates() int {
	fewest := len(f.gates())
	for _, p := range f.clients() {
		gates, _ := p.client.Supply()
		fewest = min(fewest, len(gates))
	}
	return fewest
}

func (f *fleet) status() *ebbv1.ClusterStatus {
	s, _ := f.leader.Status(f.clock(&f.leader.process), "")
	return s
}
