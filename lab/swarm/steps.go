package swarm

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/ops/server"
	"github.com/lanternfeed/ebb/transport"
)

type step struct {
	name, story string
	take        func(*run, context.Context) error
}

var realSteps = []step{
	{"start", "every client starts at once", (*run).coldStart},
	{"steady", "nothing fails", (*run).steady},
	{"stall", "every replica freezes, over 50 ms", func(r *run, ctx context.Context) error { return r.loseReplicas(ctx, true) }},
	{"reclaim", "every replica is killed, over 50 ms", func(r *run, ctx context.Context) error { return r.loseReplicas(ctx, false) }},
	{"leader", "the controllers' leader is killed", (*run).killLeader},
	{"relay-kill", "one relay is killed", func(r *run, ctx context.Context) error { return r.loseRelay(ctx, false) }},
	{"relay-hang", "one relay freezes", func(r *run, ctx context.Context) error { return r.loseRelay(ctx, true) }},
	{"restart", "all controllers are killed, then all relays, and all start again", (*run).restart},
}

const (
	// compulsory is how many of the first steps are always taken.
	compulsory = 2

	// settle covers the ramps, and a new leader's wait for old leases.
	settle        = 6 * time.Second
	reclaimSpread = 50 * time.Millisecond
	megabyte      = 1e6
)

func (o *Options) allSteps() []step {
	if o.StandIns {
		return crowdSteps
	}
	return realSteps
}

// stepNames lists the steps that o.Steps may name.
func (o *Options) stepNames() (names []string) {
	for _, s := range o.allSteps()[compulsory:] {
		names = append(names, s.name)
	}
	return names
}

func (r *run) allRenewed(t *total) bool { return t.Renewed == r.o.real().Clients }

func (r *run) noteRenewal(ctx context.Context, since mono.Time) error {
	t, err := r.until(ctx, "every client has renewed", order{}, r.allRenewed)
	if err == nil {
		r.note("until every client has renewed", t.LastRenewed.Sub(since).Seconds(), "s")
	}
	return err
}

func (r *run) coldStart(ctx context.Context) error {
	if err := r.start(r.servers()...); err != nil {
		return err
	}
	brief, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := server.Bootstrap(brief, transport.Config{}, addrs(r.controllers), addrs(r.ledgers)); err != nil {
		return err
	}
	began := mono.Now()
	if err := r.start(slices.Concat(r.hosts, r.replicas, r.clients, r.served)...); err != nil {
		return err
	}
	if err := r.noteRenewal(ctx, began); err != nil || !r.o.StandIns {
		return err
	}
	r.crowd = newCrowd(r.o, addrs(r.controllers))
	r.crowd.start(ctx)
	return sleep(ctx, 2*min(settle, r.o.Steady))
}

func (r *run) leader(ctx context.Context) (*member, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	status, err := r.admin.Status(ctx)
	if err != nil {
		return nil, err
	}
	return r.controllers[slices.Index(addrs(r.controllers), status.GetLeader())], nil
}

// meter starts measuring some processes. The function that it returns notes their
// CPU since then, and their memory, both divided by per.
func (r *run) meter(name string, per float64, members ...*member) func() error {
	before, err := footprint(members...)
	began := time.Now()
	return func() error {
		after, afterErr := footprint(members...)
		r.note(name+": CPU", (after.CPU-before.CPU).Seconds()/time.Since(began).Seconds()/per, "cores")
		r.note(name+": memory", float64(after.RSSBytes)/megabyte/per, "MB")
		return errors.Join(err, afterErr)
	}
}

func (r *run) tenThousands() float64 { return float64(r.o.real().Clients+r.o.real().Gates) / 10_000 }

func (r *run) steady(ctx context.Context) error {
	if err := sleep(ctx, min(settle, r.o.Steady)); err != nil {
		return err
	}
	leader, err := r.leader(ctx)
	if err != nil {
		return err
	}
	meters := []func() error{
		r.meter("leader", 1, leader),
		r.meter("relays, per 10,000 peers", r.tenThousands(), r.relays...),
		r.meter("the clients and their load", 1, r.clients...),
	}
	if len(r.ledgers) > 0 {
		meters = append(meters, r.meter("a ledger node", groupSize, r.ledgers...))
	}
	began, err := r.mark()
	if err != nil {
		return err
	}
	t, err := r.after(ctx, r.o.Steady)
	if err != nil {
		return err
	}
	if len(r.ledgers) > 0 {
		r.note("records acknowledged", t.acknowledged.Count()/mono.Now().Sub(began).Seconds(), "/s")
		r.note("acknowledgement p99", t.acknowledged.Quantile(0.99).Seconds()*1e3, "ms")
		r.note("records failed", float64(t.FailedRecords), "")
	}
	for _, done := range meters {
		err = errors.Join(err, done())
	}
	r.noteHarm(t)
	asked := time.Now()
	_, statusErr := r.leader(ctx)
	r.note("status", time.Since(asked).Seconds(), "s")
	return errors.Join(err, statusErr)
}

// attempted is the share of requests that attempted a plan, in each whole second.
func (t *total) attempted() (shares []float64) {
	last := max(len(t.Requests)-2, 0)
	requests, attempts := addAt(t.Requests, last, 0), addAt(t.Attempts, last, 0)
	for i := range last + 1 {
		shares = append(shares, float64(attempts[i])/float64(max(requests[i], 1)))
	}
	return shares
}

func (r *run) noteHarm(t *total) {
	r.note("clients that changed relay", float64(t.Moved), "")
	r.note("least lease left", t.LeastLease.Seconds(), "s")
	r.lapsed = r.lapsed || t.LeastLease <= 0
	r.note("live gates dropped, per client", float64(t.Losses)/float64(r.o.real().Clients), "")
	r.note("attempted share, lowest second", slices.Min(t.attempted()), "")
	r.note("attempted share, highest second", slices.Max(t.attempted()), "")
}

func (r *run) loseReplicas(ctx context.Context, freeze bool) error {
	if _, err := r.mark(); err != nil {
		return err
	}
	died := map[string]mono.Time{}
	var dying sync.WaitGroup
	for _, m := range r.replicas {
		if died[m.name] = mono.Now(); freeze {
			m.Freeze()
		} else {
			dying.Go(func() { kill(m) })
		}
		time.Sleep(reclaimSpread / time.Duration(len(r.replicas)))
	}
	dying.Wait()
	// Asking would hold up the news.
	if err := sleep(ctx, time.Second); err != nil {
		return err
	}
	t, err := r.until(ctx, "no client lists a replica", order{Died: died}, func(t *total) bool { return t.WithReplicas == 0 })
	if err != nil {
		return err
	}
	r.note("news p50", t.news.Quantile(0.5).Seconds()*1e3, "ms")
	r.note("news p99", t.news.Quantile(0.99).Seconds()*1e3, "ms")
	r.note("clients that changed relay", float64(t.Moved), "")

	began := time.Now()
	for _, m := range r.replicas {
		if freeze {
			m.Thaw()
		} else if err := r.start(m); err != nil {
			return err
		}
	}
	if _, err := r.until(ctx, "every client lists a replica", order{}, func(t *total) bool { return t.WithReplicas == r.o.Clients }); err != nil {
		return err
	}
	r.note("from their return until every client lists one", time.Since(began).Seconds(), "s")
	return sleep(ctx, min(settle, r.o.Steady))
}

func (r *run) killLeader(ctx context.Context) error {
	leader, err := r.leader(ctx)
	if err != nil {
		return err
	}
	began, err := r.mark()
	if err != nil {
		return err
	}
	kill(leader)
	brief, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for relays := 0; relays < r.o.Relays; time.Sleep(20 * time.Millisecond) {
		status, err := r.admin.Status(brief)
		if err != nil {
			return err
		}
		relays = int(status.GetRelays())
	}
	r.note("until every relay has renewed with a new leader", mono.Now().Sub(began).Seconds(), "s")
	t, err := r.after(ctx, settle)
	if err != nil {
		return err
	}
	r.noteHarm(t)
	return r.start(leader)
}

func (r *run) loseRelay(ctx context.Context, freeze bool) error {
	relay, began := r.relays[0], mono.Now()
	if freeze {
		relay = r.relays[1] // The first may have just come back, with no peers.
		relay.Freeze()
	} else {
		kill(relay)
	}
	// Marked afterwards, so that an answer from the relay itself does not count.
	if _, err := r.mark(); err != nil {
		return err
	}
	if err := r.noteRenewal(ctx, began); err != nil {
		return err
	}
	t, err := r.after(ctx, 2*time.Second)
	if err != nil {
		return err
	}
	r.note("until the last client has renewed at another relay", max(t.LastMoved.Sub(began), 0).Seconds(), "s")
	if r.noteHarm(t); freeze {
		relay.Thaw()
		return nil
	}
	return r.start(relay)
}

func (r *run) restart(ctx context.Context) error {
	began, err := r.mark()
	if err != nil {
		return err
	}
	kill(r.controllers...)
	t, err := r.after(ctx, lease.Max+time.Second)
	if err != nil {
		return err
	}
	r.note("from the controllers' death to the end of the last lease", t.LastExpiry.Sub(began).Seconds(), "s")

	kill(r.relays...)
	if began, err = r.mark(); err != nil {
		return err
	}
	if err := r.start(slices.Concat(r.controllers, r.relays)...); err != nil {
		return err
	}
	if err := r.noteRenewal(ctx, began); err != nil {
		return err
	}
	const watched, reference = 16, 4 // seconds
	var peak uint64
	for range watched {
		f, err := footprint(r.relays...)
		if peak = max(peak, f.RSSBytes); err != nil {
			return err
		}
		if t, err = r.after(ctx, time.Second); err != nil {
			return err
		}
	}
	r.note("relays, per 10,000 peers: most memory", float64(peak)/megabyte/r.tenThousands(), "MB")
	shares, settled := t.attempted(), 0.0
	for _, s := range shares[max(len(shares)-reference, 0):] {
		settled += s / reference
	}
	r.note("attempted share, settled", settled, "")
	r.note("overshoot", slices.Max(shares)/math.Max(settled, 1e-9), "")
	return nil
}
