package pulse

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const ms = time.Millisecond

// beats runs a pulse for 10 s, with a plan each apart. lateness is for a beat that is due at a time.
// It returns when each beat came, and how late.
func beats(apart time.Duration, lateness func(due time.Duration) time.Duration) (at, late []time.Duration) {
	var p Pace
	var now, by time.Duration
	for planned := int64(-1); now < 10*time.Second; {
		gap := p.Next(mono.Time(time.Hour+now), by, int64(now/apart)-planned, false)
		planned, by = int64(now/apart), lateness(now+gap)
		now += gap + by
		at, late = append(at, now), append(late, by)
	}
	return at, late
}

func TestThePulseFollowsTheRateOfPlans(t *testing.T) {
	for apart, want := range map[time.Duration][2]int{500 * ms: {45, 55}, 100 * ms: {45, 55}, 20 * ms: {930, 1000}, ms: {950, 1000}} {
		if at, _ := beats(apart, func(time.Duration) time.Duration { return 0 }); len(at) < want[0] || len(at) > want[1] {
			t.Errorf("with a plan each %v, there were %d beats", apart, len(at))
		}
	}
}

func TestASlowPulseFindsAQuotasStallsAndThenSeesThemAll(t *testing.T) {
	const period, stall = 100 * ms, 25 * ms
	for shift := time.Duration(0); shift < period; shift += ms {
		at, late := beats(500*ms, func(due time.Duration) time.Duration { return max(stall-(due+shift)%period, 0) })
		seen := 0
		for i := range at {
			if at[i] > 5*time.Second && late[i] >= stall-quick {
				seen++
			}
		}
		if seen < 49 {
			t.Errorf("shifted by %v, it saw %d of the last 50", shift, seen)
		}
	}
}

func TestTheMonitorThreadIsWokenForCodeThatWaitsBesideASlowPulse(t *testing.T) {
	if Await(); Covers() {
		t.Error("code that never yields could keep its core")
	}
	if Awaited(); !Covers() {
		t.Error("a lease's renewal would wake the monitor thread")
	}
}

func TestThePulseStopsOnceNothingWantsItEvenIfItIsLate(t *testing.T) {
	var p Pace
	now := mono.Time(time.Hour)
	for gap := p.Next(now, 0, 1, true); gap > 0; gap = p.Next(now, time.Second/10, 0, false) {
		if now = now.Add(gap); now > mono.Time(time.Hour+5*time.Second) {
			t.Fatal("it goes on")
		}
	}
}
