package swarm

import (
	"context"
	"errors"
	"fmt"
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
	{"stop", "the operator stops extra work, and again with some gates cut off", (*run).stopTwice},
	{"reconnect", "every relay is replaced at once, and all peers connect again", (*run).reconnect},
	{"decay", "all controllers are killed", (*run).decay},
}

// watchCrowd starts to watch the stand-ins, if there are any. The function that it returns
// notes what they have seen since, and fails if they passed the cap.
func (r *run) watchCrowd(ctx context.Context) func() error {
	c := r.crowd
	if c == nil {
		return func() error { return nil }
	}
	c.takeRenewals()
	began, news, leases := mono.Now(), c.newsBytes.Load(), c.leaseBytes.Load()
	ctx, cancel := context.WithCancel(ctx)
	unleased := make(chan int, 1)
	go func() {
		most := 0
		for sleep(ctx, pollEvery) == nil {
			now := int64(mono.Now())
			most = max(most, c.count(func(p *standInPeer) bool { return p.expires.Load() <= now }))
		}
		unleased <- most
	}()
	return func() error {
		cancel()
		took, seconds := c.takeRenewals(), mono.Now().Sub(began).Seconds()
		all, most := c.drawn(began)
		r.note("relays' renewals", took.Count()/seconds, "/s")
		r.note("relays' renewals p50", took.Quantile(0.5).Seconds()*1e3, "ms")
		r.note("relays' renewals p99", took.Quantile(0.99).Seconds()*1e3, "ms")
		r.note("directory traffic", float64(c.newsBytes.Load()-news)/megabyte/seconds, "MB/s")
		r.note("traffic of reports and leases", float64(c.leaseBytes.Load()-leases)/megabyte/seconds, "MB/s")
		r.note("stand-ins' peers with no lease, at most", float64(<-unleased), "")
		r.note("use of the cap, mean", all/seconds/capFor(r.o.Gates), "")
		if r.note("use of the cap, busiest second", most/capFor(r.o.Gates), ""); most > capFor(r.o.Gates)*(1+1e-9) {
			return fmt.Errorf("%g was drawn in one second, over the cap of %g", most, capFor(r.o.Gates))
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
	return errors.Join(r.awaitCrowd(ctx, "all the stand-ins' peers have renewed", began, renewed), r.noteRenewal(ctx, began), sleep(ctx, 2*min(settle, r.o.Steady)))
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
