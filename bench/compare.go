package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lanternfeed/ebb/bench/peers"
	"github.com/lanternfeed/ebb/lab/report"
)

type compareCmd struct {
	Scenario    string   `arg:"" help:"A scenario file, or a built-in scenario's name."`
	ControlFrom string   `help:"Reuse the controls of an earlier lab run of this scenario."`
	Lab         lab      `embed:""`
	Pairs       int      `default:"3" help:"Pairs of runs for each entry."`
	Set         string   `placeholder:"JSON" help:"Change these fields of each entry's setting, as in {\"wait\": 0.8}."`
	Only        []string `help:"Run only these entries. replace-and-retry, the usual design, runs only if named."`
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
	_, err := c.compare(ctx)
	return err
}

func (c *compareCmd) compare(ctx context.Context) (map[string]result, error) {
	c.Lab.controls = map[string]string{c.Scenario: c.ControlFrom}
	entries, err := c.entries()
	if err != nil {
		return nil, err
	}
	results := map[string]result{}
	for _, e := range entries {
		setting := peers.Settings[e.Name]
		if c.Set != "" && e.Name != itself {
			changes := json.NewDecoder(strings.NewReader(c.Set))
			changes.DisallowUnknownFields()
			if err := changes.Decode(&setting); err != nil {
				return nil, fmt.Errorf("--set: %w", err)
			}
		}
		r, err := c.Lab.run(ctx, c.Scenario, e.Name, setting, c.Pairs)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", e.Name, err)
		}
		results[e.Name] = result{string(e.Kind), r.Harvest, r.Verdict, r.HarvestIgnoringLatency, r.P50Ratio, r.P99Ratio.WorstWindow, setting}
		fmt.Printf("%-20s %-9s %-13s harvest %s\n", e.Name, e.Kind, r.Verdict, report.Show("%.3f", r.Harvest))
		text, err := json.MarshalIndent(results, "", "  ")
		if err != nil {
			return nil, err
		}
		if err := os.WriteFile(filepath.Join(c.Lab.Out, "compare.json"), text, 0o644); err != nil {
			return nil, err
		}
	}
	return results, nil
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
