package lanternfeed

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb/gate"
	pb "github.com/lanternfeed/ebb/lanternfeed/proto/lanternfeed/v1"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// HostConfig describes one serving host, feature shard or replica. They all run the same code.
type HostConfig struct {
	// Listen is the address for baseline calls. The default is any free loopback port.
	Listen string
	Wire   Wire
	// Cores is how many calls run at once. The default is 1.
	Cores int
	Costs Costs
	// Timed holds a virtual core for a call's cost instead of burning a real one.
	Timed bool
	// Gate configures the host's gate. Nil is a host with no Ebb in it.
	Gate *gate.Config
	// Store makes it run every call to its end, even one that its caller has given up.
	Store bool
	// Poll, if set, is called between slices of burning. With no gate and no spare
	// thread, that is the host's chance to queue calls as they arrive.
	Poll func()
	// Paused, if set, says for how long the process's machine has been paused so far. A call that
	// has begun gets no further while it is stopped, and goes on while it is asleep.
	Paused func() (stopped, asleep time.Duration)
	// Batch, if its Max is set, makes it a model server. Neither that nor a store has a Gate.
	Batch Batch
	// Intercept, if set, wraps every call to the baseline address, as a limiter of the service's own would.
	Intercept grpc.UnaryServerInterceptor
	// Seed decides which calls misreply.
	Seed uint64
	// OnExtra, if set, is called when a piece of extra work leaves its core for
	// good. It is called concurrently and must not block.
	OnExtra func(ExtraWork)
}

// ExtraWork is one call of an extra plan that got onto a core.
type ExtraWork struct {
	Request    uint64
	Plan       ranking.Plan
	Stage      Stage
	Part       int // from 1
	Start      time.Time
	CPU        time.Duration // time on the core, whatever the host's speed
	Candidates int           // extra candidates generated, so zero outside Upstream
	Finished   bool
	Bytes      int      // of the call and, if it finished, its answer
	Caller     net.Addr // the other end of the call's connection
	Gated      bool     // it came through the gate
}

// Host serves Lanternfeed's stages: baseline's first come, first served, and extra
// work through its gate. An extra plan's call that arrives on the baseline address
// queues like baseline, as it would in a service without Ebb.
type Host struct {
	*Faults
	cfg      HostConfig
	gate     *gate.Gate
	listener listener
	// batcher is nil unless the host is a model server.
	batcher  *batcher
	stop     func()
	running  sync.WaitGroup
	cores    cores
	calls    atomic.Int32 // on the baseline address, running or waiting
	draining atomic.Bool
}

// StartHost starts serving. The gate announces itself once it can take work,
// unless it is configured to stand by.
func StartHost(cfg HostConfig) (*Host, error) {
	cfg.Cores = cmp.Or(cfg.Cores, 1)
	h := &Host{Faults: newFaults(cfg.Seed), cfg: cfg, cores: newCores(cfg.Cores)}
	if cfg.Gate != nil {
		if err := h.startGate(*cfg.Gate); err != nil {
			return nil, fmt.Errorf("start gate: %w", err)
		}
	}
	var err error
	if h.listener, err = cfg.Wire.listen(cmp.Or(cfg.Listen, "127.0.0.1:0"), cfg.Intercept); err != nil {
		h.closeGate()
		return nil, fmt.Errorf("listen for baseline: %w", err)
	}
	pb.RegisterFeedServiceServer(h.listener, service{host: h})
	var open context.Context
	if open, h.stop = context.WithCancel(context.Background()); cfg.Batch.Max > 0 {
		h.startBatcher(open)
	}
	h.running.Go(func() { _ = h.listener.serve() }) // Frontends route round a host that stops serving.
	return h, nil
}

func (h *Host) startBatcher(ctx context.Context) {
	h.batcher = &batcher{Batch: h.cfg.Batch, host: h, ctx: ctx, calls: make(chan *batchCall), gathering: make(chan struct{}, 1)}
	for core := range h.cfg.Cores {
		h.running.Go(func() { h.batcher.serve(core) })
	}
}

func (h *Host) startGate(cfg gate.Config) (err error) {
	standby := cfg.Standby
	cfg.Standby, cfg.Cores, cfg.NoInterceptors = true, h.cfg.Cores, true
	if h.gate, err = gate.New(cfg); err != nil {
		return err
	}
	pb.RegisterFeedServiceServer(h.gate, service{host: h, gated: true})
	if !standby {
		h.gate.Ready()
	}
	return nil
}

// Addr returns the address for baseline calls.
func (h *Host) Addr() string { return h.listener.addr.String() }

// Gate returns the host's gate, or nil if it has none.
func (h *Host) Gate() *gate.Gate { return h.gate }

// Drain refuses new calls, so that frontends take them elsewhere, and returns
// when those in hand are done or ctx ends.
func (h *Host) Drain(ctx context.Context) error {
	h.draining.Store(true)
	if h.gate != nil {
		h.gate.Drain(ctx)
	}
	tick := time.NewTicker(time.Millisecond)
	defer tick.Stop()
	for h.calls.Load() > 0 {
		select {
		case <-tick.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Close stops the host at once and resets its connections.
func (h *Host) Close() {
	h.stop()
	h.listener.stop()
	h.running.Wait()
	h.closeGate()
}

func (h *Host) closeGate() {
	if h.gate != nil {
		h.gate.Close()
	}
}
