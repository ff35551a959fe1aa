package check

import (
	"maps"
	"slices"
	"strings"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
)

// readNodes gives each process's peak footprint and mean CPU, under its name
// without the number.
func readNodes(rows raw.Rows[raw.NodeSample]) ([]report.Node, error) {
	samples := map[string][]raw.NodeSample{}
	err := rows.Each(func(s *raw.NodeSample) { samples[s.Node] = append(samples[s.Node], *s) })
	var nodes []report.Node
	for name, ofNode := range samples {
		slices.SortFunc(ofNode, func(a, b raw.NodeSample) int { return int(a.At - b.At) })
		n := report.Node{Kind: strings.TrimRight(name, "-0123456789")}
		var cpu float64
		for i, s := range ofNode {
			if i > 0 {
				cpu += max(0, s.CPU-ofNode[i-1].CPU).Seconds() // a restart counts from 0 again
			}
			n = larger(n, report.Node{RSSMB: report.Number(s.RSSBytes) / 1e6, HeapMB: report.Number(s.HeapBytes) / 1e6, Goroutines: s.Goroutines, Connections: s.Connections})
		}
		n.MeanCores = orZero(ratio(cpu, (ofNode[len(ofNode)-1].At - ofNode[0].At).Seconds()))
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
