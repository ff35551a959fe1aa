package rig

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/wire/identity"
	"github.com/lanternfeed/ebb/lab/feed"
	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/rig/proc"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// plan is one run, laid out but not started.
type plan struct {
	*Options
	pair  int
	arm   raw.Arm
	fleet *scenario.Fleet
	setup node.Setup
	// seats are the nodes of every machine, and local are this machine's.
	seats, local []*seat
	cores        coreMap
	// watch lets triggers fire, which adds to triggered.
	watch     bool
	triggered scenario.Triggered
	// schedule is nil on one machine.
	schedule *schedule
	started  time.Time
	// firstPorts has the first address of each of many machines.
	firstPorts []string
	// These sum up the pauses of steal events, in nanoseconds.
	plannedPauses, madePauses atomic.Int64
}

func (o *Options) newPlan(pair int, arm raw.Arm) (*plan, error) {
	fleet, err := o.Scenario.Size(o.Shape, o.seed(pair))
	if err != nil {
		return nil, err
	}
	p := &plan{Options: o, pair: pair, arm: arm, fleet: fleet, started: time.Now().UTC()}
	p.setup = node.Setup{
		Scenario: o.Scenario.Source, Shape: fleet.Shape, Seed: fleet.Seed, RoundTrip: o.RoundTrip,
		Zoned: len(fleet.Zones) > 1, ZoneDelay: fleet.ZoneDelay(0, len(fleet.Zones)-1),
		Timed: o.Timed, GRPC: o.GRPC, LeastLoaded: o.LeastLoaded, NoDetection: o.NoDetection, Insecure: o.Machines.Insecure, ClientProcesses: o.ClientProcesses,
		FormCells: o.FormCells, Bare: arm == raw.Bare || o.Ungated, Off: arm == raw.Control && !o.Interleave || o.Null, Config: o.Config,
		FaultyDisks: slices.ContainsFunc(o.Scenario.Events, needsFaultyDisk),
	}
	if o.Interleave {
		p.setup.InterleavedAs = arm
	}
	if arm == raw.Treated && !o.Null {
		p.setup.Strategy = o.Strategy
	}
	if o.Config == nil {
		p.setup.Config = feed.EbbConfig(fleet)
	}
	if err := o.Machines.checkLayout(fleet); err != nil {
		return nil, err
	}
	p.seats = layOut(fleet, &p.setup, &o.Machines)
	p.setup.Cluster = identity.ID{Controller: p.groupOf(node.Controller), Ledger: p.groupOf(node.Ledger)}.String()
	for _, s := range p.seats {
		if s.machine == o.Machines.Index {
			p.local = append(p.local, s)
		}
	}
	if o.many() {
		if err := p.addressMachines(); err != nil {
			return nil, err
		}
	}
	cores, err := proc.Cores()
	if o.many() { // On one machine, no device carries the packets.
		cores = mostInterruptedFirst(cores, interruptTable())
	}
	if err == nil {
		p.cores, err = assignCores(p.local, cores, fleet.Shape.HostCores, o.Timed)
	}
	return p, err
}

func needsFaultyDisk(e scenario.Event) bool {
	return e.Kind == scenario.Disk || e.How == scenario.PowerLoss || e.How == scenario.OldDisk
}

// withRole lists the seats of one role, on every machine.
func (p *plan) withRole(role node.Role) (seats []*seat) {
	for _, s := range p.seats {
		if s.Role == role {
			seats = append(seats, s)
		}
	}
	return seats
}

// describe gives the run's entry in the raw files.
func (p *plan) describe() raw.Run {
	var notes []string
	note := func(applies bool, text string) {
		if applies {
			notes = append(notes, text)
		}
	}
	note(!p.many() || p.cores.crowded, p.cores.String())
	note(p.many(), fmt.Sprintf("Run on %d machines: %s. Times between machines are only as good as their clocks.", len(p.Machines.Addrs), p.whoRunsWhat()))
	note(p.Machines.WholeCells, "Each cell is on one machine, so baseline does not cross the network. Extra work does, through the relays.")
	note(p.LeastLoaded, "Baseline is routed to the less loaded of two hosts.")
	note(p.ClientProcesses, "Each client has a process of its own.")
	note(p.FormCells, "No process names its cell, so Ebb forms them.")
	note(p.GRPC, "Baseline travels over grpc-go.")
	note(p.NoDetection, "Failure detection is switched off.")
	note(p.Config != nil, "Ebb's configuration was given, and not made from the scenario.")
	note(p.Strategy != "", "The treated run uses "+p.Strategy+" in place of Ebb's strategy.")
	note(p.Profile, "Not a standard run: every node was profiled.")
	note(p.ControlFrom != "", "Not a standard run: controls were copied from an earlier run.")
	return raw.Run{
		Pair: p.pair, Arm: p.arm, Mode: p.mode(), Null: p.Null && p.arm == raw.Treated,
		Seed: p.fleet.Seed, Shape: p.fleet.Shape, RoundTrip: p.RoundTrip, Triggered: p.triggered, LedgerNodes: len(p.withRole(node.Ledger)),
		Machine: p.Machines.Index, Machines: cmp.Or(len(p.Machines.Addrs), 1), Notes: notes, Scenario: p.Scenario.Source,
		Interleaved: p.Interleave, LogsHeld: true, Build: build(), Site: p.Machines.site(), Started: p.started,
		Variant: raw.Variant(map[string]bool{
			"least-loaded": p.LeastLoaded, "grpc": p.GRPC, "no-detection": p.NoDetection, "strategy " + p.Strategy: p.Strategy != "",
			"client-processes": p.ClientProcesses, "form-cells": p.FormCells, "profile": p.Profile, "control-from": p.ControlFrom != "",
		}, p.Config),
	}
}

// whoRunsWhat gives the range of machines that holds each kind of node.
func (p *plan) whoRunsWhat() string {
	var kinds []string
	machines := map[string][]int{}
	for _, s := range p.seats {
		kind, _, _ := strings.Cut(s.Name, "-")
		if machines[kind] == nil {
			kinds = append(kinds, kind)
		}
		machines[kind] = append(machines[kind], s.machine)
	}
	for i, kind := range kinds {
		kinds[i] = fmt.Sprintf("%s %d-%d", kind, slices.Min(machines[kind]), slices.Max(machines[kind]))
	}
	return strings.Join(kinds, ", ")
}

// groupOf names the group of a role's servers, if it has any. Many machines must agree on that without asking each other.
func (p *plan) groupOf(role node.Role) identity.Group {
	size := len(p.withRole(role))
	switch {
	case size == 0:
		return identity.Group{}
	case !p.many():
		return identity.NewGroup(size)
	}
	name := fnv.New64a()
	fmt.Fprintln(name, p.Machines.Start.Unix(), p.pair, p.arm, role)
	return identity.Group{Name: name.Sum64() | 1, Size: size}
}
