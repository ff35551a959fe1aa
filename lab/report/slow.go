package report

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

// SlowFile, beside the report, has a row for each of Report.SlowRequests.
const SlowFile = "slow-requests.csv"

// shownStretches is how many the text lists.
const shownStretches = 5

// Phase is a part of a request's latency.
type Phase int

// The phases. Those of calls are summed over baseline's stages.
const (
	// PickedUp is the time until the first call is sent, and InClient that between two calls.
	PickedUp Phase = iota
	InClient
	// ToHost lasts until the host's process sees a call, so it includes the time for which that lay unread.
	ToHost
	// Queued is the wait for a core, behind other calls of baseline.
	Queued
	Computing
	// Interrupted is the time in which a call had its turn and did not run.
	Interrupted
	FromHost
	FailedCall
	// Held is the time from baseline's last answer to the reply.
	Held
	// Untraced is all of a request whose calls were not kept.
	Untraced
	numPhases
)

func (p Phase) String() string {
	return [numPhases]string{"picked_up", "in_client", "to_host", "queued", "computing", "interrupted", "from_host", "failed_call", "held", "untraced"}[p]
}

// SlowRequest is one that passed the limit in a window that did not hold.
type SlowRequest struct {
	Pair int
	ID   uint64
	// Control is the same request's latency in the control.
	Scheduled, Latency, Control, Limit time.Duration
	Failed, Enhanced                   bool
	Plan, Reason                       string
	// Phases add up to Latency. Host and Stage are of the call that lost most time.
	Phases      [numPhases]time.Duration
	Host, Stage string
}

// SlowStretch sums up the slow requests of overlapping windows that did not hold, in one pair.
type SlowStretch struct {
	Pair     int     `json:"pair"`
	FromS    float64 `json:"from_s"`
	ToS      float64 `json:"to_s"`
	Requests int     `json:"requests"`
	LimitMs  Number  `json:"limit_ms"`
	// MeanMs is their mean latency, which PhasesMs add up to. ControlMeanMs is that of the same requests in the control.
	MeanMs        Number            `json:"mean_ms"`
	ControlMeanMs Number            `json:"control_mean_ms"`
	PhasesMs      map[string]Number `json:"phases_ms"`
	// Hosts counts the requests that lost most time at each host, for the few that have most.
	Hosts map[string]int `json:"hosts"`
}

func largestFirst[V cmp.Ordered](m map[string]V, show func(V) string) string {
	names := slices.SortedFunc(maps.Keys(m), func(a, b string) int { return cmp.Or(cmp.Compare(m[b], m[a]), strings.Compare(a, b)) })
	for i, name := range names {
		names[i] += " " + show(m[name])
	}
	return strings.Join(names, ", ")
}

// String says where the time went.
func (s SlowStretch) String() string {
	text := fmt.Sprintf("pair %d, %g to %g s: %s over %.1f ms took %.1f ms, against %.1f in the control: %s",
		s.Pair, s.FromS, s.ToS, plural(s.Requests, "request"), s.LimitMs, s.MeanMs, s.ControlMeanMs, largestFirst(s.PhasesMs, func(ms Number) string { return Show("%.1f", ms) }))
	if len(s.Hosts) > 0 {
		text += "; mostly at " + largestFirst(s.Hosts, func(n int) string { return "(" + Count(n) + ")" })
	}
	return text
}

// SlowestStretches lists those with most slow requests.
func (l *LatencyDetails) SlowestStretches() []SlowStretch {
	all := slices.SortedStableFunc(slices.Values(l.Slow), func(a, b SlowStretch) int { return b.Requests - a.Requests })
	return all[:min(len(all), shownStretches)]
}

// saveSlow leaves no file if there is no slow request.
func (r *Report) saveSlow(path string) error {
	if len(r.SlowRequests) == 0 {
		if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	rows := [][]string{{"pair", "id", "failed", "enhanced", "plan", "reason", "host", "stage", "scheduled_us", "latency_us", "control_us", "limit_us"}}
	for phase := range numPhases {
		rows[0] = append(rows[0], phase.String()+"_us")
	}
	for i := range r.SlowRequests {
		s := &r.SlowRequests[i]
		reason := strings.TrimLeft(strings.Map(printable, s.Reason), "=+-@ ") // A spreadsheet would take these for a formula.
		row := []string{strconv.Itoa(s.Pair), strconv.FormatUint(s.ID, 10), strconv.FormatBool(s.Failed), strconv.FormatBool(s.Enhanced), s.Plan, reason, s.Host, s.Stage}
		for _, d := range append([]time.Duration{s.Scheduled, s.Latency, s.Control, s.Limit}, s.Phases[:]...) {
			row = append(row, strconv.FormatInt(d.Microseconds(), 10))
		}
		rows = append(rows, row)
	}
	var text bytes.Buffer
	return errors.Join(csv.NewWriter(&text).WriteAll(rows), os.WriteFile(path, text.Bytes(), 0o644))
}
