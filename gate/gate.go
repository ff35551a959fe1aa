// Package gate is Ebb's server side. A Gate runs extra work on the CPU that
// baseline is not using, and takes it off when baseline arrives.
//
// Register the same services on the gate as on the server, tell the gate of each
// baseline call (ebbgrpc and ebbhttp do), and call Yield between slices of work:
//
//	g, err := gate.New(gate.Config{Pool: "features", Relays: relays, Interceptors: interceptors})
//	server := grpc.NewServer(append(ebbgrpc.ServerOptions(g), grpc.ChainUnaryInterceptor(interceptors...))...)
//	pb.RegisterFeaturesServer(server, impl)
//	pb.RegisterFeaturesServer(g, impl)
package gate

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/failure"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/netpoll"
	"github.com/lanternfeed/ebb/internal/base/owncpu"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/control/peer"
	"github.com/lanternfeed/ebb/internal/host/admission"
	"github.com/lanternfeed/ebb/internal/host/sched"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	"github.com/lanternfeed/ebb/internal/wire/link"
)

// Gate admits and schedules one server's extra work. It is safe for concurrent use.
type Gate struct {
	failures failure.Tally
	strays   extra.Strays
	escapes  extra.Escapes
	// stragglers has the plans whose handlers return without their calls.
	stragglers extra.Stragglers
	sleep      func(time.Duration) // for a hold of their first answers
	cfg        Config
	host       sched.Config // as of the start
	procs      atomic.Int64
	addr       string
	services   lanewire.Services
	acceptor   lanewire.Acceptor
	meter      *meter.Gate
	load       *sched.Load
	census     *census
	slots      *admission.Slots // nil without Config.Slots

	surroundings surroundings

	// What the scheduler last said, for paths that must not take mu.
	next   atomic.Int64 // a mono.Time
	quiet  atomic.Bool
	held   atomic.Int32 // jobs
	shared atomic.Bool  // with baseline

	out     link.Outbox
	wake    wait.Signal
	closed  chan struct{}
	runners runners
	loops   sync.WaitGroup

	mu       sync.Mutex // guards the rest; frames are only queued under it
	sched    *sched.Scheduler
	timer    *time.Timer
	lanes    map[uint64]*dispatcher
	lastLane uint64
	jobs     map[sched.Key]*job
	expires  mono.Time
	size     size
	leaving  bool // changed under life too
	off      bool
	// opportunistic is as the last lease said.
	opportunistic bool

	life    sync.Mutex // guards session and shut; taken before mu
	session *peer.GateSession
	shut    bool
}

// New starts a gate. It does not wait for the network, and admits nothing until it holds a lease.
func New(cfg Config) (*Gate, error) {
	cfg.Cell = cmp.Or(cfg.Cell, os.Getenv("EBB_CELL"))
	cfg.Zone = spelling.Key(cmp.Or(cfg.Zone, os.Getenv("EBB_ZONE")))
	cfg.Version = strings.TrimSpace(cmp.Or(cfg.Version, os.Getenv("EBB_MODEL_VERSION")))
	if err := cfg.validate(); err != nil {
		return nil, err
	}
	listener, err := cfg.Transport.Listen(cfg.Listen)
	if err != nil {
		return nil, fmt.Errorf("gate: Listen: %w", err)
	}
	cfg.Pool, cfg.Cell = spelling.Key(cfg.Pool), spelling.Key(cfg.Cell)
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())
	procs := runtime.GOMAXPROCS(0)
	if cfg.Slots == 0 {
		followCores(procs)
	}
	has := ownCPUs()
	size := cfg.size(usable(procs), has)
	g := &Gate{
		cfg: cfg, host: size.beside, size: size,
		addr: cmp.Or(cfg.Advertise, listener.Addr().String()), meter: meter.NewGate(),
		wake: wait.NewSignal(), closed: make(chan struct{}), timer: time.NewTimer(0), sleep: time.Sleep,
		lanes: map[uint64]*dispatcher{}, jobs: map[sched.Key]*job{},
	}
	g.host.Seed = rand.Uint64()
	g.procs.Store(int64(procs))
	g.runners.next, g.runners.closed = make(chan func()), g.closed
	g.host.ID, g.host.Pool, g.host.Shard, g.host.Version = rand.Uint64()|1, cfg.Pool, cfg.Shard, cfg.Version
	g.host.CPU, g.host.Timed = owncpu.Used, !g.host.Unsliced
	if cfg.Beside != nil {
		g.host.CPU, g.host.Sight = nil, cfg.Beside.Sight
	}
	g.host.Admits = func(plan string) bool { return g.escapes.Admit(plan) == nil }
	g.services.Interceptors, g.services.Stats, g.services.Refusal = cfg.Interceptors, cfg.StatsHandlers, cfg.refusal()
	g.sched = sched.New(mono.Now(), g.host, effects{g}, g.meter)
	g.load = g.sched.Load()
	g.census = newCensus(g.load, g.nudge)
	if cfg.Slots > 0 {
		g.slots = admission.New(cfg.Slots)
	}
	if g.host.KeepFree == g.host.Cores {
		cfg.Logger.Warn("ebb gate: the CPU quota is too small for extra work beside baseline", "cpus", has.given, "least", leastQuota)
	}
	// On one core, collecting makes slices long, and the scheduler sees that by itself.
	if procs > 1 && cfg.Cores != 1 && !g.host.Unsliced {
		g.loops.Go(g.watchHeap)
	}
	if cfg.Cores == 0 && !g.host.Unsliced {
		g.loops.Go(g.followQuota)
	}
	g.loops.Go(g.dispatch)
	g.loops.Go(func() { g.acceptor.Serve(listener, g.serve) })
	if !cfg.Standby {
		g.Ready()
	}
	return g, nil
}

// Addr is the address that the gate announces.
func (g *Gate) Addr() string { return g.addr }

// Ready announces a gate that was started on Standby.
func (g *Gate) Ready() {
	g.life.Lock()
	defer g.life.Unlock()
	if g.session != nil || g.shut || len(g.cfg.Relays) == 0 {
		return
	}
	g.session = peer.StartGate(peer.GateConfig{
		ID: g.host.ID, Relays: g.cfg.Relays, Transport: g.cfg.Transport, Logger: g.cfg.Logger,
		Pool: g.cfg.Pool, Shard: g.cfg.Shard, Cell: g.cfg.Cell, Zone: g.cfg.Zone, Addr: g.addr, Cores: g.host.Cores, CoresNow: g.cores,
		Report: g.report, OnGrant: g.granted, Running: g.running, Runs: g.runs,
	})
	if g.leaving {
		g.session.Notice(true)
	}
}

// running reports whether a handler of extra work has yet to return, even one that was cancelled.
func (g *Gate) running() bool {
	if g.cfg.Running != nil && g.cfg.Running() || g.runsAnyPlan() {
		return true
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.jobs) > 0 || len(g.strays.Plans()) > 0
}

// runs is running for the handlers of one plan, or of one zone's requests.
func (g *Gate) runs(in lease.Scope) bool {
	if g.runsAnyPlan() {
		return true
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	work := g.strays.Marks()
	for _, j := range g.jobs {
		work = append(work, extra.Mark{Plan: j.Plan, Zone: j.Zone, FinishBy: mono.Time(j.FinishBy)})
	}
	now := mono.Now()
	return slices.ContainsFunc(work, func(m extra.Mark) bool {
		if in.Zone == "" {
			return spelling.Same(m.Plan, in.Plan)
		}
		// Clients and relays of 0.4 name no zone. Their work never ceases, so only what is overdue counts.
		return spelling.Same(m.Zone, in.Zone) || m.Zone == "" && now > m.FinishBy
	})
}

func (g *Gate) runsAnyPlan() bool { return g.cfg.RunningAnyPlan != nil && g.cfg.RunningAnyPlan() }

func (g *Gate) granted(grant lease.Grant) {
	g.step(func(now mono.Time) {
		g.expires, g.opportunistic = grant.Expires, grant.Opportunistic
		g.sched.Grant(now, grant)
	})
}

// SetOff is the local switch, which needs no controller. Off drops all extra work at once.
func (g *Gate) SetOff(off bool) {
	g.step(func(now mono.Time) {
		g.off = off
		g.sched.SetOff(now, off)
	})
}

// Close drops all extra work and leaves the pool. Baseline calls may go on.
func (g *Gate) Close() error {
	g.life.Lock()
	defer g.life.Unlock()
	if g.shut {
		return nil
	}
	g.shut = true
	g.acceptor.Close()
	if g.session != nil {
		g.step(g.sched.WriteOff)
		g.session.Flush()
		g.session.Close()
	}
	close(g.closed)
	g.loops.Wait()
	return nil
}

// step runs f on the scheduler, and sends what it has to tell.
func (g *Gate) step(f func(now mono.Time)) {
	defer g.out.Flush()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.stepLocked(f)
}

func (g *Gate) stepLocked(f func(now mono.Time)) {
	changes := g.load.Changes()
	now := mono.Now()
	f(now)
	g.fitLocked(now)
	g.licenseLocked(now)
	g.quiet.Store(g.sched.Quiet())
	g.held.Store(int32(g.sched.Jobs()))
	g.shared.Store(g.sched.ServesBaseline())
	switch {
	case g.host.Unsliced || g.sched.Share(now) == 0:
	case g.procs.Load() == 1:
		inBaseline.keepPolling(g.expires, g.sched.IdleShare())
	case g.sched.Shared() > 0:
		inBaseline.keepNapping(g.expires)
	}
	if next := g.sched.Next(); g.next.Swap(int64(next)) != int64(next) {
		g.timer.Reset(next.Sub(now))
	}
	// A baseline call that came or went meanwhile may have gone by the old room.
	if room := int64(g.sched.Room()); room < g.census.room.Swap(room) && g.load.Changes() != changes {
		g.nudge()
	}
}

// nudge has the scheduler advanced soon, on another goroutine. If the dispatcher finds no P, that is a job's at its next Yield.
func (g *Gate) nudge() {
	g.next.Store(0)
	g.wake.Raise()
}

func (g *Gate) dispatch() {
	for {
		select {
		case <-g.wake:
		case <-g.timer.C:
			g.next.Store(0) // so that the timer is set again even for the same instant
		case <-g.closed:
			return
		}
		// While baseline had every P, its next calls lay unread. The core that it has just left is theirs.
		if procs := int(g.procs.Load()); procs > 1 && !g.host.Unsliced && g.load.InFlight() == procs-1 {
			netpoll.Poll(mono.Now(), widePoll)
		}
		g.step(g.sched.Advance)
	}
}
