// Package check judges paired runs from what they recorded.
//
// It trusts the system under test for nothing that it can work out for itself: it
// makes the trace again to find missing replies and true values, and computes
// every ranking again. It imports none of Ebb's decision code.
package check

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// MaxPairs is the number of pairs at which a close latency count is settled by
// its point estimate.
const MaxPairs = 9

// Dir judges the runs in one or more output folders, and writes report.json and
// report.html in the first. An error means that the files could not be judged.
func Dir(outs ...string) (*report.Report, error) { return DirWith(Companions{}, outs...) }

// DirWith is Dir with more companions, which the first folder remembers once they are found to fit.
func DirWith(more Companions, outs ...string) (*report.Report, error) {
	companions, err := readCompanions(outs[0])
	if err == nil {
		err = companions.join(more, outs[0])
	}
	if err != nil {
		return nil, err
	}
	j, notes, err := readDirs(outs...)
	if err != nil {
		return nil, err
	}
	if run := j.pairs[0].run; companions != (Companions{}) && (run.Mode == raw.Simulated || run.Null || run.Interleaved) {
		return nil, errors.New("only an ordinary run on real processes has companions")
	}
	w, err := companions.call(j, outs[0])
	if err == nil && more != (Companions{}) {
		err = companions.save(outs[0])
	}
	if err != nil {
		return nil, err
	}
	r := j.reportWith(w)
	r.Notes = append(r.Notes, notes...)
	if err := j.traceSlow(r, j.read); err != nil {
		return nil, err
	}
	return r, r.Save(outs[0])
}

// readDirs gives a note for each pair that it leaves out.
func readDirs(outs ...string) (j *Judge, notes []string, err error) {
	pairs, err := raw.Open(outs...)
	if err != nil {
		return nil, nil, err
	}
	j = &Judge{read: pairs}
	for _, pair := range pairs {
		if err := j.Add(pair); err != nil {
			return nil, nil, err
		}
	}
	for _, number := range raw.Begun(outs...) {
		if !slices.ContainsFunc(pairs, func(p raw.Pair) bool { return p.Control.Run.Pair == number }) {
			notes = append(notes, fmt.Sprintf("Pair %d was begun and not finished, and is left out. A node may have crashed: see its logs.", number))
		}
	}
	return j, notes, nil
}

// Judge pools pairs of one scenario. It keeps about 10 bytes a request. The zero
// Judge is ready, and is not safe for concurrent use.
type Judge struct {
	pairs []*findings
	// read holds the pairs that came from folders, and unheld the stretches of the last report that did not hold.
	read   []raw.Pair
	unheld []stretch
}

// Add reads a pair, several of its tables at once, and keeps nothing of its rows.
func (j *Judge) Add(pair raw.Pair) error {
	if pair.Control == nil || pair.Treated == nil && pair.Bare == nil {
		return errors.New("a pair needs a control run, and a treated or a bare one")
	}
	found, err := examine(pair)
	if err == nil && len(j.pairs) > 0 && (!found.run.SameSetup(j.pairs[0].run) || found.run.Null != j.pairs[0].run.Null) {
		err = fmt.Errorf("its scenario, size, mode, round trip or interleaving is not that of pair %d", j.pairs[0].run.Pair)
	}
	if err == nil && slices.ContainsFunc(j.pairs, func(p *findings) bool { return p.run.Seed == found.run.Seed }) {
		err = fmt.Errorf("another pair has seed %d, so its requests would count twice", found.run.Seed)
	}
	if err != nil {
		return fmt.Errorf("pair %d: %w", pair.Control.Run.Pair, err)
	}
	j.pairs = append(j.pairs, found)
	return nil
}

// Report judges the pairs so far, of which there must be at least one.
func (j *Judge) Report() *report.Report { return j.reportWith(witnesses{}) }

func (j *Judge) reportWith(w witnesses) *report.Report {
	first := j.pairs[0]
	f, s := first.fleet, first.fleet.Scenario
	r := &report.Report{
		Format: report.Format, Scenario: s.Name, Story: s.Story, Mode: first.run.Mode, Null: first.run.Null, Interleaved: first.run.Interleaved,
		Hosts: f.Shape.Hosts, HostCores: f.Shape.HostCores, Clients: f.Clients, Pairs: len(j.pairs), PeakRPS: f.PeakRPS,
		DurationS: float64(s.DurationS), WarmupS: float64(s.WarmupS),
		Promises: map[report.Promise]report.Status{}, Evidence: map[report.Promise]string{},
	}
	for _, p := range j.pairs {
		r.Seeds = append(r.Seeds, p.run.Seed)
		r.Requests += len(p.latency.treated)
	}
	tests := j.judgeLatency(r)
	unsliced := testsOf(tests, everyRequest)
	if r.Interleaved {
		j.judgeInterleaved(r)
	} else {
		j.unheld = j.unheldStretches(tests)
	}
	j.judgeFailures(r)
	j.compareFailures(r)
	j.judgePurity(r)
	j.judgeDecay(r)
	j.judgeDurability(r)
	j.judgeCap(r)
	decide(r)
	r.Attempted = j.attempted()
	if r.Mode != raw.Simulated && !r.Interleaved {
		j.weighNoise(r, w)
	}
	j.reportHarvest(r)
	j.reportLosses(r)
	j.reportRefusals(r)
	j.reportEvents(r, unsliced)
	j.reportNodes(r)
	j.reportCost(r)
	j.reportNotes(r)
	j.judgeExpectations(r, &s.Expect, tests)
	r.Timelines = j.timelines(unsliced)
	j.reportZones(r, tests)
	j.reportGuards(r)
	return r
}

func rule(r *report.Report, p report.Promise, status report.Status, format string, args ...any) {
	r.Promises[p], r.Evidence[p] = status, fmt.Sprintf(format, args...)
}

func decide(r *report.Report) {
	r.Verdict = report.Pass
	for _, status := range r.Promises {
		if status == report.Broken {
			r.Verdict, r.WantsMorePairs = report.Fail, false
			return
		}
		if status == report.Inconclusive {
			r.Verdict = report.Undecided
		}
	}
}

// beyondSimulation reports whether a promise went untested because it needs real rankings or disks.
func beyondSimulation(r *report.Report, p report.Promise) bool {
	return r.Mode == raw.Simulated && r.Promises[p] == report.NotExercised && (p == report.Purity || p == report.Durability)
}

func (j *Judge) judgeExpectations(r *report.Report, expect *scenario.Expect, tests []*pooled) {
	r.Expectations, r.Checks = report.Met, []report.Check{}
	if r.Null || r.Interleaved {
		return
	}
	r.HarvestMin = expect.HarvestMin
	harvest := r.Harvest
	if slices.ContainsFunc(expect.Checks, func(c scenario.Check) bool { return c.Metric == scenario.BrokenS }) {
		harvest = r.HarvestIgnoringLatency
	}
	if expect.HarvestMin != nil && float64(harvest) < *expect.HarvestMin {
		r.Misses = append(r.Misses, fmt.Sprintf("harvest is %.3f, and should be at least %g", harvest, *expect.HarvestMin))
	}
	for _, p := range report.Promises {
		if expect.Promises[string(p)] == string(report.Hold) && r.Promises[p] != report.Hold && !beyondSimulation(r, p) {
			r.Misses = append(r.Misses, fmt.Sprintf("%s should be shown to hold, and is %s", p, r.Promises[p]))
		}
	}
	for i := range expect.Checks {
		c := j.judgeCheck(i, &expect.Checks[i], r.HarvestCounts(), tests)
		r.Checks = append(r.Checks, c)
		if !c.OK {
			r.Misses = append(r.Misses, fmt.Sprintf("%s %s is %s, and should be %s (%s)", c.Metric, c.Scope, report.Show("%.3f", c.Value), c.Bounds(), c.Why))
		}
	}
	if len(r.Misses) > 0 {
		r.Expectations = report.Missed
	}
}
