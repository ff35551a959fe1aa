package swarm

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/control/peer"
	"github.com/lanternfeed/ebb/internal/value/token"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	loadEvery    = 5 * time.Millisecond
	loadAtOnce   = 1000
	watchEvery   = 100 * time.Millisecond
	recordWithin = 30 * time.Second
)

type clientsSpec struct {
	Relays        []string
	Count, Shards int
	Shape
	// Requests and Records are per second, over all the process's clients.
	Requests, Records float64
}

// order asks a process of clients for a tally. Times can be compared because
// the whole swarm is on one machine.
type order struct {
	// Mark, if set, starts the tally afresh from that time.
	Mark mono.Time
	// Died is when each process of replicas went.
	Died map[string]mono.Time
}

// tally is what clients have seen since the mark.
type tally struct {
	// Renewed counts the clients whose lease was renewed, the last first at LastRenewed.
	Renewed     int
	LastRenewed mono.Time
	// Moved counts the clients that have renewed on a new connection, the last at LastMoved.
	Moved     int
	LastMoved mono.Time
	// LeastLease is the least that any lease had left, and LastExpiry the latest end of any.
	LeastLease time.Duration
	LastExpiry mono.Time
	// WithReplicas counts the clients that list a replica now.
	WithReplicas int
	// Losses counts the gates that went out of a client's use.
	Losses int
	// News has, for each client and each process of replicas that it used, the time
	// from the death until the client had dropped them all.
	News *ebbv1.Sketch
	// Requests and Attempts are by second.
	Requests, Attempts []int
	Acknowledged       *ebbv1.Sketch
	FailedRecords      int
}

type client struct {
	*peer.Client
	service *service
	chooser *choose.Chooser
	meter   *meter.Client

	// Guarded by clients.mu.
	renewed  bool
	replicas []string // the process of each one listed
	gates    int
}

type loss struct {
	process string
	at      mono.Time
}

// clients is one process's share of the clients.
type clients struct {
	spec clientsSpec
	all  []*client

	mu           sync.Mutex
	mark         mono.Time
	tally        tally
	losses       []loss
	acknowledged meter.Sketch
}

func startClients(s clientsSpec) *clients {
	cs := &clients{spec: s, mark: mono.Now()}
	all, rnd := s.services(), rand.New(rand.NewPCG(rand.Uint64(), 0))
	for range s.Count {
		c := &client{service: &all[pickUnevenly(rnd, len(all))], chooser: choose.NewChooser(rand.Uint64()), meter: meter.NewClient(rand.Uint64())}
		c.Client = peer.StartClient(peer.ClientConfig{
			Relays: s.Relays, Service: c.service.name, Chooser: c.chooser, Meter: c.meter, Logger: slog.New(slog.DiscardHandler),
			OnGates: func(gates []peer.Gate) { cs.see(c, gates) },
		})
		cs.all = append(cs.all, c)
	}
	go cs.load()
	go cs.watch()
	return cs
}

func (cs *clients) see(c *client, gates []peer.Gate) {
	var replicas []string
	for _, g := range gates {
		if !g.Opportunistic {
			continue
		}
		if process, _, _ := strings.Cut(g.Addr, ":"); !slices.Contains(replicas, process) {
			replicas = append(replicas, process)
		}
	}
	now := mono.Now()
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for _, process := range c.replicas {
		if !slices.Contains(replicas, process) {
			cs.losses = append(cs.losses, loss{process, now})
		}
	}
	cs.tally.Losses += max(c.gates-len(gates), 0)
	c.replicas, c.gates = replicas, len(gates)
}

// load is open loop: what falls due is sent, however late, a bounded part at a time.
func (cs *clients) load() {
	rnd, began := rand.New(rand.NewPCG(rand.Uint64(), 0)), mono.Now()
	var hints hints
	var sent, recorded int
	for range time.Tick(loadEvery) {
		elapsed, requests, attempts := mono.Now().Sub(began).Seconds(), 0, 0
		for ; sent < int(elapsed*cs.spec.Requests) && requests < loadAtOnce; sent++ {
			c := cs.all[rnd.IntN(len(cs.all))]
			in, took := c.service.request(rnd, cs.spec.Shards, &hints)
			d := c.chooser.Decide(mono.Now(), &in, rnd.Uint64())
			ending := d.Reason
			if requests++; d.Plan != nil {
				ending, attempts = choose.Enhanced, attempts+1
			}
			c.meter.Observe(&in, d, took, ending, 0)
		}
		for ; recorded < int(elapsed*cs.spec.Records); recorded++ {
			if c := cs.all[rnd.IntN(len(cs.all))]; c.Signer() != nil {
				go cs.record(c)
			}
		}
		cs.mu.Lock()
		second := int(mono.Now().Sub(cs.mark) / time.Second)
		cs.tally.Requests, cs.tally.Attempts = addAt(cs.tally.Requests, second, requests), addAt(cs.tally.Attempts, second, attempts)
		cs.mu.Unlock()
	}
}

func addAt(counts []int, i, n int) []int {
	for len(counts) <= i {
		counts = append(counts, 0)
	}
	counts[i] += n
	return counts
}

func (cs *clients) record(c *client) {
	ctx, cancel := context.WithTimeout(context.Background(), recordWithin)
	defer cancel()
	began := time.Now()
	a := token.Assignment{Issued: began.Unix(), Segment: c.service.segments[0], SampleRate: 1}
	err := c.Record(ctx, c.Signer().Issue(a, "user"), rand.NormFloat64())
	took := time.Since(began)
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if err != nil {
		cs.tally.FailedRecords++
	} else {
		cs.acknowledged.Add(took)
	}
}

// watch looks at every lease far more often than any is renewed. It takes the
// lock for one client at a time, so as not to delay the news that is being timed.
func (cs *clients) watch() {
	for range time.Tick(watchEvery) {
		for _, c := range cs.all {
			s, now := c.Stats(), mono.Now()
			cs.mu.Lock()
			t := &cs.tally
			t.LeastLease, t.LastExpiry = min(t.LeastLease, max(s.Expires.Sub(now), 0)), max(t.LastExpiry, s.Expires)
			if !c.renewed && s.Renewed > cs.mark {
				c.renewed, t.Renewed, t.LastRenewed = true, t.Renewed+1, max(t.LastRenewed, s.Renewed)
			}
			cs.mu.Unlock()
		}
	}
}

func (cs *clients) serve(orders *json.Decoder, out *json.Encoder) error {
	for {
		var o order
		if err := orders.Decode(&o); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := cs.answer(o, out); err != nil {
			return err
		}
	}
}

func (cs *clients) answer(o order, out *json.Encoder) error {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if o.Mark != 0 {
		cs.mark, cs.tally, cs.losses, cs.acknowledged = o.Mark, tally{LeastLease: time.Hour}, nil, meter.Sketch{}
	}
	t := cs.tally
	for _, c := range cs.all {
		if c.renewed = c.renewed && o.Mark == 0; len(c.replicas) > 0 {
			t.WithReplicas++
		}
		if joined := c.Stats().Joined; joined > cs.mark {
			t.Moved, t.LastMoved = t.Moved+1, max(t.LastMoved, joined)
		}
	}
	var news meter.Sketch
	for _, l := range cs.losses {
		if died, ok := o.Died[l.process]; ok && l.at >= died {
			news.Add(l.at.Sub(died))
		}
	}
	t.News, t.Acknowledged = news.Proto(), cs.acknowledged.Proto()
	return out.Encode(t)
}
