package swarm

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/lab/rig/proc"
)

const (
	controllerRole = "controller"
	ledgerRole     = "ledger"
	relayRole      = "relay"

	groupSize         = 3
	controllerCores   = 4
	clientsPerProcess = 5000
	loadPerProcess    = 25_000 // requests and records a second
	gatesPerProcess   = 1000
	replicaProcesses  = 10

	pollEvery = 100 * time.Millisecond
	patience  = time.Minute
)

// member is a process that can be killed and started again.
type member struct {
	*proc.Process
	name    string
	threads int
	cores   []int // nil for those of the cluster
	spec    spec
	replies *json.Decoder
}

// cluster is every process of a swarm.
type cluster struct {
	o          Options
	dir        string
	log        *os.File
	cores      []int
	supervisor *proc.Supervisor

	controllers, ledgers, relays, hosts, replicas, clients, served []*member
}

// layOut gives each server a loopback address of its own, so that it can listen
// again on its old port whatever the clients have bound meanwhile.
func (c *cluster) layOut() {
	subnet, port := fmt.Sprintf("127.%d", 16+rand.IntN(200)), 2000+rand.IntN(8000)
	o, servers := c.o.real(), 0
	group := func(role string, n, threads int) (members []*member) {
		for i := range n {
			servers++
			name := fmt.Sprint(role, "-", i)
			members = append(members, &member{name: name, threads: threads, spec: spec{Server: &serverSpec{
				Role: role, Addr: fmt.Sprintf("%s.%d.%d:%d", subnet, servers/200, 1+servers%200, port), Dir: filepath.Join(c.dir, name),
			}}})
		}
		return members
	}
	c.controllers, c.relays = group(controllerRole, groupSize, controllerCores), group(relayRole, o.Relays, max(2, (o.Clients+o.Gates)/o.Relays/peersPerRelay+1))
	c.setControllersApart()
	if o.Records > 0 {
		c.ledgers = group(ledgerRole, groupSize, 4)
	}
	for _, m := range c.servers() {
		s := m.spec.Server
		s.Controllers, s.Ledgers, s.Config = addrs(c.controllers), addrs(c.ledgers), configuration(c.o)
	}

	// The customer's mix: 64% serving hosts, 16% feature hosts and 20% replicas.
	replicas, features := o.Gates/5, o.Gates*16/100
	shardCount := min(shards, features)
	pool := func(name string, count, processes, shards int) (members []*member) {
		for i := range processes {
			s := &gatesSpec{Relays: addrs(c.relays), Pool: name, Process: fmt.Sprint(name, "-", i), Count: share(count, processes, i), Shards: shards, Shape: o.Shape}
			members = append(members, &member{name: s.Process, threads: 2, spec: spec{Gates: s}})
		}
		return members
	}
	serving := o.Gates - replicas - features
	c.hosts = append(pool(servingPool, serving, 1+serving/gatesPerProcess, 0), pool(featurePool, features, 1+features/gatesPerProcess, shardCount)...)
	c.replicas = pool(replicaPool, replicas, min(replicas, replicaProcesses), 0)
	requests := float64(o.Gates * requestsPerGate)
	if o.StandIns {
		requests = float64(o.Clients) * cmp.Or(o.Rate, 1)
	}
	processes := 1 + (o.Clients-1)/clientsPerProcess
	processes = max(processes, min(int(o.Records+requests)/loadPerProcess, o.Clients))
	for i := range processes {
		c.clients = append(c.clients, &member{name: fmt.Sprint("clients-", i), threads: 4, spec: spec{Clients: &clientsSpec{
			Relays: addrs(c.relays), Count: share(o.Clients, processes, i), Shards: shardCount, Shape: o.Shape,
			Requests: requests / float64(processes), Records: o.Records / float64(processes),
		}}})
	}
	if o.Served > 0 {
		c.served = []*member{{name: servedName, threads: 2, spec: spec{Served: &servedSpec{Relays: addrs(c.relays), Shape: o.Shape, Rate: o.Served}}}}
	}
}

// setControllersApart gives each controller cores of its own, or else all of them some, if that leaves the rest twice as many as one has.
func (c *cluster) setControllersApart() {
	for _, sets := range []int{groupSize, 1} {
		if rest := len(c.cores) - sets*controllerCores; rest >= 2*controllerCores {
			for i, m := range c.controllers {
				m.cores = c.cores[rest+i%sets*controllerCores:][:controllerCores]
			}
			c.cores = c.cores[:rest]
			return
		}
	}
}

// share is the i'th of n nearly equal parts of total.
func share(total, n, i int) int { return total*(i+1)/n - total*i/n }

func addrs(servers []*member) (list []string) {
	for _, m := range servers {
		list = append(list, m.spec.Server.Addr)
	}
	return list
}

func (c *cluster) servers() []*member { return slices.Concat(c.controllers, c.ledgers, c.relays) }

func (c *cluster) start(members ...*member) (err error) {
	for _, m := range members {
		if m.cores == nil {
			m.cores = c.cores
		}
		m.Process, err = c.supervisor.Start(proc.Spec{Args: c.o.PartArgs, Env: []string{fmt.Sprint("GOMAXPROCS=", m.threads)}, Cores: m.cores, Log: c.log})
		if err != nil {
			return err
		}
		m.replies = json.NewDecoder(m.Output)
		if err := json.NewEncoder(m.Input).Encode(m.spec); err != nil {
			return fmt.Errorf("%s: %w", m.name, err)
		}
	}
	return nil
}

// kill ends the members together.
func kill(members ...*member) {
	var all sync.WaitGroup
	for _, m := range members {
		if p := m.Process; p != nil {
			m.Process = nil
			all.Go(func() {
				p.Kill()
				p.Output.Close()
			})
		}
	}
	all.Wait()
}

// footprint sums what the members have used and hold.
func footprint(members ...*member) (sum proc.Footprint, err error) {
	for _, m := range members {
		f, err := m.Footprint()
		if err != nil {
			return sum, fmt.Errorf("%s: %w", m.name, err)
		}
		sum.CPU, sum.RSSBytes = sum.CPU+f.CPU, sum.RSSBytes+f.RSSBytes
	}
	return sum, nil
}

// total is the tallies of all the clients' processes together.
type total struct {
	tally
	news, acknowledged meter.Sketch
}

func (c *cluster) ask(o order) (*total, error) {
	for _, m := range c.clients {
		if err := json.NewEncoder(m.Input).Encode(o); err != nil {
			return nil, fmt.Errorf("%s: %w", m.name, err)
		}
	}
	sum := &total{tally: tally{LeastLease: time.Hour}}
	for _, m := range c.clients {
		var t tally
		if err := m.replies.Decode(&t); err != nil {
			return nil, fmt.Errorf("%s: %w", m.name, err)
		}
		sum.Renewed, sum.WithReplicas, sum.Losses = sum.Renewed+t.Renewed, sum.WithReplicas+t.WithReplicas, sum.Losses+t.Losses
		sum.LastRenewed, sum.LastExpiry = max(sum.LastRenewed, t.LastRenewed), max(sum.LastExpiry, t.LastExpiry)
		sum.LeastLease, sum.FailedRecords = min(sum.LeastLease, t.LeastLease), sum.FailedRecords+t.FailedRecords
		sum.Moved, sum.LastMoved = sum.Moved+t.Moved, max(sum.LastMoved, t.LastMoved)
		sum.news.MergeProto(t.News)
		sum.acknowledged.MergeProto(t.Acknowledged)
		for i := range t.Requests {
			sum.Requests, sum.Attempts = addAt(sum.Requests, i, t.Requests[i]), addAt(sum.Attempts, i, t.Attempts[i])
		}
	}
	return sum, nil
}

// mark starts the clients' tallies afresh, and returns the time.
func (c *cluster) mark() (mono.Time, error) {
	now := mono.Now()
	_, err := c.ask(order{Mark: now})
	return now, err
}

// until asks for tallies until one satisfies done.
func (c *cluster) until(ctx context.Context, what string, o order, done func(*total) bool) (*total, error) {
	for end := time.Now().Add(patience); time.Now().Before(end); {
		if err := sleep(ctx, pollEvery); err != nil {
			return nil, err
		}
		if t, err := c.ask(o); err != nil || done(t) {
			return t, err
		}
	}
	return nil, fmt.Errorf("waited %v in vain until %s", patience, what)
}

// after returns the tally once d has passed.
func (c *cluster) after(ctx context.Context, d time.Duration) (*total, error) {
	if err := sleep(ctx, d); err != nil {
		return nil, err
	}
	return c.ask(order{})
}

func sleep(ctx context.Context, d time.Duration) error {
	wait.Sleep(ctx, d)
	return ctx.Err()
}
