package swarm

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/ops/admin"
)

// crowdSteps are the steps of a swarm with stand-in relays.
var crowdSteps = []step{
	{"start", "every client starts at once", (*run).coldStart},
	{"steady", "nothing fails", (*run).steady},
	{"leader", "the controllers' leader is killed", (*run).killLeader},
	{"flood", "one service sends the largest reports that it can, from every relay", (*run).flood},
	{"stop", "the operator stops extra work, and again with some gates cut off", (*run).stopTwice},
	{"reconnect", "every relay is replaced at once, and all peers connect again", (*run).reconnect},
	{"decay", "all controllers are killed", (*run).decay},
}

// idleFor is how long a service may go without attempting a plan. A routine turn of a trial is shorter.
const idleFor = 3 * time.Second

// sighting is the worst that was seen of the stand-ins in a step.
type sighting struct {
	unleased, idle int
	leastLease     time.Duration
}

func (c *crowd) look(ctx context.Context) (worst sighting) {
	for worst.leastLease = lease.Max; sleep(ctx, pollEvery) == nil; {
		now, idle := mono.Now(), 0
		worst.unleased = max(worst.unleased, c.count(func(p *standInPeer) bool {
			left := mono.Time(p.expires.Load()).Sub(now)
			worst.leastLease = min(worst.leastLease, max(left, 0))
			return left <= 0
		}))
		for i := range c.services {
			if s := &c.services[i]; now.Sub(mono.Time(s.attempted.Load())) > idleFor && !s.flooded.Load() {
				idle++
			}
		}
		worst.idle = max(worst.idle, idle)
	}
	return worst
}

// watchCrowd starts to watch the stand-ins, if there are any. The function that it returns notes what they have seen since.
// It fails if they passed the cap, and in a strict run if leases had to hold and did not.
func (r *run) watchCrowd(ctx context.Context, holds bool) func() error {
	c := r.crowd
	if c == nil {
		return func() error { return nil }
	}
	c.takeRenewals()
	began, news, leases := mono.Now(), c.newsBytes.Load(), c.leaseBytes.Load()
	requests, attempts := c.requests.Load(), c.attempts.Load()
	_, err := r.askServed()
	ctx, cancel := context.WithCancel(ctx)
	seen := make(chan sighting, 1)
	go func() { seen <- c.look(ctx) }()
	r.lapsed = false
	return func() error {
		cancel()
		worst := <-seen
		served, servedErr := r.askServed()
		if err := errors.Join(err, servedErr); err != nil {
			return err
		}
		took, seconds := c.takeRenewals(), mono.Now().Sub(began).Seconds()
		all, most := c.drawn(began)
		r.note("relays' renewals", took.Count()/seconds, "/s")
		r.note("relays' renewals p50", took.Quantile(0.5).Seconds()*1e3, "ms")
		r.note("relays' renewals p99", took.Quantile(0.99).Seconds()*1e3, "ms")
		r.note("directory traffic", float64(c.newsBytes.Load()-news)/megabyte/seconds, "MB/s")
		r.note("traffic of reports and leases", float64(c.leaseBytes.Load()-leases)/megabyte/seconds, "MB/s")
		r.note("stand-ins' peers with no lease, at most", float64(worst.unleased), "")
		r.note("stand-ins' least lease left", worst.leastLease.Seconds(), "s")
		r.note("stand-ins' requests", float64(c.requests.Load()-requests)/seconds, "/s")
		r.note("stand-ins' attempted share", float64(c.attempts.Load()-attempts)/float64(max(c.requests.Load()-requests, 1)), "")
		r.note("services with no attempt for 3 s, at most", float64(worst.idle), "")
		if served.Requests > 0 {
			r.note("served requests", float64(served.Requests)/seconds, "/s")
			r.note("served requests enhanced", float64(served.Enhanced)/float64(served.Requests), "")
			r.note("served requests with no lease", float64(served.Unleased), "")
		}
		r.note("use of the cap, mean", all/seconds/capFor(r.o.Gates), "")
		if r.note("use of the cap, busiest second", most/capFor(r.o.Gates), ""); most > capFor(r.o.Gates)*(1+1e-9) {
			return fmt.Errorf("%g was drawn in one second, over the cap of %g", most, capFor(r.o.Gates))
		}
		if r.o.Strict && holds && (r.lapsed || worst.unleased > 0 || served.Unleased > 0) {
			return errors.New("leases have lapsed")
		}
		return nil
	}
}

// awaitCrowd notes how long it takes from since until all the stand-ins' peers have done something.
func (r *run) awaitCrowd(ctx context.Context, what string, since mono.Time, done func(*standInPeer) bool) error {
	for r.crowd.count(done) < len(r.crowd.peers) {
		if mono.Now().Sub(since) > patience {
			return fmt.Errorf("waited %v in vain until %s", patience, what)
		} else if err := sleep(ctx, pollEvery); err != nil {
			return err
		}
	}
	r.note("until "+what, mono.Now().Sub(since).Seconds(), "s")
	return nil
}

// flood lasts for as long as the steady step. The flooding service is the last, which is the smallest.
func (r *run) flood(ctx context.Context) error {
	leader, err := r.leader(ctx)
	if err != nil {
		return err
	}
	s := &r.crowd.services[len(r.crowd.services)-1]
	s.flooded.Store(true)
	s.flood.Store(s.service.flood(rand.New(rand.NewPCG(1, 3)), time.Second))
	defer s.flood.Store(nil)
	metered := r.meter("leader", 1, leader)
	if _, err := r.mark(); err != nil {
		return err
	}
	t, err := r.after(ctx, r.o.Steady)
	if err != nil {
		return err
	}
	r.noteHarm(t)
	return metered()
}

func (r *run) stopTwice(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	for _, cutOff := range []int{0, 3} {
		works := func(p *standInPeer) bool { return p.gate == nil || p.works.Load() > int64(mono.Now()) }
		if err := r.awaitCrowd(ctx, "every gate may work", mono.Now(), works); err != nil {
			return err
		}
		if err := r.stop(ctx, r.crowd.peers[:cutOff]); err != nil {
			return err
		}
		if _, err := r.admin.Resume(ctx, admin.Author{}); err != nil {
			return err
		}
	}
	return sleep(ctx, min(settle, r.o.Steady))
}

// stop fails if a gate may still work when the stop is confirmed.
func (r *run) stop(ctx context.Context, cutOff []*standInPeer) error {
	for _, p := range cutOff {
		p.cutOff.Store(true)
		defer p.cutOff.Store(false)
	}
	began := mono.Now()
	if _, err := r.admin.Stop(ctx, admin.Author{}); err != nil {
		return err
	}
	if _, err := r.admin.AwaitStop(ctx, nil); err != nil {
		return err
	}
	confirmed := mono.Now()
	r.note(fmt.Sprintf("until a stop is confirmed, with %d gates cut off", len(cutOff)), confirmed.Sub(began).Seconds(), "s")
	if n := r.crowd.count(func(p *standInPeer) bool { return p.works.Load() > int64(confirmed) }); n > 0 {
		return fmt.Errorf("%d gates may still work after a confirmed stop", n)
	}
	return nil
}

func (r *run) reconnect(ctx context.Context) error {
	kill(r.relays...)
	r.crowd.stop()
	began, err := r.mark()
	r.crowd.start(ctx)
	if err := errors.Join(err, r.start(r.relays...)); err != nil {
		return err
	}
	renewed := func(p *standInPeer) bool { return p.renewed.Load() > int64(began) }
	if err := errors.Join(r.awaitCrowd(ctx, "all the stand-ins' peers have renewed", began, renewed), r.noteRenewal(ctx, began)); err != nil {
		return err
	}
	t, err := r.after(ctx, 2*min(settle, r.o.Steady))
	if err == nil {
		r.noteHarm(t)
	}
	return err
}

func (r *run) decay(ctx context.Context) error {
	if _, err := r.mark(); err != nil {
		return err
	}
	kill(r.controllers...)
	dead := mono.Now()
	t, err := r.after(ctx, lease.Max+time.Second)
	if err != nil {
		return err
	}
	latest := slices.MaxFunc(r.crowd.peers, func(a, b *standInPeer) int { return int(a.expires.Load() - b.expires.Load()) })
	last := max(t.LastExpiry, mono.Time(latest.expires.Load())).Sub(dead)
	if r.note("from the controllers' death to the end of the last lease", last.Seconds(), "s"); last > lease.Max {
		return fmt.Errorf("a lease outlived the controllers by %v", last)
	}
	return nil
}
