package sim

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// Extra work's messages crowd the clients' machines, which no gate can see. The trial
// needs some seconds to find that out, so only the requests after the warm-up are judged.
// onBusyClients returns a function that runs one half of a pair in which messages nearly fill the clients' cores.
func onBusyClients(t *testing.T, pair int) func(arm raw.Arm, blind bool) (time.Duration, int) {
	s := parse(t, "duration_s: 30\nwarmup_s: 15")
	perMessage := 220 * time.Microsecond
	return func(arm raw.Arm, blind bool) (p99 time.Duration, enhanced int) {
		w, err := newWorld(&Options{
			Scenario: s, Shape: scenario.Shape{Hosts: scenario.StandardHosts}, Seed: s.Seed,
			ClientMessageCost: &perMessage, Unguarded: blind, progress: &progress{},
		}, pair, arm, nil)
		if err != nil {
			t.Fatal(err)
		}
		recording, err := w.simulate(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		var latencies []time.Duration
		if err := recording.Requests.Each(func(r *raw.Request) {
			if r.Scheduled >= s.WarmupS.Duration() {
				if latencies = append(latencies, r.Latency); r.Label == raw.Enhanced {
					enhanced++
				}
			}
		}); err != nil {
			t.Fatal(err)
		}
		slices.Sort(latencies)
		return latencies[len(latencies)*99/100], enhanced
	}
}

func TestEveryStartOnBusyClientsKeepsP99(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for pair := 11; pair > 0; pair-- {
		t.Run(strconv.Itoa(pair), func(t *testing.T) {
			t.Parallel()
			run := onBusyClients(t, pair)
			control, _ := run(raw.Control, false)
			if guarded, _ := run(raw.Treated, false); guarded > control*11/10 {
				t.Errorf("in pair %d p99 is %v against %v", pair, guarded, control)
			}
		})
	}
}

func TestTheTrialKeepsP99WhenClientsAreTheBottleneck(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	run := onBusyClients(t, 0)
	control, _ := run(raw.Control, false)
	limit := control * 11 / 10
	if blind, _ := run(raw.Treated, true); blind <= limit {
		t.Errorf("unguarded, p99 is %v, within 10%% of %v, so this shows nothing", blind, control)
	}
	if guarded, enhanced := run(raw.Treated, false); guarded > limit || enhanced == 0 {
		t.Errorf("guarded, p99 is %v against %v, and %d replies were enhanced", guarded, control, enhanced)
	}
}
