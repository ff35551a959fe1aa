package check

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

func TestABrokenWindowsSlowRequestsAreTraced(t *testing.T) {
	y := newToy(t, "{schema: 1, name: toy, duration_s: 14, traffic: {load: 0.2}}", 25, 0, raw.Simulated)
	var calls []raw.Call
	slowed := 0
	y.each(7, 7.5, func(_ int, r *raw.Request) {
		r.Latency, slowed = 300*ms, slowed+1
		calls = append(calls,
			raw.Call{Request: r.ID, Stage: scenario.StageUpstream, Host: 3, Sent: ms, Seen: 201 * ms, Began: 211 * ms, Done: 216 * ms, Back: 217 * ms, CPU: 4 * ms},
			// Of a stage's calls, only the last to return held the request up.
			raw.Call{Request: r.ID, Stage: scenario.StageFeature, Host: 17, Sent: 219 * ms, Seen: 219 * ms, Began: 219 * ms, Done: 220 * ms, Back: 220 * ms, CPU: ms},
			raw.Call{Request: r.ID, Stage: scenario.StageFeature, Host: 16, Sent: 219 * ms, Back: 249 * ms})
	})
	pair, out := y.pair(), t.TempDir()
	pair.Treated.Calls = raw.Slice(calls)
	for _, run := range []*raw.Recording{pair.Control, pair.Treated} {
		if err := run.Save(out); err != nil {
			t.Fatal(err)
		}
	}
	r, err := Dir(out)
	if err != nil || len(r.Latency.Slow) != 1 {
		t.Fatalf("%v, %v", r, err)
	}
	s := r.Latency.Slow[0]
	share := float64(slowed) / float64(s.Requests) // The others are the toy's own tail.
	for phase, want := range map[string]float64{"picked_up": 1, "to_host": 200, "queued": 10, "computing": 4, "interrupted": 1, "from_host": 1, "in_client": 2, "failed_call": 30, "held": 51} {
		if got := float64(s.PhasesMs[phase]) / share; math.Abs(got-want) > 1e-6 {
			t.Errorf("%s took %v ms, want %v", phase, got, want)
		}
	}
	rows, _ := os.ReadFile(filepath.Join(out, report.SlowFile))
	if s.FromS != 3 || s.ToS != 12 || s.Hosts["serving-3"] != slowed || strings.Count(string(rows), "\n") != s.Requests+1 {
		t.Errorf("%v, with %d lines in the file", s, strings.Count(string(rows), "\n"))
	}
}

func TestOnlyLagThatThePausesCausedVoidsNoWindow(t *testing.T) {
	void := func(events string, paused bool) report.Number {
		y := newToy(t, "{schema: 1, name: toy, duration_s: 6, traffic: {load: 0.1}, events: ["+events+"]}", 25, 0, raw.Simulated)
		for i := range y.control {
			y.control[i].PickupLag, y.control[i].Paused = 5*time.Millisecond, paused
		}
		return judge(t, y).Latency.VoidShare
	}
	const steal = "{at_s: 0, kind: steal, target: [clients], share: 0.1, burst_ms: 5}"
	if own, machines, claimed := void(steal, true), void(steal, false), void("", true); own != 0 || machines != 1 || claimed != 1 {
		t.Errorf("void: %v through pauses, %v through the machine, %v with no steal event", own, machines, claimed)
	}
}
