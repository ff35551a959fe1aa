package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"

	"github.com/lanternfeed/ebb/bench/peers"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

type searchCmd struct {
	Lab  lab    `embed:""`
	Name string `required:"" help:"The peer or ablation."`
}

// trial is one setting's result on one pair.
type trial struct {
	peers.Setting
	Scenario     string        `json:"scenario"`
	DurationS    float64       `json:"duration_s,omitzero"` // zero is the whole scenario
	Mode         string        `json:"mode"`
	ControlP99Ms report.Number `json:"control_p99_ms"`
	// Passes is true if the run passed, or if it was inconclusive and no window's p99 was over the limit.
	Passes bool `json:"passes"`
	// Harvest is with the latency gate ignored.
	Harvest     report.Number `json:"harvest"`
	WorstWindow report.Number `json:"worst_window"`
}

// beats prefers a setting that passes, and then the harvest or, among failures, the nearer miss.
func (t trial) beats(u trial) bool {
	switch {
	case t.Passes != u.Passes:
		return t.Passes
	case t.Passes:
		return t.Harvest > u.Harvest
	}
	return t.WorstWindow < u.WorstWindow
}

// search climbs one setting at a time, from a cautious start.
type search struct {
	try  func(peers.Setting) (trial, error)
	best trial
	err  error
}

// climb repeats a change for as long as it helps, and reports whether it ever did.
func (s *search) climb(most int, change func(*peers.Setting)) (helped bool) {
	for range most {
		next := s.best.Setting
		if change(&next); s.err != nil || next == s.best.Setting {
			break
		}
		var t trial
		if t, s.err = s.try(next); s.err != nil || !t.beats(s.best) {
			break
		}
		s.best, helped = t, true
	}
	return helped
}

func (s *search) run(name string, kind peers.Kind) {
	const cautiousMs = 20
	if s.best, s.err = s.try(peers.Setting{Name: name, Heavy: 0.35, TimeoutMs: cautiousMs, Parts: 2}); s.err != nil {
		return
	}
	p99 := float64(s.best.ControlP99Ms)
	s.climb(1, func(x *peers.Setting) { x.TimeoutMs = math.Round(0.65 * p99) })
	s.climb(4, func(x *peers.Setting) { x.TimeoutMs += math.Round(0.12 * p99) })
	deepStep := 0.15
	if kind == peers.Peer {
		deepStep = 0.03 // With no gate, deep work takes its CPU from baseline.
		if !s.climb(1, func(x *peers.Setting) { x.Parts = 4 }) {
			s.climb(1, func(x *peers.Setting) { x.Parts = 1 })
		}
	}
	s.climb(4, func(x *peers.Setting) { x.Deep = min(x.Deep+deepStep, 1-x.Heavy) })
	if !s.climb(3, func(x *peers.Setting) { x.Heavy = min(x.Heavy*1.35, 1-x.Deep) }) {
		s.climb(2, func(x *peers.Setting) { x.Heavy /= 1.25 })
	}
}

func passes(r *report.Report) bool {
	const limit = 1.10
	return r.Verdict == report.Pass || r.Verdict != report.Fail && r.P99Ratio.WorstWindow <= limit
}

func (c *searchCmd) Run(ctx context.Context) error {
	entry, err := peers.Find(c.Name)
	if err != nil {
		return err
	}
	loaded, err := scenario.Load(c.Lab.Scenario)
	if err != nil {
		return err
	}
	trials := 0
	s := search{try: func(setting peers.Setting) (trial, error) {
		trials++
		r, err := c.Lab.run(ctx, fmt.Sprint("trial-", trials), setting, 1)
		if err != nil {
			return trial{}, err
		}
		t := trial{setting, loaded.Name, c.Lab.Duration, string(r.Mode), r.Latency.Control.P99Ms, passes(r), r.HarvestIgnoringLatency, r.P99Ratio.WorstWindow}
		return t, json.NewEncoder(os.Stdout).Encode(t)
	}}
	s.run(entry.Name, entry.Kind)
	return s.err
}
