// Command holds compares rules for how many replies a process may hold, in a queueing model.
// journal/bugs/bug-held-replies-get-requests-shed.md has the results.
package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/room"
	"github.com/lanternfeed/ebb/internal/client/room/roomtest"
)

// rival is a rule that lost. With neither of its switches, it is the lack of one in 0.4.
type rival struct {
	// byPeak keeps the requests in progress within baseline's peak, and lets an arrival past that end a hold.
	byPeak bool
	// byTime lets the process be both holding and at that peak for a tenth of the time.
	byTime bool

	open, peak int
	holds      []*room.Hold
	ended      int
	credit     time.Duration
	at         mono.Time
}

func (r *rival) advance(now mono.Time) {
	passed := now.Sub(r.at)
	if r.at = now; len(r.holds) > 0 && r.open >= r.peak {
		r.credit -= passed
	}
	r.credit = min(r.credit+passed/10, 0)
}

func (r *rival) mayHold() bool {
	return (!r.byPeak || r.open-r.ended <= r.peak) && (!r.byTime || r.credit >= 0)
}

func (r *rival) Enter(now, _ mono.Time, _ string, _ room.Signs) (seat room.Seat, end *room.Hold) {
	r.advance(now)
	r.open++
	if r.peak = max(r.peak, r.open-r.ended-len(r.holds)); !r.mayHold() {
		seat.Crowded = 1
		if last := len(r.holds) - 1; r.byPeak {
			end, r.holds, r.ended = r.holds[last], r.holds[:last], r.ended+1
		}
	}
	return seat, end
}

func (r *rival) Leave(now mono.Time, _ *room.Seat, _ time.Duration) bool {
	r.advance(now)
	r.open--
	return false
}

func (r *rival) Ended(mono.Time, room.Place, time.Duration, time.Duration) {}

func (r *rival) Deserted(mono.Time, room.Place, room.Departure) {}

func (r *rival) Ahead(room.Place) {}

func (r *rival) Hold(now mono.Time, h *room.Hold) bool {
	if r.advance(now); !r.mayHold() {
		return false
	}
	r.holds = append(r.holds, h)
	return true
}

func (r *rival) Unhold(now mono.Time, h *room.Hold) {
	if r.advance(now); !slices.Contains(r.holds, h) {
		r.ended--
	}
	r.holds = slices.DeleteFunc(r.holds, func(other *room.Hold) bool { return other == h })
}

func main() {
	rules := []struct {
		name string
		make func() roomtest.Rule
	}{
		{"none", func() roomtest.Rule { return &rival{} }},
		{"peak", func() roomtest.Rule { return &rival{byPeak: true} }},
		{"time", func() roomtest.Rule { return &rival{byTime: true} }},
		{"shipped", func() roomtest.Rule { return &room.Room{} }},
	}
	for _, s := range []roomtest.Service{
		{PerSecond: 20, Processes: 1, Places: 1000},
		{PerSecond: 400, Processes: 1, Places: 24, Sheds: true},
		{PerSecond: 130, Processes: 1, Places: 8, Sheds: true},
		{PerSecond: 80, Processes: 1, Places: 4},
		{PerSecond: 80, Processes: 4, Places: 1},
		{PerSecond: 270, Processes: 8, Places: 1},
		{PerSecond: 100, Processes: 1, Places: 1000, Plan: 300 * time.Millisecond},
		{PerSecond: 100, Processes: 1, Places: 14, Sheds: true, Plan: 300 * time.Millisecond},
		{PerSecond: 80, Processes: 1, Places: 8, Contexts: true, After: 40 * time.Millisecond},
		{PerSecond: 100, Processes: 1, Places: 24, Contexts: true, After: 130 * time.Millisecond, Plan: 150 * time.Millisecond},
	} {
		plan := cmp.Or(s.Plan, 50*time.Millisecond)
		s.Plan = 0
		alone := s.Run(2, rules[0].make)
		s.Plan = plan
		fmt.Printf("%+v; with no plan, %.3f%% are refused\n", s, 100*alone.Refused)
		for _, rule := range rules {
			o := s.Run(2, rule.make)
			fmt.Printf("  %-8s p99 x%-8.2f refused %6.3f%%  enhanced %3.0f%%  wasted %2.0f%%\n", rule.name, float64(o.P99)/float64(alone.P99), 100*o.Refused, 100*o.Enhanced, 100*o.Wasted)
		}
	}
}
