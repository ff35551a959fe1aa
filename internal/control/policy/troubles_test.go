package policy

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/failure"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/meter"
)

func TestTheCommonestErrorShowsAmongUniqueOnes(t *testing.T) {
	t.Parallel()
	traffic, client := newTraffic(1), meter.NewClient(1)
	d := choose.Decision{Plan: &choose.Plan{Name: "deep"}, About: "deep"}
	for round := range 100 {
		for i := range 30 {
			ending := [...]choose.Reason{choose.Failed, choose.Failed, choose.Failed, choose.Enhanced, choose.Refused, choose.Late}[i%6]
			if client.Observe(&choose.Input{}, d, time.Millisecond, ending, 0); i%6 == 2 {
				client.Trouble("deep", failure.Other, "404")
			} else if ending == choose.Failed {
				client.Trouble("deep", failure.Other, fmt.Sprint("no user ", round, i))
			}
		}
		relay := meter.NewMerger(1)
		relay.AddClient(client.Drain(step))
		traffic.learn(0, step, relay.Drain().Clients)
	}
	got := traffic.troubles.of("deep", traffic.recent().requests)
	if len(got) != 1 || got[0].Text != "404" || math.Abs(got[0].OfAttempts-0.75) > 0.01 || math.Abs(got[0].Share-0.5) > 0.01 {
		t.Errorf("got %v", got)
	}
	if n := len(traffic.troubles.causes[troubleKey{"deep", "error"}].texts); n > maxTroubleTexts {
		t.Errorf("%d texts are kept", n)
	}
	if traffic.learn(0, 20*troubleMemory, nil); len(traffic.troubles.causes) > 0 {
		t.Error("old failures are never forgotten")
	}
}
