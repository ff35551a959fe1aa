package raw

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// Recording is everything that one run recorded, on disk or in memory.
type Recording struct {
	Run         Run
	Requests    Rows[Request]
	Works       Rows[Work]
	Firings     Rows[Firing]
	GateChanges Rows[GateChange]
	Records     Rows[Record]
	ReadBacks   Rows[ReadBack]
	Resources   Rows[Resource]
	NodeSamples Rows[NodeSample]
	Traffics    Rows[Traffic]
	RoundTrips  Rows[RoundTrip]
	Helds       Rows[Held]
	Others      Rows[Other]
	Payloads    Rows[Payload]
	Guards      Rows[Guard]
	Calls       Rows[Call]
}

// Save writes r as a sealed run under a lab's output folder.
func (r *Recording) Save(out string) error {
	dir := Dir(out, r.Run.Pair, r.Run.Arm)
	err := errors.Join(
		Save(Requests, dir, r.Requests), Save(Works, dir, r.Works), Save(Firings, dir, r.Firings),
		Save(GateChanges, dir, r.GateChanges), Save(Records, dir, r.Records), Save(ReadBacks, dir, r.ReadBacks),
		Save(Resources, dir, r.Resources), Save(NodeSamples, dir, r.NodeSamples),
		Save(Traffics, dir, r.Traffics), Save(RoundTrips, dir, r.RoundTrips), Save(Helds, dir, r.Helds),
		Save(Others, dir, r.Others), Save(Payloads, dir, r.Payloads), Save(Guards, dir, r.Guards), Save(Calls, dir, r.Calls))
	if err != nil {
		return err
	}
	return Seal(dir, r.Run)
}

// Pair is the runs that share a seed. It has Control, and Treated or Bare or both.
type Pair struct {
	Control, Treated, Bare *Recording
}

// Open finds the finished pairs in output folders, in order. It looks in each
// folder and in its subfolders, and merges the runs of several machines. Rows
// are read only when asked for.
func Open(outs ...string) ([]Pair, error) {
	found := map[int]map[Arm][]string{}
	for _, out := range outs {
		if _, err := os.Stat(out); err != nil {
			return nil, err
		}
		for _, path := range findInPairs(out, "/*/"+runFile) {
			dir := filepath.Join(out, filepath.Dir(path))
			run, err := readRun(dir)
			if err != nil {
				return nil, err
			}
			if found[run.Pair] == nil {
				found[run.Pair] = map[Arm][]string{}
			}
			found[run.Pair][run.Arm] = append(found[run.Pair][run.Arm], dir)
		}
	}
	var pairs []Pair
	for _, number := range slices.Sorted(maps.Keys(found)) {
		control, err1 := openRun(found[number][Control])
		treated, err2 := openRun(found[number][Treated])
		bare, err3 := openRun(found[number][Bare])
		if err := errors.Join(err1, err2, err3); err != nil {
			return nil, err
		}
		if control != nil && (treated != nil || bare != nil) {
			pairs = append(pairs, Pair{control, treated, bare})
		}
	}
	if len(pairs) == 0 {
		return nil, fmt.Errorf("no finished pair in %v: expected pair-N/control/%s and pair-N/treated/%[2]s", outs, runFile)
	}
	return pairs, nil
}

// findInPairs matches a pattern below the pairs' folders, in out and in its subfolders.
func findInPairs(out, pattern string) []string {
	here, _ := fs.Glob(os.DirFS(out), "pair-*"+pattern) // the patterns are valid
	below, _ := fs.Glob(os.DirFS(out), "*/pair-*"+pattern)
	return slices.Concat(here, below)
}

// openRun merges the folders that the machines wrote for one run. With no
// folders there is no run.
func openRun(dirs []string) (merged *Recording, err error) {
	machines := map[int]bool{}
	for _, dir := range dirs {
		run, err := readRun(dir)
		if err != nil {
			return nil, err
		}
		if merged == nil {
			merged = &Recording{
				Run: run, Requests: Read(Requests, dirs...), Works: Read(Works, dirs...), Firings: Read(Firings, dirs...),
				GateChanges: Read(GateChanges, dirs...), Records: Read(Records, dirs...), ReadBacks: Read(ReadBacks, dirs...),
				Resources: Read(Resources, dirs...), NodeSamples: Read(NodeSamples, dirs...), Traffics: Read(Traffics, dirs...), RoundTrips: Read(RoundTrips, dirs...),
				Helds: Read(Helds, dirs...), Others: Read(Others, dirs...), Payloads: Read(Payloads, dirs...), Guards: Read(Guards, dirs...),
				Calls: Read(Calls, dirs...),
			}
		}
		if !run.SameSetup(merged.Run) || run.Seed != merged.Run.Seed || machines[run.Machine] {
			return nil, fmt.Errorf("%s and %s are not two machines' shares of one run", dirs[0], dir)
		}
		if machines[run.Machine] = true; run.Build != merged.Run.Build {
			merged.Run.Build = ""
		}
		if len(machines) > 1 {
			merged.Run.Pauses = Pauses{merged.Run.Pauses.Planned + run.Pauses.Planned, merged.Run.Pauses.Made + run.Pauses.Made}
		}
		if len(run.Triggered) > len(merged.Run.Triggered) {
			merged.Run.Triggered = run.Triggered
		}
	}
	if merged != nil {
		for m := range merged.Run.Machines {
			if !machines[m] {
				return nil, fmt.Errorf("%s: the share of machine %d of %d is missing", dirs[0], m, merged.Run.Machines)
			}
		}
	}
	return merged, nil
}

// SameSetup reports whether two runs may be judged together.
func (r Run) SameSetup(other Run) bool {
	return r.Scenario == other.Scenario && r.Shape == other.Shape && r.Mode == other.Mode && r.RoundTrip == other.RoundTrip && r.Interleaved == other.Interleaved
}
