package main

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// Each sender stands for a relay, with its own connection and share of the clients.
	senders = 5
	// The most batches that a sender has under way, with a set rate and without.
	openWindow, closedWindow = 64, 8
	// failover is how long after the leader's death batches are reported apart.
	failover = 2 * time.Second
)

var key = []byte("a key for this load test only")

// A digest sums up a set of outcomes in any order. A loss, a repeat or a change alters it.
type digest struct{ count, sum uint64 }

func (d *digest) add(id token.ID, outcome float64) {
	d.count++
	d.sum += (id.Source ^ math.Float64bits(outcome)) * (2*id.Seq + 1)
}

type load struct {
	*options
	start time.Time

	mu             sync.Mutex
	acknowledged   digest
	records        int
	steady, failed []time.Duration // Latencies outside the failover, and in it.
	end            time.Time
}

func newLoad(o *options) *load { return &load{options: o, start: time.Now()} }

func (l *load) run(ctx context.Context, addrs []string) error {
	ctx, cancel := context.WithTimeout(ctx, l.For+time.Minute)
	defer cancel()
	all, ctx := errgroup.WithContext(ctx)
	for i := range senders {
		all.Go(func() error { return l.send(ctx, addrs, i) })
	}
	return all.Wait()
}

// send counts latency from when each batch was due, so a backlog in the sender counts too.
func (l *load) send(ctx context.Context, addrs []string, index int) error {
	client, err := ledgerclient.New(ledgerclient.Config{Addrs: addrs, Key: func() []byte { return key }})
	if err != nil {
		return err
	}
	defer client.Close()
	maker := newMaker(l.options, index)
	batches, ctx := errgroup.WithContext(ctx)
	if batches.SetLimit(openWindow); l.Rate == 0 {
		batches.SetLimit(closedWindow)
	}
	for n := index; ; n += senders {
		entries, sum := maker.batch()
		if l.Thin && n == 0 {
			batches.Go(func() error { return recordNamed(ctx, client, entries[0].Token) })
		}
		due := time.Now()
		if l.Rate > 0 {
			due = l.start.Add(100*time.Millisecond + time.Duration(float64(n*l.Batch)/float64(l.Rate)*float64(time.Second)))
		}
		if due.Sub(l.start) >= l.For || sleep(ctx, time.Until(due)) != nil {
			return batches.Wait()
		}
		batches.Go(func() error {
			statuses, err := client.Append(ctx, entries)
			for _, s := range statuses {
				if err := ledgerclient.Refusal(s); err != nil {
					return err
				}
			}
			if err == nil {
				l.note(due, len(entries), sum)
			}
			return err
		})
	}
}

// recordNamed makes the ledger take on the format in which it may delete notices.
func recordNamed(ctx context.Context, client *ledgerclient.Client, signed string) error {
	for {
		statuses, err := client.Append(ctx, []*ebbv1.LedgerEntry{ledgerclient.Entry(signed, "first", 1)})
		if err != nil || ledgerclient.Refusal(statuses[0]) == nil || sleep(ctx, 100*time.Millisecond) != nil {
			return err
		}
	}
}

func (l *load) note(due time.Time, records int, d digest) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.end, l.records = time.Now(), l.records+records
	l.acknowledged = digest{l.acknowledged.count + d.count, l.acknowledged.sum + d.sum}
	if l.KillAt > 0 && l.end.Sub(l.start) > l.KillAt && due.Sub(l.start) < l.KillAt+failover {
		l.failed = append(l.failed, l.end.Sub(due))
	} else {
		l.steady = append(l.steady, l.end.Sub(due))
	}
}

func (l *load) report() {
	fmt.Printf("%d records acknowledged, %.0f a second\n", l.records, float64(l.records)/l.end.Sub(l.start).Seconds())
	if slices.Sort(l.steady); len(l.steady) > 0 {
		at := func(q float64) float64 { return l.steady[int(q*float64(len(l.steady)-1))].Seconds() * 1000 }
		fmt.Printf("acknowledgement, ms: p50 %.1f, p99 %.1f, worst %.1f\n", at(0.5), at(0.99), at(1))
	}
	if len(l.failed) > 0 {
		fmt.Printf("left out of that, the %v from the leader's death: worst %v\n", failover, slices.Max(l.failed).Round(time.Millisecond))
	}
}

// A maker makes one sender's batches.
type maker struct {
	*options
	world    *upliftest.World
	segments []upliftest.Segment
	// One signer with many sources is the same to the ledger as many signers, and cheaper here.
	signer *token.Signer
	ids    []token.ID
}

func newMaker(o *options, index int) *maker {
	m := &maker{o, upliftest.NewWorld(uint64(index)), upliftest.Drift(0), token.NewSigner(key), make([]token.ID, o.Clients/senders)}
	m.world.Missing = 0
	for i := range m.ids {
		m.ids[i] = token.ID{Source: m.world.Rand.Uint64(), Seq: m.world.Rand.Uint64N(1_000_000)}
	}
	return m
}

func (m *maker) batch() (entries []*ebbv1.LedgerEntry, d digest) {
	for now := time.Now().Unix(); len(entries) < m.Batch; {
		r := m.world.Request(&m.segments[m.world.Rand.IntN(len(m.segments))])
		id := &m.ids[m.world.Rand.IntN(len(m.ids))]
		id.Seq++
		r.ID, r.Issued, r.Version = *id, now, "v1"
		if m.Thin {
			r.Issued -= 2 * 3600
		}
		signed := m.signer.Sign(r.Assignment)
		if m.Notices {
			entries = append(entries, &ebbv1.LedgerEntry{Token: signed})
		}
		entries = append(entries, &ebbv1.LedgerEntry{Token: signed, Outcome: new(r.Outcome)})
		d.add(r.ID, r.Outcome)
	}
	return entries, d
}
