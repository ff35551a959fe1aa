// Package raw writes and reads what a lab run records. The checker sees nothing
// else.
//
// A run's folder holds run.json and one gzipped CSV file per Table. While the run
// lasts, each process writes parts of tables; Seal joins them and writes run.json
// last. Every time in a row counts from the start of the run.
package raw

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// Format is the version of a run's folder.
const Format = 1

const runFile = "run.json"

// Mode is how work was done.
type Mode string

// The modes.
const (
	Burn      Mode = "burn"
	Timed     Mode = "timed"
	Simulated Mode = "simulated"
)

// Arm is a run's part in its pair, and the name of its folder.
type Arm string

// The arms. Bare is the service with no Ebb in it, and is optional.
const (
	Control Arm = "control"
	Treated Arm = "treated"
	Bare    Arm = "bare"
)

// Treats reports whether an arm may give extra work to a request that is scheduled at a time.
// Interleaved, the treated arm has the even seconds and the control the odd ones.
func Treats(arm Arm, interleaved bool, at time.Duration) bool {
	return (arm == Treated) != (interleaved && at/time.Second%2 == 1)
}

// Variant gives Run.Variant, from the options that are in force and any configuration that was given.
func Variant(options map[string]bool, config []byte) (names []string) {
	for name, on := range options {
		if on {
			names = append(names, name)
		}
	}
	if config != nil {
		names = append(names, fmt.Sprintf("config %.8x", sha256.Sum256(config)))
	}
	slices.Sort(names)
	return names
}

// Run is what is needed to make a run's fleet, events and trace again.
type Run struct {
	// Format is set by Seal.
	Format int  `json:"format"`
	Pair   int  `json:"pair"`
	Arm    Arm  `json:"arm"`
	Mode   Mode `json:"mode"`
	// Null is set if the treated run had extra work off too.
	Null bool `json:"null,omitempty"`
	// Interleaved is set if both arms had extra work in every other second; see Treats.
	Interleaved bool `json:"interleaved,omitempty"`
	// LogsHeld is set if killed clients left their rows of Held, as those of the first release did not.
	LogsHeld bool `json:"logs_held,omitempty"`
	// Variant lists whatever was not standard about the system or the service.
	Variant []string `json:"variant,omitempty"`
	// Build and Site name a real run's program and machines, and Started is when it was laid out.
	Build   string    `json:"build,omitempty"`
	Site    string    `json:"site,omitempty"`
	Started time.Time `json:"started,omitzero"`
	// Origin is when the load began, in a run on many machines.
	Origin time.Time `json:"origin,omitzero"`
	// Seed is the pair's own, and Shape is Fleet.Shape.
	Seed  uint64         `json:"seed"`
	Shape scenario.Shape `json:"shape"`
	// RoundTrip was added to every link between two nodes.
	RoundTrip scenario.RoundTrip `json:"round_trip_ns,omitempty"`
	// Triggered is the same in all arms. Only one machine need know it.
	Triggered   scenario.Triggered `json:"triggered_ns,omitempty"`
	LedgerNodes int                `json:"ledger_nodes"`
	// Machine counts from 0 up to Machines, which may be 0 for a single machine.
	Machine  int `json:"machine"`
	Machines int `json:"machines"`
	// Notes are shown in the report: the routing, the strategy, the hardware.
	Notes  []string `json:"notes,omitempty"`
	Stolen Stolen   `json:"stolen,omitzero"`
	Pauses Pauses   `json:"pauses,omitzero"`
	// Scenario is Scenario.Source.
	Scenario string `json:"scenario"`
}

// Stolen is the time for which a virtual machine's host kept its cores waiting.
type Stolen struct {
	Total time.Duration `json:"total_ns"`
	// Worst is the most that a core of a host or of clients lost in one second: Node's, from At.
	Worst time.Duration `json:"worst_ns"`
	Node  string        `json:"node"`
	At    time.Duration `json:"at_ns"`
}

// Pauses is the time for which a real run's steal events were to pause their machines, and for which they did.
type Pauses struct {
	Planned time.Duration `json:"planned_ns"`
	Made    time.Duration `json:"made_ns"`
}

// Dir is the folder of one run under a lab's output folder.
func Dir(out string, pair int, arm Arm) string {
	return filepath.Join(out, "pair-"+strconv.Itoa(pair), string(arm))
}

// Seal finishes a run's folder, once everything that writes to it has closed or
// died. A folder without run.json is an unfinished run, which Open passes over.
func Seal(dir string, run Run) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, table := range []layout{
		layoutOf(Requests), layoutOf(Works), layoutOf(Firings), layoutOf(GateChanges), layoutOf(Records),
		layoutOf(ReadBacks), layoutOf(Resources), layoutOf(NodeSamples), layoutOf(Traffics), layoutOf(RoundTrips),
		layoutOf(Helds), layoutOf(Others), layoutOf(Payloads), layoutOf(Guards), layoutOf(Calls),
	} {
		group.Go(func() error { return table.seal(dir) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	run.Format = Format
	text, err := json.MarshalIndent(run, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, runFile), append(text, '\n'), 0o644)
}

func readRun(dir string) (Run, error) {
	var run Run
	path := filepath.Join(dir, runFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return run, err
	}
	if err := json.Unmarshal(text, &run); err != nil {
		return run, fmt.Errorf("%s: %w", path, err)
	}
	if run.Format != Format {
		return run, fmt.Errorf("%s: this version reads format %d, not %d", path, Format, run.Format)
	}
	return run, nil
}
