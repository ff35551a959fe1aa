package room_test

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/room"
	"github.com/lanternfeed/ebb/internal/client/room/roomtest"
)

const ms = time.Millisecond

func stating(maxHeld int) func() roomtest.Rule {
	return func() roomtest.Rule { return &room.Room{MaxHeld: maxHeld} }
}

// harmless runs a service with its plan and without, and returns the share that was enhanced.
func harmless(t *testing.T, name string, s roomtest.Service, rule func() roomtest.Rule) float64 {
	t.Helper()
	s.Processes = max(s.Processes, 1)
	alone := s
	alone.Plan = 0
	with, without := s.Run(1, rule), alone.Run(1, rule)
	if with.P99 > without.P99*11/10 || with.Refused > 1.05*without.Refused {
		t.Errorf("%s: %+v, and %+v with no plan", name, with, without)
	}
	return with.Enhanced
}

func TestAHoldBeforeOtherWorkIsBoundedToo(t *testing.T) {
	slowtest.Sweep(t)
	for name, s := range map[string]roomtest.Service{
		"eight threads":           {PerSecond: 80, Places: 8, After: 40 * ms, Plan: 50 * ms},
		"threads and a long plan": {PerSecond: 100, Places: 24, After: 130 * ms, Plan: 150 * ms},
		"single workers":          {PerSecond: 56, Processes: 4, Places: 1, After: 30 * ms, Plan: 50 * ms},
		"a limit that sheds":      {PerSecond: 200, Places: 24, Sheds: true, After: 40 * ms, Plan: 50 * ms},
		"one that is never met":   {PerSecond: 200, Places: 32, Sheds: true, After: 40 * ms, Plan: 50 * ms},
		"mostly later work":       {PerSecond: 200, Places: 70, Sheds: true, After: 200 * ms, Plan: 50 * ms},
		"a little later work":     {PerSecond: 400, Places: 30, Sheds: true, After: 5 * ms, Plan: 50 * ms},
		"later work with a tail":  {PerSecond: 40, Places: 1000, After: 20 * ms, AfterTail: true, Plan: 62 * ms, Cutoff: 64 * ms},
	} {
		s.Contexts = true
		harmless(t, name, s, newRoom)
	}
}

// This is expected to fail: journal/room-for-held-replies.md.
func TestWorkThatNothingShowsFillsNoWorkers(t *testing.T) {
	slowtest.Sweep(t)
	harmed := true
	for _, s := range []roomtest.Service{
		{PerSecond: 80, Places: 8, After: 40 * ms},
		{PerSecond: 80, Places: 8, After: 30 * ms, AfterTail: true, Threads: true},
		{PerSecond: 200, Places: 28, Sheds: true, After: 40 * ms, Threads: true},
	} {
		s.Processes = 1
		without := s.Run(1, newRoom)
		s.Plan = 50 * ms
		with := s.Run(1, newRoom)
		harmed = harmed && (with.P99 > without.P99*11/10 || with.Refused > 1.05*without.Refused)
	}
	knownbug.Shows(t, harmed, "it looks like a service whose threads wait for work")
}

func TestThreadsThatComeBackLateAreNotFilled(t *testing.T) {
	slowtest.Sweep(t)
	for name, s := range map[string]roomtest.Service{
		"eight threads":           {PerSecond: 80, Places: 8, After: 40 * ms, Plan: 50 * ms, AfterExactly: true},
		"whose work varies":       {PerSecond: 80, Places: 8, After: 40 * ms, Plan: 50 * ms},
		"threads and a long plan": {PerSecond: 100, Places: 24, After: 130 * ms, Plan: 150 * ms, AfterExactly: true},
		"single workers":          {PerSecond: 56, Processes: 4, Places: 1, After: 30 * ms, Plan: 50 * ms, AfterExactly: true},
	} {
		s.Threads = true
		harmless(t, name, s, newRoom)
	}
}

func TestThreadsThatOnlyWaitForWorkKeepTheirRoom(t *testing.T) {
	slowtest.Sweep(t)
	for _, s := range []roomtest.Service{
		{PerSecond: 200, Places: 1000}, {PerSecond: 200, Places: 32, Prestarted: true}, {PerSecond: 200, Places: 200, Prestarted: true},
		{PerSecond: 20, Places: 10, Prestarted: true}, {PerSecond: 200, Paced: true, Places: 32, Prestarted: true},
	} {
		s.Plan = 50 * ms
		without := harmless(t, "unseen", s, newRoom)
		if s.Threads = true; harmless(t, "seen", s, newRoom) < 0.8*without {
			t.Errorf("%+v: plans were lost", s)
		}
	}
}

func TestWritingTheReplyCostsNoRoom(t *testing.T) {
	slowtest.Sweep(t)
	s := roomtest.Service{PerSecond: 200, Places: 1000, Plan: 50 * ms, Contexts: true}
	without := harmless(t, "none", s, newRoom)
	if s.After = ms / 2; harmless(t, "a little", s, newRoom) < 0.98*without {
		t.Error("plans were lost")
	}
}

func TestAStatedRoomIsUsedAndNeverPassed(t *testing.T) {
	slowtest.Sweep(t)
	for name, c := range map[string]struct {
		roomtest.Service
		maxHeld       int
		leastEnhanced float64
	}{
		"later work":             {roomtest.Service{PerSecond: 200, Places: 32 + 20, Sheds: true, After: 40 * ms, Plan: 50 * ms}, 20, 0.9},
		"too little for it":      {roomtest.Service{PerSecond: 200, Places: 32 + 4, Sheds: true, After: 40 * ms, Plan: 50 * ms}, 4, 0.2},
		"later work with a tail": {roomtest.Service{PerSecond: 100, Places: 1000, After: 20 * ms, AfterTail: true, Plan: 62 * ms, Cutoff: 64 * ms}, 100, 0},
		"a plan that fits that":  {roomtest.Service{PerSecond: 100, Places: 1000, After: 20 * ms, AfterTail: true, Plan: 35 * ms, Cutoff: 64 * ms}, 100, 0.95},
	} {
		if c.Contexts = true; harmless(t, name, c.Service, stating(c.maxHeld)) < c.leastEnhanced {
			t.Errorf("%s: too few plans were served", name)
		}
	}
}

func TestAStatedRoomServesLongPlansAndShedsNothing(t *testing.T) {
	slowtest.Sweep(t)
	for _, c := range []struct {
		roomtest.Service
		maxHeld       int
		leastEnhanced float64
	}{
		{roomtest.Service{PerSecond: 100, Places: 1000}, 64, 0.99},
		{roomtest.Service{PerSecond: 200, Places: 24, Sheds: true, SlowerP99: true}, 4, 0.06},
		{roomtest.Service{PerSecond: 65, Places: 24, Sheds: true, SlowerP99: true}, 14, 0.6},
		{roomtest.Service{PerSecond: 60, Places: 4, SlowerP99: true}, 1, 0.04},
		{roomtest.Service{Callers: 32, Pause: 20 * ms, Places: 1000, SlowerP99: true}, 32, 0.99},
	} {
		c.Processes, c.Plan = 1, longPlan
		if o := c.Run(1, stating(c.maxHeld)); o.Refused > 0 || o.P99 > 2*longPlan || o.Enhanced < c.leastEnhanced || o.Wasted > 0.55 {
			t.Errorf("%+v: %+v", c, o)
		}
	}
}
