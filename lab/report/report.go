// Package report holds the checker's findings, and writes them as JSON, as a web
// page and as text.
package report

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"github.com/lanternfeed/ebb/internal/ops/chart"
	"github.com/lanternfeed/ebb/lab/raw"
)

// Format is the version of report.json.
const Format = 1

// Number is a figure that may have no value, which JSON shows as null.
type Number = chart.Number

// Worst is the greatest of the numbers that have a value.
func Worst(numbers ...Number) Number {
	most := chart.None()
	for _, n := range numbers {
		if n > most || !most.Known() {
			most = n
		}
	}
	return most
}

// Verdict is about the promises and the cap.
type Verdict string

// The verdicts.
const (
	Pass      Verdict = "pass"
	Fail      Verdict = "fail"
	Undecided Verdict = "inconclusive"
)

// Status is the result of one gate.
type Status string

// The statuses.
const (
	Hold         Status = "hold"
	Broken       Status = "broken"
	Inconclusive Status = "inconclusive"
	NotExercised Status = "not_exercised"
)

// Promise names a gate.
type Promise string

// The gates.
const (
	Latency    Promise = "latency"
	NoFailures Promise = "no_failures"
	Purity     Promise = "purity"
	Decay      Promise = "decay"
	Durability Promise = "durability"
	Cap        Promise = "cap"
)

// Promises lists the gates in the order in which they are shown.
var Promises = []Promise{Latency, NoFailures, Purity, Decay, Durability, Cap}

// The values of Report.Expectations.
const (
	Met    = "met"
	Missed = "missed"
)

// Report is everything that the checker found. Figures are pooled over pairs.
type Report struct {
	Format   int      `json:"format"`
	Scenario string   `json:"scenario"`
	Story    string   `json:"story"`
	Verdict  Verdict  `json:"verdict"`
	Mode     raw.Mode `json:"mode"`
	// Null is set if no run had extra work on, so that only the rig is judged.
	Null bool `json:"null"`
	// Interleaved is set if both halves had extra work in every other second. "Treated" then means the on seconds, and there is no harvest.
	Interleaved bool     `json:"interleaved"`
	Hosts       int      `json:"hosts"`
	HostCores   int      `json:"host_cores"`
	Clients     int      `json:"clients"`
	Pairs       int      `json:"pairs"`
	Seeds       []uint64 `json:"seeds"`
	// Requests counts those scheduled in the treated runs.
	Requests  int       `json:"requests"`
	PeakRPS   float64   `json:"peak_rps"`
	DurationS float64   `json:"duration_s"`
	WarmupS   float64   `json:"warmup_s"`
	RoundTrip RoundTrip `json:"round_trip"`

	Promises map[Promise]Status `json:"promises"`
	// Evidence says in a sentence why each promise has its status.
	Evidence map[Promise]string `json:"evidence"`
	// WantsMorePairs is set if another pair could settle an inconclusive verdict.
	WantsMorePairs bool `json:"wants_more_pairs"`

	P99Ratio struct {
		Whole       Number `json:"whole"`
		WorstWindow Number `json:"worst_window"`
		// Interleaved is gate 1 of this run, if it is interleaved, or else of its interleaved companion. The interval is at 90%.
		Interleaved         Number    `json:"interleaved"`
		InterleavedInterval [2]Number `json:"interleaved_interval"`
	} `json:"p99_ratio"`
	P50Ratio Number         `json:"p50_ratio"`
	Latency  LatencyDetails `json:"latency"`
	Failures Failures       `json:"failures"`
	// Noise is nil unless the run is real and ordinary.
	Noise *Noise `json:"noise,omitempty"`

	// Harvest is 0 unless HarvestCounts. HarvestIgnoringLatency is 0 only if
	// another gate is broken. These and what follows count from the warm-up's end.
	Harvest                Number        `json:"harvest"`
	HarvestIgnoringLatency Number        `json:"harvest_ignoring_latency"`
	HarvestByPair          []Number      `json:"harvest_by_pair"`
	Attempted              Number        `json:"attempted"`
	Coverage               Number        `json:"coverage"`
	WastedShare            Number        `json:"wasted_share"`
	Plans                  []PlanUse     `json:"plans"`
	Resources              []ResourceUse `json:"resources"`
	// Losses is nil in an interleaved run.
	Losses Losses `json:"losses"`
	// IdleWhileRefusing is the share of requests that got no plan while idle cores could have finished one in time.
	IdleWhileRefusing Number    `json:"idle_while_refusing"`
	Refusals          []Refusal `json:"refusals,omitempty"`
	// PaidShare is the CPU that workers logged for enhanced replies, on hosts that may
	// run those stages, over the replies' true cost. It counts from the start.
	PaidShare Number `json:"paid_share"`

	ShedMs   Number `json:"shed_ms"`
	RecoverS Number `json:"recover_s"`
	DecayS   Number `json:"decay_s"`
	// CapUse is the most drawn in any 5 s, over the 6 s' worth that the gate allows.
	CapUse  Number  `json:"cap_use"`
	Records Records `json:"records"`
	Cost    Cost    `json:"cost"`
	Events  []Event `json:"events"`
	Nodes   []Node  `json:"nodes,omitempty"`
	Zones   []Zone  `json:"zones,omitempty"`
	Others  []Other `json:"others,omitempty"`
	// Guards has the longest stretch first.
	Guards []Guard `json:"guards"`

	HarvestMin   *float64 `json:"harvest_min,omitempty"`
	Checks       []Check  `json:"checks"`
	Expectations string   `json:"expectations"`
	// Misses says what made Expectations Missed.
	Misses []string `json:"misses,omitempty"`
	Notes  []string `json:"notes,omitempty"`

	// SlowRequests appear only in SlowFile.
	SlowRequests []SlowRequest `json:"-"`
	// Timelines appear only in the web page.
	Timelines Timelines `json:"-"`
}

// RoundTrip is how far apart the nodes were.
type RoundTrip struct {
	AddedMs Number `json:"added_ms"`
	// The median that resulted in each half, for a call from a client to a host that asks for no work.
	ControlMs Number `json:"control_ms"`
	TreatedMs Number `json:"treated_ms"`
}

// Cost is what extra work takes from machines that do none of it, after the warm-up.
type Cost struct {
	// FrontEndCPURatio is the clients' CPU over the control's.
	FrontEndCPURatio Number `json:"front_end_cpu_ratio"`
	// ControlPlaneCores is the CPU of all controllers, relays and ledger nodes.
	ControlPlaneCores Number `json:"control_plane_cores"`
	// FrontEndMessages is, by plan, the frames that a client sends and receives for a served reply, beyond baseline's.
	FrontEndMessages map[string]Number `json:"front_end_messages"`
	// FrontEndMessagesPerRequest is all frames beyond the control's, those of failed attempts and records too, over all requests.
	FrontEndMessagesPerRequest Number `json:"front_end_messages_per_request"`
	// These are the shares of extra work's payload bytes that left a zone, and that passed through a relay.
	CrossZoneShare  Number `json:"cross_zone_share"`
	RelayBytesShare Number `json:"relay_bytes_share"`
	// AddedCores is all the CPU that Ebb adds outside the plans' own work, and DeliveredCores the work that reached replies.
	AddedCores     Number      `json:"added_cores"`
	AddedBy        *AddedCores `json:"added_cores_by,omitempty"`
	DeliveredCores Number      `json:"delivered_cores"`
}

// AddedCores is Cost.AddedCores by kind of process. Servers and sidecars count whole, and the others by what they use beyond the control's.
type AddedCores struct {
	Servers   Number `json:"servers"`
	FrontEnds Number `json:"front_ends"`
	Sidecars  Number `json:"sidecars"`
	Gates     Number `json:"gates"`
}

// Failures counts errors, timeouts and missing replies.
type Failures struct {
	Control int `json:"control"`
	Treated int `json:"treated"`
	// OnlyTreated counts the requests that failed in the treated half and not in the control.
	OnlyTreated int `json:"only_treated"`
	// Some requests were inside a front end when an event killed it. They are counted apart, and
	// ExcessInHand is how many more of them the wait for extra work left there.
	ControlInHand int `json:"control_in_hand"`
	TreatedInHand int `json:"treated_in_hand"`
	ExcessInHand  int `json:"excess_in_hand"`
	// Overheld counts the treated ones that had outlived both their baseline and their cutoff by over 5 ms.
	Overheld int `json:"overheld"`
	// Overdue are those in hand that were over 5 ms older than 1.10 times the control's p99.
	ControlOverdue int `json:"control_overdue"`
	TreatedOverdue int `json:"treated_overdue"`
	// Interleaved is nil unless the run is.
	Interleaved *InterleavedFailures `json:"interleaved,omitempty"`
}

// LatencyDetails is what lies behind the latency gate.
type LatencyDetails struct {
	Control Quantiles `json:"control"`
	Treated Quantiles `json:"treated"`
	// Bare is the service with no Ebb in it, if that was run, and ControlBesideBare
	// the control in the same pairs.
	Bare              *Quantiles `json:"bare,omitempty"`
	ControlBesideBare *Quantiles `json:"control_beside_bare,omitempty"`
	// UntouchedP50Ratio is gate 3: the requests that attempted nothing.
	UntouchedP50Ratio Number `json:"untouched_p50_ratio"`
	// BrokenS counts the broken 5 s windows, of all requests or of the slice that has most.
	BrokenS int `json:"broken_s"`
	// VoidShare is the share of windows in which the rig itself lagged.
	VoidShare Number `json:"void_share"`
	// Tests counts every window, gate and slice, and Unbounded those in which the
	// control's own p99 is a failure. Worst holds those nearest to broken.
	Tests     int           `json:"tests"`
	Unbounded int           `json:"unbounded"`
	Worst     []LatencyTest `json:"worst"`
	// Slow says where the time went in the windows that did not hold.
	Slow []SlowStretch `json:"slow,omitempty"`
	// Interleaved has the three gates of an interleaved run, in place of Worst.
	Interleaved []InterleavedGate `json:"interleaved,omitempty"`
}

// Quantiles are of latency, in milliseconds.
type Quantiles struct {
	P50Ms Number `json:"p50_ms"`
	P99Ms Number `json:"p99_ms"`
}

// LatencyTest is gate 1 or 2 in one window: Over of Requests passed the limit.
type LatencyTest struct {
	Gate   int    `json:"gate"`
	Window string `json:"window"`
	// Slice is the group, zone or other endpoint whose requests were taken alone, if any.
	Slice    string `json:"slice,omitempty"`
	Requests int    `json:"requests"`
	Over     int    `json:"over"`
	LimitMs  Number `json:"limit_ms"`
	// Ratio is the p99 over the control's.
	Ratio  Number `json:"ratio"`
	Status Status `json:"status"`
}

// PlanUse sets one plan beside the oracle's use of it. Shares of requests are of
// all requests, and harvests are of the oracle's whole value.
type PlanUse struct {
	Plan           string `json:"plan"`
	Attempted      Number `json:"attempted"`
	Coverage       Number `json:"coverage"`
	OracleCoverage Number `json:"oracle_coverage"`
	Harvest        Number `json:"harvest"`
	OracleHarvest  Number `json:"oracle_harvest"`
	DeliveredCores Number `json:"delivered_cores"`
	WastedCores    Number `json:"wasted_cores"`
	OracleCores    Number `json:"oracle_cores"`
	// Reasons counts the SDK's reasons among the requests that attempted the plan.
	Reasons map[string]int `json:"reasons"`
}

// ResourceUse is a resource's mean use, in cores.
type ResourceUse struct {
	Name           string `json:"name"`
	SpareCores     Number `json:"spare_cores"`
	DeliveredCores Number `json:"delivered_cores"`
	WastedCores    Number `json:"wasted_cores"`
	OracleCores    Number `json:"oracle_cores"`
}

// Records counts outcomes, each once however often it was sent.
type Records struct {
	Sent         int `json:"sent"`
	Acknowledged int `json:"acknowledged"`
	// Lost were acknowledged, and some ledger node lacks them or holds another value.
	Lost       int `json:"lost"`
	Duplicated int `json:"duplicated"`
	// Late were not acknowledged within 30 s of the ledger being healthy.
	Late int `json:"late"`
}

// Event is one occurrence, with its times in the first pair.
type Event struct {
	// Index is the event's position in the scenario. Its repeats share it.
	Index  int     `json:"index"`
	Kind   string  `json:"kind"`
	What   string  `json:"what"`
	StartS float64 `json:"start_s"`
	EndS   float64 `json:"end_s"`
	// P99Ratio is the worse of the seconds after its start and its end.
	P99Ratio Number `json:"p99_ratio"`
	ShedMs   Number `json:"shed_ms"`
	RecoverS Number `json:"recover_s"`
}

// Node is the most that any process of one kind used in a treated run.
type Node struct {
	Kind        string `json:"kind"`
	MeanCores   Number `json:"mean_cores"`
	RSSMB       Number `json:"rss_mb"`
	HeapMB      Number `json:"heap_mb"`
	Goroutines  int    `json:"goroutines"`
	Connections int    `json:"connections"`
}

// Check is the result of one of the scenario's checks. One whose metric has no
// value, such as a ratio to nothing, is not OK.
type Check struct {
	Metric string   `json:"metric"`
	Value  Number   `json:"value"`
	OK     bool     `json:"ok"`
	Min    *float64 `json:"min,omitempty"`
	Max    *float64 `json:"max,omitempty"`
	// Scope is the window and the filters, in words.
	Scope string `json:"scope"`
	Why   string `json:"why"`
}

// ExitCode is the lab's exit status: 0 pass, 1 fail, 3 inconclusive, and 4 for a
// pass that missed an expectation.
func (r *Report) ExitCode() int {
	switch {
	case r.Verdict == Fail:
		return 1
	case r.Verdict == Undecided:
		return 3
	case r.Expectations == Missed:
		return 4
	default:
		return 0
	}
}

// Save writes report.json, report.html and SlowFile in dir.
func (r *Report) Save(dir string) error {
	text, err := json.MarshalIndent(r, "", "  ")
	var page bytes.Buffer
	if err := errors.Join(err, r.WriteHTML(&page), os.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	return errors.Join(
		r.saveSlow(filepath.Join(dir, SlowFile)),
		os.WriteFile(filepath.Join(dir, "report.json"), append(text, '\n'), 0o644),
		os.WriteFile(filepath.Join(dir, "report.html"), page.Bytes(), 0o644))
}
