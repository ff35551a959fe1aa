package room_test

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/room/roomtest"
)

const longPlan = 300 * time.Millisecond

// No request may be refused. While some are, the test is skipped, and it fails if the bug grows.
func TestHoldsAreBoundedWhereP99MayRiseToo(t *testing.T) {
	slowtest.Sweep(t)
	refused := false
	for name, s := range map[string]roomtest.Service{
		"a limit that sheds": {PerSecond: 200, Places: 24, Sheds: true},
		"one barely passed":  {PerSecond: 65, Places: 24, Sheds: true},
		"a large one":        {PerSecond: 2000, Places: 200, Sheds: true},
		"four threads":       {PerSecond: 60, Places: 4},
		"sixteen threads":    {PerSecond: 200, Places: 16},
	} {
		s.Processes, s.Plan, s.SlowerP99 = 1, longPlan, true
		o := s.Run(1, newRoom)
		if t.Logf("%s: %+v", name, o); o.Refused > 0.002 || o.P99 > 2*longPlan || o.Enhanced < 0.001 {
			t.Errorf("%s: requests were shed or queued, or too few plans were served", name)
		}
		refused = refused || o.Refused > 0
	}
	knownbug.Shows(t, refused, "a limit over baseline's peak shows only by refusing requests")
}

func TestCallersThatMeetNoLimitKeepTheirPlansWhereP99MayRise(t *testing.T) {
	slowtest.Sweep(t)
	const pause = 5 * time.Millisecond
	for _, s := range []roomtest.Service{
		{PerSecond: 5}, {PerSecond: 200}, {PerSecond: 20, Paced: true}, {PerSecond: 200, Paced: true},
		{Callers: 1}, {Callers: 4}, {Callers: 32}, {Callers: 3, Pause: pause}, {Callers: 4, Pause: pause}, {Callers: 8, Pause: 10 * pause}, {Callers: 32, Pause: pause},
		{Callers: 8, Stagger: pause / 100}, {Callers: 8, Stagger: pause}, {Callers: 8, Stagger: 4 * pause}, {Callers: 4, Pause: pause, Stagger: 4 * pause},
	} {
		s.Processes, s.Places, s.Plan, s.SlowerP99 = 1, 1000, longPlan, true
		if o := s.Run(1, newRoom); o.Enhanced < 0.95 {
			t.Errorf("%+v: %+v", s, o)
		}
	}
}

// leastEnhanced is the worst of five seeds for callers that meet no limit.
func leastEnhanced(s roomtest.Service) float64 {
	s.Processes, s.Places, s.Plan, s.SlowerP99 = 1, 10000, longPlan, true
	least := 1.0
	for seed := range uint64(5) {
		least = min(least, s.Run(seed+1, newRoom).Enhanced)
	}
	return least
}

func TestAFalseLimitIsDroppedOnceItsCallersComeBackSooner(t *testing.T) {
	slowtest.Sweep(t)
	if least := leastEnhanced(roomtest.Service{Callers: 16, Pause: 5 * time.Millisecond, Stagger: 20 * time.Millisecond}); least < 0.93 {
		t.Errorf("only %.2f of requests were enhanced", least)
	}
}

func TestADoubtfulLimitIsSoonTriedAgain(t *testing.T) {
	slowtest.Sweep(t)
	const ms = time.Millisecond
	for _, s := range []roomtest.Service{{Callers: 64, Pause: 20 * ms}, {Callers: 64, Pause: 5 * ms}, {Callers: 16, Pause: 50 * ms}} {
		if least := leastEnhanced(s); least < 0.93 {
			t.Errorf("%+v: only %.2f of requests were enhanced", s, least)
		}
	}
}

func TestManyCallersThatPauseAreNeverTakenForALimit(t *testing.T) {
	slowtest.Sweep(t)
	knownbug.Shows(t, leastEnhanced(roomtest.Service{Callers: 32, Pause: 20 * time.Millisecond}) < 0.93, "a finding that chance makes twice, or makes look sure, stands")
}

func TestSingleWorkersDoNotQueueWhereP99MayRise(t *testing.T) {
	o := roomtest.Service{PerSecond: 80, Processes: 4, Places: 1, Plan: longPlan, SlowerP99: true}.Run(1, newRoom)
	knownbug.Shows(t, o.P99 > 2*longPlan, "a worker with a queue looks like one caller that waits for each reply")
}

// It fails outright if a request is shed once the limit has been found and tried again.
func TestNoRequestIsShedBeforeALimitIsFound(t *testing.T) {
	slowtest.Sweep(t)
	const lasts, settled = 45 * time.Minute, 15 * time.Minute
	refused := false
	for _, perSecond := range []float64{65, 200} {
		s := roomtest.Service{PerSecond: perSecond, Requests: int(perSecond * lasts.Seconds()), Processes: 1, Places: 24, Sheds: true, Plan: longPlan, SlowerP99: true}
		o := s.Run(1, newRoom)
		if o.LastRefused > settled || o.Enhanced < 0.2 {
			t.Errorf("at %v a second: %+v", perSecond, o)
		}
		refused = refused || o.Refused > 0
	}
	knownbug.Shows(t, refused, "a limit over baseline's peak shows only by refusing requests")
}

func TestWorkAfterTheCallGetsNoMoreRequestsShedWhereP99MayRise(t *testing.T) {
	slowtest.Sweep(t)
	for _, s := range []roomtest.Service{
		{PerSecond: 200, Places: 20, After: 2 * ms}, {PerSecond: 200, Places: 22, After: 10 * ms, AfterExactly: true}, {PerSecond: 200, Places: 30, After: 30 * ms},
		{PerSecond: 65, Places: 14, After: 3 * ms}, {PerSecond: 65, Places: 15, After: 15 * ms}, {PerSecond: 2000, Places: 140, After: 3 * ms},
	} {
		s.Processes, s.Requests, s.Sheds, s.Contexts, s.Plan, s.SlowerP99 = 1, 20000, true, true, longPlan, true
		o := s.Run(1, newRoom)
		if t.Logf("%+v", o); o.Refused > 0.002 {
			t.Errorf("%+v: %+v", s, o)
		}
	}
}

func TestWritingTheReplyCostsNoPlansWhereP99MayRise(t *testing.T) {
	slowtest.Sweep(t)
	for _, perSecond := range []float64{5, 200, 2000} {
		s := roomtest.Service{PerSecond: perSecond, Requests: 20000, Processes: 1, Places: 10000, After: ms / 2, Contexts: true, Plan: longPlan, SlowerP99: true}
		if o := s.Run(1, newRoom); o.Enhanced < 0.9 {
			t.Errorf("%+v: %+v", s, o)
		}
	}
}
