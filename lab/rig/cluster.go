package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/rig/proc"
)

const (
	readyWithin = 60 * time.Second
	// startAfter gives every node time to hear of the start, and the last to
	// come up time to fall quiet.
	startAfter = 200 * time.Millisecond
	// settleWithin is the 30 s in which a healthy ledger must acknowledge records,
	// and a little more.
	settleWithin = 35 * time.Second
	// giveUpWithin is for clients to report the records that were never acknowledged.
	giveUpWithin = 5 * time.Second
)

// cluster is this machine's share of a run in progress.
type cluster struct {
	*plan
	dir        string
	supervisor *proc.Supervisor
	members    map[*seat]*member
	recorder   *recorder
	director   *director
	// servers is nil in a run with no Ebb in it.
	servers *servers
	// pausables is nil in a run with no pauses, and hypervisors unless some need word from other machines.
	pausables   map[*seat]*pausable
	hypervisors *hypervisors
	// fail ends the run's context with a cause.
	fail    context.CancelCauseFunc
	readers sync.WaitGroup
}

// run carries the plan out and seals its folder.
func (p *plan) run(ctx context.Context) error {
	dir := raw.Dir(p.Out, p.pair, p.arm)
	tables, err := createTables(dir)
	if err != nil {
		return err
	}
	var stolen raw.Stolen
	err = p.withCluster(ctx, dir, tables, func(ctx context.Context, c *cluster) error {
		if stolen = c.play(ctx); ctx.Err() != nil {
			return ctx.Err()
		}
		return c.settle(ctx)
	})
	if err := errors.Join(err, tables.close()); err != nil {
		return err
	}
	run := p.describe()
	run.Stolen, run.Pauses = stolen, raw.Pauses{Planned: time.Duration(p.plannedPauses.Load()), Made: time.Duration(p.madePauses.Load())}
	if p.many() {
		run.Origin = p.schedule.start
	}
	return raw.Seal(dir, run)
}

// withCluster calls use once every node is ready, and leaves no process behind.
// Logs and disks go under dir. tables may be nil.
func (p *plan) withCluster(ctx context.Context, dir string, tables *tables, use func(context.Context, *cluster) error) error {
	if p.many() {
		wait.Sleep(ctx, time.Until(p.schedule.setUp))
	} else {
		release, err := p.addressHere()
		if err != nil {
			return err
		}
		defer release()
	}
	p.introduce()
	defer proc.PinSelf(p.cores.lab)()

	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	c := &cluster{plan: p, dir: dir, fail: fail, supervisor: proc.NewSupervisor(), members: map[*seat]*member{}}
	c.recorder, c.director = &recorder{tables: tables}, newDirector(c)
	defer c.stop()
	for _, core := range p.cores.awake {
		waker, err := c.supervisor.Start(proc.Spec{Args: node.Args(node.Waker), Env: []string{"GODEBUG=asyncpreemptoff=1"}, Cores: []int{core}, Log: os.Stderr})
		if err != nil {
			return err
		}
		defer waker.Kill()
	}
	err := c.start(ctx)
	if err == nil {
		err = use(ctx, c)
	}
	if cause := context.Cause(ctx); cause != nil {
		return cause
	}
	return err
}

func (c *cluster) start(ctx context.Context) (err error) {
	logs := c.logs()
	if err := os.MkdirAll(logs, 0o755); err != nil {
		return err
	}
	if c.Profile {
		c.setup.ProfileDir = logs
	}
	for _, s := range c.local {
		m := &member{seat: s, cluster: c, dead: 1}
		if m.log, err = os.Create(filepath.Join(logs, s.Name+".log")); err != nil {
			return err
		}
		c.members[s] = m
		if s.Role == node.Controller || s.Role == node.Ledger {
			s.Dir = filepath.Join(c.disks(), s.Name)
		}
	}
	if c.hypervisors, err = c.linkHypervisors(); err == nil {
		err = c.makePausables()
	}
	if err != nil {
		return err
	}
	c.director.refresh()
	// Servers take longest, and are listed last.
	for i := range c.local {
		if err := c.members[c.local[len(c.local)-1-i]].revive(); err != nil {
			return err
		}
	}

	deadline := time.Now().Add(readyWithin)
	if c.many() {
		deadline = c.schedule.start
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if !c.setup.Bare {
		if c.servers, err = dialServers(c.plan); err != nil {
			return err
		}
		if err := c.servers.open(ctx, c.director.budget()); err != nil {
			return fmt.Errorf("the control plane did not come up (logs are in %s): %w", logs, err)
		}
	}
	for _, s := range c.local {
		select {
		case <-c.members[s].current().ready:
		case <-ctx.Done():
			return fmt.Errorf("%s was not ready in time (logs are in %s)", s.Name, logs)
		}
	}
	return nil
}

func (c *cluster) logs() string  { return filepath.Join(c.dir, "logs") }
func (c *cluster) disks() string { return filepath.Join(c.dir, "disks") }

// play runs the load and the events, and returns at the scenario's end with every fault undone.
func (c *cluster) play(ctx context.Context) (stolen raw.Stolen) {
	wait := startAfter
	if c.many() {
		wait = time.Until(c.schedule.start)
	}
	c.director.begin(mono.Now().Add(wait))
	watching, stop := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	watchers.Go(func() { c.showSeconds(watching) })
	watchers.Go(func() { stolen = c.watchStolen(watching) })
	if c.servers != nil && c.servers.operates {
		watchers.Go(func() { c.sampleStatus(watching) })
		watchers.Go(func() { c.followBudget(watching) })
	}
	c.director.run(ctx)
	stop()
	watchers.Wait()
	return stolen
}

// settle waits for the last replies and records, and reads the ledger back.
func (c *cluster) settle(ctx context.Context) error {
	deadline := time.Now().Add(settleWithin + c.Scenario.Service.TimeoutMs.Duration())
	if c.many() {
		deadline = c.schedule.settled
	}
	settling, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	c.awaitExit(settling, node.Generator)
	c.director.change(func() { c.director.dismissed = true })
	c.awaitExit(settling, node.Clients)
	c.director.change(func() { c.director.givenUp = true })
	last, cancel := context.WithTimeout(ctx, giveUpWithin)
	defer cancel()
	if c.awaitExit(last, node.Clients); last.Err() != nil && c.setup.Strategy == "" {
		return errors.New("some clients never ended, so the records that they had not got acknowledged are unknown")
	}

	deadline = time.Now().Add(readyWithin)
	if c.many() {
		wait.Sleep(ctx, time.Until(c.schedule.settled))
		deadline = c.schedule.end
		defer func() { wait.Sleep(ctx, time.Until(deadline)) }() // Other machines' nodes need this one's to answer.
	}
	reading, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	return c.readBack(reading)
}

func (c *cluster) awaitExit(ctx context.Context, role node.Role) {
	for _, m := range c.members {
		if l := m.current(); l != nil && m.Role == role {
			select {
			case <-l.Done():
			case <-ctx.Done():
			}
		}
	}
}

// stop returns when every process has gone and all its reports have been read.
func (c *cluster) stop() {
	for _, m := range c.members {
		m.freeze() // So that none sees the others die, and logs it.
	}
	var all sync.WaitGroup
	for _, m := range c.members {
		all.Go(func() { m.die(false) })
	}
	all.Wait()
	c.readers.Wait()
	c.supervisor.Close()
	c.hypervisors.close()
	for _, p := range c.pausables {
		p.release()
	}
	if c.servers != nil {
		c.servers.close()
	}
	for _, m := range c.members {
		if info, err := m.log.Stat(); m.log.Close() == nil && err == nil && info.Size() == 0 {
			_ = os.Remove(m.log.Name())
		}
	}
	_ = os.RemoveAll(c.disks()) // What the ledger held has been read back.
}
