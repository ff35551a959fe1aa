package check

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternfeed/ebb/lab/oracle"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// overhead is the shares of a resource's cores that its hosts' processes use beyond the calls' declared work.
type overhead struct {
	// baseline is that of the control, and extra what the treated half uses on top.
	baseline, extra float64
}

// hostClocks is the CPU clocks of the processes that run on hosts' cores in one run.
type hostClocks struct {
	all []*hostClock
	// doesWork holds, by host, the one of them that does its extra work.
	doesWork []*hostClock
}

type hostClock struct {
	process
	host int
	// work is the extra work that began before each sample, and after the last one.
	work []time.Duration
}

func (c *hostClock) isSidecar() bool { return c.kind == "proxy" || c.kind == "twin" }

func readHostClocks(run *raw.Recording, f *scenario.Fleet) (*hostClocks, error) {
	processes, err := readProcesses(run.NodeSamples)
	hosts := map[string]int{}
	for _, h := range f.Hosts {
		hosts[h.Name] = h.Index
	}
	clocks := &hostClocks{doesWork: make([]*hostClock, len(f.Hosts))}
	for _, p := range processes {
		name := p.samples[0].Node
		c := &hostClock{process: p, work: make([]time.Duration, len(p.samples)+1)}
		host, known := hosts[name]
		if c.isSidecar() || c.kind == "copy" { // These are named for their host's index.
			number, err := strconv.Atoi(strings.TrimPrefix(name, c.kind+"-"))
			host, known = number, err == nil && number >= 0 && number < len(f.Hosts)
		}
		if !known {
			continue
		}
		if c.host, clocks.all = host, append(clocks.all, c); c.kind == "copy" || !c.isSidecar() && clocks.doesWork[host] == nil {
			clocks.doesWork[host] = c
		}
	}
	return clocks, err
}

func (cs *hostClocks) charge(w *raw.Work) {
	if c := cs.doesWork[w.Host]; c != nil {
		i, _ := slices.BinarySearchFunc(c.samples, w.Start+w.CPU/2, func(s raw.NodeSample, at time.Duration) int { return int(s.At - at) })
		c.work[i] += w.CPU
	}
}

// cores is the mean use beyond extra work between two times. It leaves out samples that a restart lies between.
func (c *hostClock) cores(from, to time.Duration) float64 {
	var cpu, span time.Duration
	for i, s := range c.samples[1:] {
		if last := c.samples[i]; last.At >= from && s.At <= to && s.CPU >= last.CPU {
			cpu, span = cpu+s.CPU-last.CPU-c.work[i+1], span+s.At-last.At
		}
	}
	return float64(orZero(ratio(cpu.Seconds(), span.Seconds())))
}

func (p *pair) readClocks(halves []*half) error {
	var err1, err2 error
	p.controlClocks, err1 = readHostClocks(halves[0].Recording, p.fleet)
	p.treatedClocks, err2 = readHostClocks(halves[1].Recording, p.fleet)
	return errors.Join(err1, err2)
}

// measureOverheads follows the reading of the work.
func (p *pair) measureOverheads() {
	s, resources := p.fleet.Scenario, oracle.ResourcesOf(p.fleet)
	// cores is by resource. A sidecar is Ebb's own, so even what it uses in the control is added.
	cores := func(clocks *hostClocks, sidecars bool) (sum float64, each []float64) {
		each = make([]float64, resources.Count())
		for _, c := range clocks.all {
			if used := c.cores(s.WarmupS.Duration(), s.DurationS.Duration()); c.isSidecar() == sidecars {
				host := &p.fleet.Hosts[c.host]
				each[resources.Of(host)] += used * host.Speed
				sum += used
			}
		}
		return sum, each
	}
	controlSum, control := cores(p.controlClocks, false)
	treatedSum, treated := cores(p.treatedClocks, false)
	sidecarSum, sidecars := cores(p.treatedClocks, true)
	p.gateCores, p.sidecarCores = treatedSum-controlSum, sidecarSum

	p.overheads = make([]overhead, resources.Count())
	if p.run.Mode == raw.Timed || p.run.Interleaved {
		return // A virtual core pays for nothing but the work, and neither interleaved half is a control.
	}
	for r := range p.overheads {
		var capacity, demand, span float64
		for n := range p.seconds {
			u, weight := &p.seconds[n].resources[r], p.measured(n)
			capacity, demand, span = capacity+weight*u.Capacity, demand+weight*u.Baseline, span+weight
		}
		if capacity > 0 {
			p.overheads[r] = overhead{max(0, control[r]*span-demand) / capacity, max(0, treated[r]+sidecars[r]-control[r]) * span / capacity}
		}
	}
}
