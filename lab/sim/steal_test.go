package sim

import (
	"math"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// stolenRun simulates one half of a pair of 8 s, with a steal event for all of that time.
func stolenRun(t *testing.T, arm raw.Arm, fields string) (*world, []raw.Request) {
	t.Helper()
	s := parse(t, "duration_s: 8\nwarmup_s: 1\ntraffic: {load: 0.5}\nevents: [{at_s: 0, kind: steal, "+fields+"}]")
	w, err := newWorld(&Options{Scenario: s, Shape: scenario.Shape{Hosts: 6}, Unguarded: true, progress: &progress{}}, 0, arm, nil)
	if err != nil {
		t.Fatal(err)
	}
	recording, err := w.simulate(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	var rows []raw.Request
	if err := recording.Requests.Each(func(r *raw.Request) { rows = append(rows, *r) }); err != nil {
		t.Fatal(err)
	}
	return w, rows
}

func meanLatency(rows []raw.Request) (sum time.Duration) {
	for i := range rows {
		sum += rows[i].Latency
	}
	return sum / time.Duration(len(rows))
}

func TestPausesDelayCallsAndAreCountedUnlessToldOtherwise(t *testing.T) {
	t.Parallel()
	const hosts = "target: [serving], share: 0.3, burst_ms: 0.5"
	counted, stopped := stolenRun(t, raw.Control, hosts)
	uncounted, same := stolenRun(t, raw.Control, hosts+", counted: false")
	_, asleep := stolenRun(t, raw.Control, hosts+", asleep: true")
	_, calm := stolenRun(t, raw.Control, "target: [serving], share: 0, burst_ms: 0.5")
	if share := counted.hosts[0].host.cores.stolen.Seconds() / 8; math.Abs(share-0.3) > 0.02 || uncounted.hosts[0].host.cores.stolen != 0 {
		t.Errorf("a host counts %.3f as stolen, or %v if it is not told", share, uncounted.hosts[0].host.cores.stolen)
	}
	if a, b, c := meanLatency(calm), meanLatency(asleep), meanLatency(stopped); a >= b || b*12/10 >= c || meanLatency(same) != c {
		t.Errorf("mean latency is %v when calm, %v asleep, %v stopped and %v uncounted", a, b, c, meanLatency(same))
	}
}

func TestExtraWorkOnlyAddsPauses(t *testing.T) {
	t.Parallel()
	lost := func(arm raw.Arm, more string) (stolen, extra time.Duration) {
		w, _ := stolenRun(t, arm, "target: [opportunistic], share: 0.05, burst_ms: 0.2"+more)
		c := w.hosts[len(w.hosts)-1].host.cores
		return c.stolen, c.forPlans
	}
	control, _ := lost(raw.Control, ", with_extra: 0.2")
	if treated, _ := lost(raw.Treated, ""); treated != control {
		t.Errorf("the halves lose %v and %v", control, treated)
	}
	treated, extra := lost(raw.Treated, ", with_extra: 0.2, lag_s: 0.1")
	if added := (treated - control).Seconds(); extra < time.Second || math.Abs(added/extra.Seconds()-0.2) > 0.02 {
		t.Errorf("%v of extra work added %.3f s of pauses", extra, added)
	}
}

func TestAPausedClientCountsItsLateTimersUnlessTheTimeShowsAsStolen(t *testing.T) {
	t.Parallel()
	for counted, want := range map[string]bool{"false": true, "true": false} {
		w, _ := stolenRun(t, raw.Treated, "target: [clients], share: 0.2, burst_ms: 20, counted: "+counted)
		if s := w.clients[0].client.pulse.stalls; (s != nil && *s != (choose.Stalls{})) != want {
			t.Errorf("where counted is %s, its stalls are %v", counted, s)
		}
	}
}

func TestAPausedDispatcherDelaysOnlyExtraWork(t *testing.T) {
	t.Parallel()
	enhanced := func(fields string) (n int) {
		_, rows := stolenRun(t, raw.Treated, fields+", burst_ms: 30")
		for i := range rows {
			if rows[i].Status != raw.OK {
				t.Fatalf("%s: %+v", fields, rows[i])
			} else if rows[i].Label == raw.Enhanced {
				n++
			}
		}
		return n
	}
	if calm, all, one := enhanced("target: [dispatcher], share: 0"), enhanced("target: [dispatcher], share: 0.7"), enhanced("target: [one_dispatcher], share: 0.7"); all > calm*2/3 || one == calm {
		t.Errorf("%d replies are enhanced, %d with every dispatcher paused, and %d with one", calm, all, one)
	}
}
