// Package swarm measures the control plane at scale on one machine. Real
// controller and relay processes serve real client and gate sessions, thousands
// to a process, on loopback sockets. No extra work is done, except by the one service that Options.Served adds.
package swarm

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/controller"
	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/control/fanout"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/config"
	"github.com/lanternfeed/ebb/lab/rig/proc"
	"github.com/lanternfeed/ebb/transport"
)

// The sizes that a swarm may have.
const (
	MaxClients = 500_000
	MinGates   = 10
	MaxGates   = directory.MaxGates
	MaxRecords = 2_000_000
	MaxRate    = 1000
	MaxServed  = 10_000

	peersPerRelay = 2000
)

// Options sizes a swarm.
type Options struct {
	Clients, Gates int
	// Relays defaults to one for every 2,000 peers, and at least two.
	Relays int
	// StandIns leaves one real relay, with its share of real sessions. The other relays and their peers
	// are stand-ins, which the controllers cannot tell from real ones, and which take far less CPU.
	StandIns bool
	Shape
	// Rate is the requests a second of each client, if there are stand-ins. Zero means one.
	Rate float64
	// Served adds a service that really serves so many requests a second, through the SDK, the real relay and a gate.
	Served float64
	// Strict fails the run if any lease lapses after the start and before the controllers are all killed.
	Strict bool
	// Records is how many outcomes the clients record a second, in all. With none
	// there is no ledger.
	Records float64
	// Steady is how long the undisturbed cluster is measured for.
	Steady time.Duration
	// Steps names the steps to take after that. Nil means all.
	Steps []string
	// PartArgs are the arguments that make this program call Part.
	PartArgs []string
	Progress func(text string)
}

// Validate fills in the defaults, and reports what is wrong.
func (o *Options) Validate() error {
	peers := o.Clients + o.Gates
	if o.Relays == 0 {
		o.Relays = max(2, (peers+peersPerRelay-1)/peersPerRelay)
	}
	if o.Steps == nil {
		o.Steps = o.stepNames()
	}
	for _, name := range o.Steps {
		if !slices.Contains(o.stepNames(), name) {
			return fmt.Errorf("steps: %q is not one of %v", name, o.stepNames())
		}
	}
	switch {
	case o.Clients < 1 || o.Clients > MaxClients:
		return fmt.Errorf("clients: must be from 1 to %d", MaxClients)
	case o.Gates < MinGates || o.Gates > MaxGates:
		return fmt.Errorf("gates: must be from %d to %d", MinGates, MaxGates)
	case o.Relays > controller.MaxRelays || (o.Relays-1)*fanout.DefaultMaxPeers < peers:
		return fmt.Errorf("relays: must be at most %d, and all but one must have room for %d peers, at %d each", controller.MaxRelays, peers, fanout.DefaultMaxPeers)
	case !(o.Records >= 0 && o.Records <= MaxRecords):
		return fmt.Errorf("records: must be from 0 to %d", MaxRecords)
	case o.StandIns && (o.real().Gates < MinGates || o.real().Clients < 1):
		return fmt.Errorf("stand-ins: each relay needs at least %d gates and one client", MinGates)
	case o.Services < 0 || o.Services >= config.MaxServices:
		return fmt.Errorf("services: must be at most %d, since each has a cap and all share one more", config.MaxServices-1)
	case o.Plans < 0 || o.Plans > choose.MaxPlans:
		return fmt.Errorf("plans: must be at most %d", choose.MaxPlans)
	case o.Segments < 0 || o.Segments > config.MaxSegments:
		return fmt.Errorf("segments: must be at most %d", config.MaxSegments)
	case !(o.Rate >= 0 && o.Rate <= MaxRate):
		return fmt.Errorf("rate: must be from 0 to %d", MaxRate)
	case !(o.Served >= 0 && o.Served <= MaxServed) || o.Served > 0 && !o.StandIns:
		return fmt.Errorf("served: must be from 0 to %d, and needs stand-ins", MaxServed)
	case o.Strict && !o.StandIns:
		return errors.New("strict: needs stand-ins")
	case o.Steady < time.Second:
		return errors.New("steady: must be at least 1s")
	}
	if _, err := config.Parse([]byte(configuration(*o))); err != nil {
		return fmt.Errorf("plans: so many for each service do not fit a configuration: %w", err)
	}
	return nil
}

// real is the part of the swarm that is made of real processes and sessions.
func (o *Options) real() Options {
	part := *o
	if o.StandIns {
		part.Clients, part.Gates, part.Relays = o.Clients/o.Relays, o.Gates/o.Relays, 1
	}
	return part
}

// Figure is one measurement.
type Figure struct {
	Step  string  `json:"step"`
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	Unit  string  `json:"unit"`
}

// run is a swarm being measured.
type run struct {
	cluster
	admin   *admin.Client
	crowd   *crowd // nil until stand-ins run
	step    string
	lapsed  bool // a real session's lease has, in this step
	figures []Figure
}

// Run starts a swarm, takes it through its steps, and leaves nothing behind. If
// a step fails, it returns the figures so far, and keeps the processes' log.
func Run(ctx context.Context, o Options) (_ []Figure, err error) {
	if err := o.Validate(); err != nil {
		return nil, err
	}
	r := &run{cluster: cluster{o: o}}
	if r.cores, err = proc.Cores(); err != nil {
		return nil, err
	}
	if r.dir, err = os.MkdirTemp("", "ebb-swarm"); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(r.dir)) }()
	if r.log, err = os.Create(filepath.Clean(r.dir) + ".log"); err != nil {
		return nil, err
	}
	defer func() {
		if r.log.Close(); err == nil || ctx.Err() != nil {
			os.Remove(r.log.Name())
		} else {
			err = fmt.Errorf("%s: %w (the processes' log is %s)", r.step, err, r.log.Name())
		}
	}()
	r.layOut()
	defer proc.PinSelf(r.cores)()
	if r.admin, err = admin.Dial(transport.Config{}, addrs(r.controllers)); err != nil {
		return nil, err
	}
	defer r.admin.Close()
	r.supervisor = proc.NewSupervisor()
	defer r.supervisor.Close()
	defer kill(slices.Concat(r.servers(), r.hosts, r.replicas, r.clients, r.served)...)

	err = r.takeSteps(ctx)
	return r.figures, err
}

func (r *run) takeSteps(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx) // It ends the stand-ins.
	defer cancel()
	o := r.o
	for i, s := range o.allSteps() {
		if i >= compulsory && !slices.Contains(o.Steps, s.name) {
			continue
		}
		if r.step = s.name; o.Progress != nil {
			o.Progress(s.name + ": " + s.story)
		}
		watched := r.watchCrowd(ctx, i > 0 && s.name != "decay")
		if err := errors.Join(s.take(r, ctx), watched()); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) note(name string, value float64, unit string) {
	r.figures = append(r.figures, Figure{Step: r.step, Name: name, Value: value, Unit: unit})
}
