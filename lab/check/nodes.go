package check

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
)

// process is the samples of one node, in order of time. Its kind is its name without the number.
type process struct {
	kind    string
	samples []raw.NodeSample
}

func readProcesses(rows raw.Rows[raw.NodeSample]) (processes []process, err error) {
	samples := map[string][]raw.NodeSample{}
	err = rows.Each(func(s *raw.NodeSample) { samples[s.Node] = append(samples[s.Node], *s) })
	for _, name := range slices.Sorted(maps.Keys(samples)) {
		slices.SortStableFunc(samples[name], func(a, b raw.NodeSample) int { return cmp.Compare(a.At, b.At) })
		processes = append(processes, process{strings.TrimRight(name, "-0123456789"), samples[name]})
	}
	return processes, err
}

// cores is the mean use of CPU between the samples that lie between two times.
func (p *process) cores(from, to time.Duration) float64 {
	var cpu, span time.Duration
	for i, s := range p.samples[1:] {
		if last := p.samples[i]; last.At >= from && s.At <= to {
			cpu, span = cpu+max(0, s.CPU-last.CPU), span+s.At-last.At // a restart counts from 0 again
		}
	}
	return float64(orZero(ratio(cpu.Seconds(), span.Seconds())))
}

// readNodes gives each process's peak footprint and mean CPU.
func readNodes(rows raw.Rows[raw.NodeSample]) ([]report.Node, error) {
	processes, err := readProcesses(rows)
	var nodes []report.Node
	for _, p := range processes {
		n := report.Node{Kind: p.kind, MeanCores: report.Number(p.cores(math.MinInt64, math.MaxInt64))}
		for _, s := range p.samples {
			n = larger(n, report.Node{RSSMB: report.Number(s.RSSBytes) / 1e6, HeapMB: report.Number(s.HeapBytes) / 1e6, Goroutines: s.Goroutines, Connections: s.Connections})
		}
		nodes = append(nodes, n)
	}
	return nodes, err
}

func larger(a, b report.Node) report.Node {
	return report.Node{
		Kind: a.Kind, MeanCores: max(a.MeanCores, b.MeanCores), RSSMB: max(a.RSSMB, b.RSSMB), HeapMB: max(a.HeapMB, b.HeapMB),
		Goroutines: max(a.Goroutines, b.Goroutines), Connections: max(a.Connections, b.Connections),
	}
}

func (j *Judge) reportNodes(r *report.Report) {
	if r.Mode == raw.Simulated {
		return // Its samples stand for no process.
	}
	byKind := map[string]report.Node{}
	for _, p := range j.pairs {
		for _, n := range p.nodes {
			byKind[n.Kind] = larger(n, byKind[n.Kind])
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(byKind)) {
		r.Nodes = append(r.Nodes, byKind[kind])
	}
}
