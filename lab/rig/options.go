// Package rig runs scenarios on real processes: it lays a fleet out on cores and
// machines, starts each node, plays the events and writes the raw files.
//
// Nodes are copies of the running program, which must call node.Intercept.
package rig

import (
	"errors"
	"fmt"
	"time"

	"github.com/lanternfeed/ebb/internal/ops/config"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// Options describe a set of paired runs. Scenario, Shape.Hosts and Out are required.
type Options struct {
	Scenario *scenario.Scenario
	Shape    scenario.Shape
	// Out is the folder for the raw files and the report. One that already holds
	// runs is refused, unless Overwrite.
	Out       string
	Overwrite bool
	// Add keeps the pairs in Out, which must be of the same options, and numbers the new ones after them.
	Add bool
	// Pairs is how many pairs to run; the default is 3. More are added while the
	// verdict is inconclusive, unless ExactPairs.
	Pairs      int
	ExactPairs bool
	// Seed, if set, replaces the scenario's.
	Seed *uint64
	// RoundTrip is added to every link between two nodes.
	RoundTrip scenario.RoundTrip

	// Timed holds virtual cores in place of burning real ones, GRPC carries
	// baseline over grpc-go, and LeastLoaded routes it to the better of two hosts.
	Timed, GRPC, LeastLoaded bool
	// ClientProcesses gives each client a process of its own.
	ClientProcesses bool
	// FormCells has no process name its cell, so that Ebb forms them. Baseline keeps to the fleet's.
	FormCells bool
	// NoDetection switches off the detection of dead and stalled gates.
	NoDetection bool
	// Null turns extra work off in both halves of each pair. Bare pairs the control
	// with the service that has no Ebb in it.
	Null, Bare bool
	// Interleave gives both halves extra work, in every other second.
	Interleave bool
	// Config, if set, is Ebb's configuration in place of the one made from the scenario.
	Config []byte

	// Strategy names what the program's node.Strategies runs in place of Ebb's in
	// the treated half. With Ungated, neither half has gates, an SDK or servers.
	Strategy string
	Ungated  bool

	// ControlFrom is the Out of an earlier run, whose controls are copied and not run again.
	ControlFrom string
	// Profile puts CPU and allocation profiles of each node beside its log.
	Profile bool

	Machines Machines
	Observer Observer

	// firstPair is the number of the first pair that this call runs.
	firstPair int
}

// Machines is the many-machine mode, in which every machine is given the same
// options but for Index. The zero value is one machine.
type Machines struct {
	// Addrs has each machine's name or address, with its first port if that is not DefaultPort.
	Addrs []string
	Index int
	// Start is when the machines begin, by their own clocks.
	Start time.Time
	// Insecure allows plain TCP off loopback.
	Insecure bool
	// Split, if set, is how many machines hold the control plane, the clients, the
	// reserved hosts and the replicas. Otherwise that follows their need of CPU.
	Split []int
	// WholeCells puts each cell's hosts and clients on one machine. The control
	// plane has the machines before those.
	WholeCells bool
}

// Observer hears how a run is going. Any field may be nil, and calls may be concurrent.
type Observer struct {
	// Step is told what the lab is doing between runs.
	Step func(text string)
	// Event is told when an event starts and ends.
	Event func(arm raw.Arm, at time.Duration, text string)
	// Second is given each second's figures.
	Second func(Second)
}

func (o Observer) step(format string, args ...any) {
	if o.Step != nil {
		o.Step(fmt.Sprintf(format, args...))
	}
}

// BadInput is an error that was found before anything was started or changed.
type BadInput struct{ error }

func badInput(format string, args ...any) error { return BadInput{fmt.Errorf(format, args...)} }

func (e BadInput) Unwrap() error { return e.error }

// ExitCode is the lab's exit status for bad input.
func (BadInput) ExitCode() int { return 2 }

const (
	defaultPairs = 3
	maxPairs     = 99
)

func (o *Options) many() bool { return len(o.Machines.Addrs) > 0 }

func (o *Options) validate() error {
	m := &o.Machines
	switch {
	case o.Pairs < 1 || o.Pairs > maxPairs:
		return fmt.Errorf("pairs: %d is not between 1 and %d", o.Pairs, maxPairs)
	case o.Timed && !o.Scenario.Service.Yields:
		return errors.New("service.yields: false needs work that burns: only real cores can be shared with a second copy of the server")
	case o.Add && o.Overwrite:
		return errors.New("add keeps the earlier runs and overwrite deletes them: choose one")
	case o.Null && o.Bare:
		return errors.New("null and bare each replace the treated run: choose one")
	case o.Interleave && (o.Bare || o.ControlFrom != "" || o.Strategy != ""):
		return errors.New("interleave runs Ebb in both halves, so it takes no bare run, earlier control or other strategy")
	case o.ControlFrom != "" && o.Scenario.HasTriggers():
		return errors.New("control-from: this scenario has triggers, so each control must replay its own treated run")
	case !o.many() && (m.Index != 0 || !m.Start.IsZero()):
		return errors.New("index and start need machines")
	case !o.many():
	case m.Index < 0 || m.Index >= len(m.Addrs):
		return fmt.Errorf("index: %d is not between 0 and %d", m.Index, len(m.Addrs)-1)
	case m.Start.IsZero():
		return errors.New("start: many machines need a time to start at")
	case time.Since(m.Start) > time.Second:
		return fmt.Errorf("start: %s has passed", m.Start.UTC().Format(time.RFC3339))
	case o.Scenario.HasTriggers():
		return errors.New("trigger: not built for many machines, where none sees all the requests")
	case o.ControlFrom != "":
		return errors.New("control-from: not built for many machines")
	}
	if _, err := config.Parse(o.Config); err != nil {
		return fmt.Errorf("config: %w", err)
	}
	return o.RoundTrip.Validate()
}

func (o *Options) mode() raw.Mode {
	if o.Timed {
		return raw.Timed
	}
	return raw.Burn
}

func (o *Options) seed(pair int) uint64 {
	if o.Seed != nil {
		return *o.Seed + uint64(pair)
	}
	return o.Scenario.Seed + uint64(pair)
}
