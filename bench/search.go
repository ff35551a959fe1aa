package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"github.com/lanternfeed/ebb/bench/peers"
	"github.com/lanternfeed/ebb/lab/report"
)

type searchCmd struct {
	Lab       lab      `embed:""`
	Name      string   `required:"" help:"The peer or ablation. The search starts from its present setting."`
	Scenarios []string `default:"${scenarios}" help:"The scenarios that the one setting must suit."`
}

// trial is one setting's results, on one pair of each scenario.
type trial struct {
	peers.Setting
	Runs []run `json:"runs"`
}

type run struct {
	Scenario string `json:"scenario"`
	// Harvest is with the latency gate ignored.
	Harvest report.Number `json:"harvest"`
	// P99 and UntouchedP50 are the whole run's ratios. One pair's windows are too noisy to steer by.
	P99          report.Number `json:"p99"`
	UntouchedP50 report.Number `json:"untouched_p50"`
}

// score is the mean harvest, less a steep charge for latency past the gates. A
// zero for each miss would leave the search no slope to follow.
func (t trial) score() (sum float64) {
	const limit, charge = 1.10, 2
	for _, r := range t.Runs {
		sum += float64(r.Harvest - charge*max(0, r.P99-limit, r.UntouchedP50-limit))
	}
	return sum / float64(len(t.Runs))
}

// knob is one number of a setting, and the factor by which a step moves it.
type knob struct {
	of   func(*peers.Setting) *float64
	step float64
}

var knobs = []knob{
	{func(s *peers.Setting) *float64 { return &s.Wait }, 1.1},
	{func(s *peers.Setting) *float64 { return &s.Shards }, 1.5},
	{func(s *peers.Setting) *float64 { return &s.Serving }, 1.5},
	{func(s *peers.Setting) *float64 { return &s.Replicas }, 1.2},
	{func(s *peers.Setting) *float64 { return &s.Store }, 1.3},
	{func(s *peers.Setting) *float64 { return &s.SlowRead }, 1.3},
	{func(s *peers.Setting) *float64 { return &s.Fill }, 1.5},
	{func(s *peers.Setting) *float64 { return &s.PartMs }, 2},
	{func(s *peers.Setting) *float64 { return &s.DeepPartMs }, 2},
	{func(s *peers.Setting) *float64 { return &s.AgeMs }, 4},
	{func(s *peers.Setting) *float64 { return &s.LeanMs }, 3},
	{func(s *peers.Setting) *float64 { return &s.HopMs }, 1.5},
	{func(s *peers.Setting) *float64 { return &s.Depth }, 1.5},
}

// climb moves one knob at a time, up or down, for as long as that helps, until
// none does. A knob at zero is one that the entry does not use.
func climb(start peers.Setting, try func(peers.Setting) (trial, error)) (trial, error) {
	best, err := try(start)
	tried := map[peers.Setting]bool{start: true}
	for before := (peers.Setting{}); err == nil && before != best.Setting; {
		before = best.Setting
		for _, k := range knobs {
			for _, factor := range []float64{k.step, 1 / k.step} {
				for helps := true; helps; {
					next := best.Setting
					*k.of(&next) = math.Round(*k.of(&next)*factor*1000) / 1000
					if tried[next] {
						break
					}
					tried[next] = true
					t, err := try(next)
					if err != nil {
						return best, err
					}
					if helps = t.score() > best.score(); helps {
						best = t
					}
				}
			}
		}
	}
	return best, err
}

func (c *searchCmd) Run(ctx context.Context) error {
	if _, err := peers.Find(c.Name); err != nil {
		return err
	}
	c.Lab.controls = map[string]string{}
	trials := 0
	best, err := climb(peers.Settings[c.Name], func(setting peers.Setting) (trial, error) {
		trials++
		t := trial{Setting: setting}
		for i, name := range c.Scenarios {
			r, err := c.Lab.run(ctx, name, filepath.Join(fmt.Sprint("trial-", trials), fmt.Sprint(i)), setting, 1)
			if err != nil {
				return t, fmt.Errorf("%s: %w", name, err)
			}
			t.Runs = append(t.Runs, run{r.Scenario, r.HarvestIgnoringLatency, r.P99Ratio.Whole, r.Latency.UntouchedP50Ratio})
		}
		return t, json.NewEncoder(os.Stdout).Encode(t)
	})
	if len(best.Runs) == len(c.Scenarios) {
		fmt.Fprintf(os.Stderr, "best, with a score of %.3f: %v\n", best.score(), best.Setting)
	}
	return err
}
