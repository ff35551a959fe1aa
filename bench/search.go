package main

import (
	"bytes"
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
	Lab    lab    `embed:""`
	Name   string `required:"" help:"The peer or ablation."`
	Resume bool   `help:"Do not repeat the trials that are in search.jsonl."`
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

func readTrials(lines []byte) (trials []trial, err error) {
	for line := range bytes.Lines(lines) {
		var t trial
		if err := json.Unmarshal(line, &t); err != nil {
			return nil, fmt.Errorf("search.jsonl: %w", err)
		}
		trials = append(trials, t)
	}
	return trials, nil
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
	// richest is the trial with the most harvest, whether or not it passed.
	richest trial
	err     error
}

// step tries a setting, and reports whether it is the best so far.
func (s *search) step(x peers.Setting) (t trial, best bool) {
	if t, s.err = s.try(x); s.err != nil {
		return t, false
	}
	if t.Harvest > s.richest.Harvest {
		s.richest = t
	}
	if best = t.beats(s.best); best {
		s.best = t
	}
	return t, best
}

// climb repeats a change for as long as it helps, and reports whether it ever did.
func (s *search) climb(most int, change func(*peers.Setting)) (helped bool) {
	for range most {
		next := s.best.Setting
		if change(&next); s.err != nil || next == s.best.Setting {
			break
		}
		if _, best := s.step(next); !best {
			break
		}
		helped = true
	}
	return helped
}

// rescue shortens the timeout of a setting that gained more than the best but
// failed, until it passes or has lost its lead. Climbing never gives one thing up for another.
func (s *search) rescue(stepMs float64) {
	for t := s.richest; s.err == nil && !t.Passes && t.Harvest > s.best.Harvest && t.TimeoutMs > stepMs; {
		t.TimeoutMs -= stepMs
		t, _ = s.step(t.Setting)
	}
}

func (s *search) run(name string, kind peers.Kind) {
	const cautiousMs = 20
	if s.best, s.err = s.try(peers.Setting{Name: name, Heavy: 0.35, TimeoutMs: cautiousMs, Parts: 2}); s.err != nil {
		return
	}
	p99 := float64(s.best.ControlP99Ms)
	s.climb(1, func(x *peers.Setting) { x.TimeoutMs = math.Round(0.65 * p99) })
	stepMs := math.Round(0.12 * p99)
	s.climb(4, func(x *peers.Setting) { x.TimeoutMs += stepMs })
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
	s.rescue(stepMs)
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
	earlier, err := readTrials(recorded)
	if err != nil {
		return err
	}
	trials := 0
	s := search{try: func(setting peers.Setting) (trial, error) {
		trials++
		for _, t := range earlier {
			if c.Resume && t.Setting == setting && t.Scenario == loaded.Name && t.DurationS == c.Lab.Duration && t.Mode == c.Lab.Work {
				return t, nil
			}
		}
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
