package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"

	"github.com/lanternfeed/ebb/bench/peers"
	"github.com/lanternfeed/ebb/lab/report"
)

// comparedScenarios are those that each entry's one setting must suit.
const comparedScenarios = "steady,deep-rich,mass-reclaim,bottleneck-shift,wide-store,real-models"

type suiteCmd struct {
	Lab       lab      `embed:""`
	Scenarios []string `default:"${scenarios}" help:"Scenario files, or built-in scenarios' names."`
	Pairs     int      `default:"3" help:"Pairs of runs for each entry."`
	Only      []string `help:"Run only these entries."`
}

func (c *suiteCmd) Run(ctx context.Context) error {
	rows := map[string][]result{}
	for _, name := range c.Scenarios {
		one := compareCmd{Scenario: name, Lab: c.Lab, Pairs: c.Pairs, Only: c.Only}
		one.Lab.Out = filepath.Join(c.Lab.Out, filepath.Base(name))
		results, err := one.compare(ctx)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		for entry, r := range results {
			rows[entry] = append(rows[entry], r)
		}
	}
	return printSuite(os.Stdout, c.Scenarios, rows)
}

// printSuite takes each entry's results, in the order of the scenarios.
func printSuite(out io.Writer, scenarios []string, rows map[string][]result) error {
	type means struct{ harvest, ignoringLatency report.Number }
	var own, best means
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for _, name := range scenarios {
		fmt.Fprint(table, "\t", filepath.Base(name))
	}
	fmt.Fprintln(table, "\tmean (latency ignored)")
	for _, entry := range slices.Sorted(maps.Keys(rows)) {
		var m means
		fmt.Fprint(table, entry)
		for _, r := range rows[entry] {
			fmt.Fprintf(table, "\t%.3f (%.3f) %s", r.Harvest, r.HarvestIgnoringLatency, r.Verdict)
			m.harvest += r.Harvest / report.Number(len(scenarios))
			m.ignoringLatency += r.HarvestIgnoringLatency / report.Number(len(scenarios))
		}
		fmt.Fprintf(table, "\t%.3f (%.3f)\n", m.harvest, m.ignoringLatency)
		if entry == itself {
			own = m
		} else if rows[entry][0].Kind == string(peers.Peer) {
			best = means{max(best.harvest, m.harvest), max(best.ignoringLatency, m.ignoringLatency)}
		}
	}
	if rows[itself] != nil && best.ignoringLatency > 0 {
		fmt.Fprintf(table, "Ebb's mean is %.2f times the best peer's, or %.2f with latency ignored.\n", own.harvest/best.harvest, own.ignoringLatency/best.ignoringLatency)
	}
	return table.Flush()
}
