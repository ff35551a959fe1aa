package room_test

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/room"
	"github.com/lanternfeed/ebb/internal/client/room/roomtest"
)

func newRoom() roomtest.Rule { return new(room.Room) }

func TestHoldsNeitherShedNorQueueRequests(t *testing.T) {
	slowtest.Sweep(t)
	const plan = 50 * time.Millisecond
	for name, c := range map[string]struct {
		roomtest.Service
		leastEnhanced float64
	}{
		"no limit":                  {roomtest.Service{PerSecond: 20, Processes: 1, Places: 1000, Plan: plan}, 0.9},
		"a limit that sheds":        {roomtest.Service{PerSecond: 400, Processes: 1, Places: 24, Sheds: true, Plan: plan}, 0.5},
		"one that baseline reaches": {roomtest.Service{PerSecond: 130, Processes: 1, Places: 8, Sheds: true, Plan: plan}, 0.3},
		"a limit on one route":      {roomtest.Service{PerSecond: 400, Processes: 1, Places: 24, Sheds: true, Plan: plan, Other: time.Second}, 0.4},
		"work before the call":      {roomtest.Service{PerSecond: 180, Processes: 1, Places: 16, Plan: 70 * time.Millisecond, Before: 35 * time.Millisecond}, 0.001},
		"the same with no limit":    {roomtest.Service{PerSecond: 180, Processes: 1, Places: 1000, Plan: plan, Before: 35 * time.Millisecond}, 0.3},
		"half-busy threads":         {roomtest.Service{PerSecond: 80, Processes: 1, Places: 4, Plan: plan}, 0.15},
		"half-busy single workers":  {roomtest.Service{PerSecond: 80, Processes: 4, Places: 1, Plan: plan}, 0.05},
		"nearly full workers":       {roomtest.Service{PerSecond: 270, Processes: 8, Places: 1, Plan: plan}, 0.01},
		"plans that need no hold":   {roomtest.Service{PerSecond: 270, Processes: 8, Places: 1, Plan: time.Millisecond}, 0.99},
	} {
		alone := c.Service
		alone.Plan = 0
		with, without := c.Run(1, newRoom), alone.Run(1, newRoom)
		t.Logf("%s: %+v, and %+v with no plan", name, with, without)
		if with.P99 > without.P99*11/10 || with.Refused > 1.05*without.Refused || with.Enhanced < c.leastEnhanced {
			t.Errorf("%s: baseline was harmed, or too few plans were served", name)
		}
	}
}

func TestBurstsWithNoArrivalsBetweenThemKeepTheirPlans(t *testing.T) {
	o := roomtest.Service{PerSecond: 1500, Bursts: 100 * time.Millisecond, Processes: 1, Places: 1000, Plan: 45 * time.Millisecond, Requests: 10000}.Run(1, newRoom)
	if o.Enhanced < 0.9 {
		t.Errorf("got %+v", o)
	}
}

func TestFewPlansStartOnlyToLoseTheirPlace(t *testing.T) {
	o := roomtest.Service{PerSecond: 100, Processes: 1, Places: 1000, Plan: 300 * time.Millisecond}.Run(1, newRoom)
	if o.Wasted > 0.33 || o.Enhanced < 0.07 {
		t.Errorf("got %+v", o)
	}
}

// This is expected to fail: journal/bugs/bug-long-plans-get-little-room.md.
func TestAServiceWithNoLimitKeepsItsLongPlans(t *testing.T) {
	o := roomtest.Service{PerSecond: 100, Processes: 1, Places: 1000, Plan: 300 * time.Millisecond}.Run(1, newRoom)
	knownbug.Shows(t, o.Enhanced < 1.0/3, "only risking a limit could show that there is none")
}
