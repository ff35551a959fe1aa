package node

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/lab/load"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/trace"
	"github.com/lanternfeed/ebb/lanternfeed"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
	"github.com/lanternfeed/ebb/transport"
)

const (
	// rewarmFor bounds the dials of a process that starts in mid-run, when some hosts may be dead.
	rewarmFor = 200 * time.Millisecond
	// leaseWithin bounds the wait for leases, without which a run can still start.
	leaseWithin = 2 * time.Second
	// lastOrders is how long a process that is asked to leave still takes orders.
	lastOrders = 100 * time.Millisecond
)

// clients is a process of clients.
type clients struct {
	*node
	byID     map[int]*client
	active   []*client
	trace    atomic.Pointer[trace.Trace]
	inFlight sync.WaitGroup
	outcomes *outcomes
	giveUp   func()
	// started is closed once the run's start is known.
	started chan struct{}
	// doomed is set if an event kills this process.
	doomed      bool
	hostsByAddr map[string]int
	slowest     raw.Slowest
}

// runClients returns once the last request is answered and its outcome recorded.
func (n *node) runClients(strategies Strategies) error {
	recording, giveUp := context.WithCancel(context.Background())
	defer giveUp()
	p := &clients{node: n, byID: map[int]*client{}, outcomes: newOutcomes(recording, n), giveUp: giveUp, started: make(chan struct{})}
	p.doomed = n.fleet.Timeline(nil).Kill(n.Clients[0], 0) != nil
	p.hostsByAddr = map[string]int{}
	for host, addrs := range n.Hosts {
		p.hostsByAddr[addrs.Baseline] = host
	}
	for _, id := range n.Clients {
		c, err := n.newClient(id, strategies)
		if err != nil {
			return err
		}
		if p.byID[id] = c; c.frontend != nil {
			p.active = append(p.active, c)
		}
	}
	asked := n.follow(p.apply)
	p.warm()
	if err := errors.Join(p.serveHTTP(), p.watchTraffic()); err != nil {
		return err
	}
	listener, err := transport.Config{}.Listen(n.Addr)
	if err != nil {
		return err
	}
	collectAfter(max(hostGarbage/2, clientsGarbage*min(len(p.active), usualClients)/usualClients))
	p.takeOrders(asked, listener, p.serve)
	p.inFlight.Wait()
	p.outcomes.finish()
	return nil
}

func (p *clients) apply(was, now *Condition) {
	p.followTrace(&p.trace, was, now)
	if was.Start == 0 && now.Start != 0 {
		close(p.started)
	}
	if now.GiveUp {
		p.giveUp()
	}
	if !slices.Equal(was.Avoid, now.Avoid) {
		for _, c := range p.active {
			c.routeRound(was.Avoid, now.Avoid)
		}
	}
}

// warm dials every host and waits for every lease. A process holds many clients,
// and their all dialing at once would otherwise delay the run's first requests.
func (p *clients) warm() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	if p.now() > 0 {
		time.AfterFunc(rewarmFor, cancel)
	}
	var all sync.WaitGroup
	for _, c := range p.active {
		all.Go(func() { _ = c.frontend.Warm(ctx) }) // It fails only when ctx ends.
	}
	all.Wait()
	deadline := time.Now().Add(leaseWithin)
	for _, c := range p.byID {
		for c.sdk != nil && c.sdk.Stats().LeaseAge == 0 && ctx.Err() == nil && time.Now().Before(deadline) {
			time.Sleep(5 * time.Millisecond)
		}
	}
}

func (p *clients) serveHTTP() error {
	if p.HTTP == "" {
		return nil
	}
	server, listener, err := transport.Config{}.HTTPServer(p.HTTP, p.active[0].frontend.Handler())
	if err != nil {
		return err
	}
	go func() { _ = server.Serve(listener) }() // It lasts as long as the process.
	return nil
}

// takeOrders returns after the generator's last order, or soon after asked ends.
func (p *clients) takeOrders(asked context.Context, listener net.Listener, serve func(load.Order)) {
	context.AfterFunc(asked, func() { _ = listener.Close() })
	p.report(Report{Ready: true})
	conn, err := listener.Accept()
	if err != nil {
		return
	}
	context.AfterFunc(asked, func() { _ = conn.SetReadDeadline(time.Now().Add(lastOrders)) })
	select {
	case <-p.started: // A process that was kept waiting may find orders before it has heard what their times count from.
	case <-asked.Done():
		return
	}
	_ = load.Receive(conn, func(o load.Order) { p.inFlight.Go(func() { serve(o) }) })
}

// standIn is the client that takes the requests of one that is away. It is of the same zone if any is.
func (p *clients) standIn(away int) *client {
	near := slices.DeleteFunc(slices.Clone(p.active), func(c *client) bool { return p.fleet.ClientZone(c.id) != p.fleet.ClientZone(away) })
	if len(near) == 0 {
		near = p.active
	}
	return near[away/len(p.fleet.Zones)%len(near)]
}

func (p *clients) serve(order load.Order) {
	began := p.now()
	start := time.Now().Add(order.Scheduled - began)
	tr := p.trace.Load()
	r := tr.Request(order.ID, order.Scheduled)
	row := raw.NewRequest(p.fleet.Scenario, &r)
	row.SendLag, row.PickupLag = order.Sent-order.Scheduled, began-order.Sent
	row.Paused = order.Sent < time.Duration(p.counters.CaughtUp.Load())

	request := lanternfeed.Request{
		Request: ranking.Request{ID: r.ID, User: r.User, Size: r.Size, CandidateBytes: p.fleet.Scenario.Service.CandidateBytes},
		Segment: row.Segment, Shard: r.Shard, Start: start, Deadline: r.Deadline, Hints: r.Hints, UserFeatures: tr.AppendFeatures(nil, r.User),
	}
	c := p.byID[r.Client]
	if c != nil {
		request.FirstHost = func(stage lanternfeed.Stage, shard int) (position int) {
			if stage == lanternfeed.Feature {
				return slices.Index(c.shards[shard], tr.FeatureHost(&r, shard, 0))
			}
			position, _ = slices.BinarySearch(c.serving, tr.Host(&r, scenario.Stage(stage), 0))
			return position
		}
	} else { // Its own client's process is restarting.
		c = p.standIn(r.Client)
	}
	row.Diverted, row.Zone = c.id-r.Client, p.fleet.Zones[p.fleet.ClientZone(c.id)].Name
	if p.fleet.OtherOf(r.Client) != nil {
		p.serveOther(c, &r, request, &row)
		return
	}
	calls := &callLog{hosts: p.hostsByAddr}
	request.OnCall = calls.add
	w := &witness{barred: p.InterleavedAs != "" && !raw.Treats(p.InterleavedAs, true, r.At), cutoff: r.Deadline}
	if p.doomed {
		request.OnBaseline = func() { p.report(Report{Held: &raw.Held{ID: r.ID, BaselineDone: time.Since(start), Cutoff: w.cutoff}}) }
	}
	reply, err := c.frontend.Rank(context.WithValue(context.Background(), witnessKey{}, w), request)
	row.Latency = p.now() - order.Scheduled

	served := scenario.Plan(reply.Served)
	row.Plan, row.Reason = scenario.Plan(reply.Attempted), reply.Reason
	if err != nil {
		row.Status, row.Label = err.Error(), ""
	} else {
		row.Label, row.Digest, row.TrueValue = reply.Label(), reply.Ranking.Digest(), tr.TrueValues(&r)[served]
	}
	if row.Parts = reply.Parts; reply.Parts > 0 {
		row.LastPart = reply.LastPart.Sub(start)
	}
	report := Report{Request: &row}
	if len(p.fleet.Scenario.FleetFields) > 0 {
		row.Hosts = calls.used()
	}
	if p.slowest.Takes(row.Latency) {
		report.Calls = calls.rows(r.ID, start)
	}
	p.report(report)
	if err == nil && reply.Token != "" && c.sdk != nil {
		p.outcomes.expect(c.sdk, r.ID, reply.Token, tr.Outcome(&r, served))
	}
}
