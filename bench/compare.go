package main

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/lanternfeed/ebb/bench/peers"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// recorded is every trial of the search that the settings come from.
//
//go:embed search.jsonl
var recorded []byte

type compareCmd struct {
	Lab   lab      `embed:""`
	Pairs int      `default:"3" help:"Pairs of runs for each entry."`
	Only  []string `help:"Run only these entries. replace-and-retry, the usual design, runs only if named."`
}

type result struct {
	Kind                   string         `json:"kind"`
	Harvest                report.Number  `json:"harvest"`
	Verdict                report.Verdict `json:"verdict"`
	HarvestIgnoringLatency report.Number  `json:"harvest_ignoring_latency"`
	P50Ratio               report.Number  `json:"p50_ratio"`
	WorstWindow            report.Number  `json:"worst_window"`
	Setting                peers.Setting  `json:"setting,omitzero"`
}

func (c *compareCmd) Run(ctx context.Context) error {
	loaded, err := scenario.Load(c.Lab.Scenario)
	if err != nil {
		return err
	}
	entries, err := c.entries()
	if err != nil {
		return err
	}
	results := map[string]result{}
	for _, e := range entries {
		setting, err := bestSetting(recorded, e, loaded.Name)
		if err != nil {
			return err
		}
		r, err := c.Lab.run(ctx, e.Name, setting, c.Pairs)
		if err != nil {
			return fmt.Errorf("%s: %w", e.Name, err)
		}
		results[e.Name] = result{string(e.Kind), r.Harvest, r.Verdict, r.HarvestIgnoringLatency, r.P50Ratio, r.P99Ratio.WorstWindow, setting}
		fmt.Printf("%-20s %-9s %-13s harvest %s\n", e.Name, e.Kind, r.Verdict, report.Show("%.3f", r.Harvest))
		text, err := json.MarshalIndent(results, "", "  ")
		if err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(c.Lab.Out, "compare.json"), text, 0o644); err != nil {
			return err
		}
	}
	return nil
}

const itself = "ebb"

func (c *compareCmd) entries() ([]peers.Entry, error) {
	for _, name := range c.Only {
		if _, err := peers.Find(name); err != nil && name != itself {
			return nil, fmt.Errorf("--only: %w", err)
		}
	}
	all := append([]peers.Entry{{Name: itself, Kind: itself}}, peers.Entries...)
	return slices.DeleteFunc(all, func(e peers.Entry) bool {
		if len(c.Only) == 0 {
			return e.Kind == peers.Usual
		}
		return !slices.Contains(c.Only, e.Name)
	}), nil
}

// bestSetting is an entry's best trial on this scenario or, if it was never
// searched, on steady.
func bestSetting(lines []byte, e peers.Entry, scenarioName string) (peers.Setting, error) {
	switch e.Kind {
	case itself:
		return peers.Setting{}, nil
	case peers.Usual: // No setting passes. This one fills the replicas, and waits as long as a result is of use.
		return peers.Setting{Name: e.Name, Heavy: 0.3, TimeoutMs: 100, Parts: 1}, nil
	}
	trials, err := readTrials(lines)
	if err != nil {
		return peers.Setting{}, err
	}
	best := map[string]trial{}
	for _, t := range trials {
		if old, seen := best[t.Scenario]; t.Name == e.Name && (!seen || t.beats(old)) {
			best[t.Scenario] = t
		}
	}
	for _, name := range []string{scenarioName, "steady"} {
		if t, ok := best[name]; ok {
			return t.Setting, nil
		}
	}
	return peers.Setting{}, fmt.Errorf("search.jsonl has no trial of %s", e.Name)
}
