package controller

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

func TestTokensFollowAClockThatIsPutRightAndNoStepFarBack(t *testing.T) {
	const month = 30 * 24 * time.Hour
	right := time.Date(2027, 1, 31, 0, 0, 0, 0, time.UTC)
	for _, c := range []struct{ atStart, now time.Duration }{{-month, 0}, {-time.Hour, 0}, {9 * time.Hour, 0}, {0, -month}} {
		clock := tokenClock{born: right.Add(c.atStart)}
		if got, want := clock.read(mono.Time(time.Minute), right.Add(time.Minute+c.now)), right.Add(time.Minute); !got.Equal(want) {
			t.Errorf("off by %+v: tokens are dated %v", c, got)
		}
	}
}

func TestTokensFollowNoStepBackPastAPrune(t *testing.T) {
	right := time.Date(2027, 1, 31, 0, 0, 0, 0, time.UTC)
	clock := tokenClock{born: right, prunedBefore: right.Add(-time.Hour)}
	for step, want := range map[time.Duration]time.Duration{-2 * time.Hour: 0, -time.Minute: -time.Minute} {
		if got := clock.read(mono.Time(time.Minute), right.Add(time.Minute+step)); !got.Equal(right.Add(time.Minute + want)) {
			t.Errorf("after a step of %v, tokens are dated %v", step, got)
		}
	}
}

func TestTokensAreDatedAfterAPruneThoughTheClockBeganBehindIt(t *testing.T) {
	pruned := time.Date(2027, 1, 31, 0, 0, 0, 0, time.UTC)
	slow := pruned.Add(-time.Hour)
	clock := tokenClock{born: slow, prunedBefore: pruned}
	for _, since := range []time.Duration{0, time.Minute} {
		if got := clock.read(mono.Time(since), slow.Add(since)); !got.Equal(pruned.Add(since)) {
			t.Errorf("after %v, tokens are dated %v", since, got)
		}
	}
}

func TestAStepFarBackIsFollowedOnlyIfMostRelaysBearItOut(t *testing.T) {
	const month = 30 * 24 * time.Hour
	right := time.Date(2027, 1, 31, 0, 0, 0, 0, time.UTC)
	for name, c := range map[string]struct {
		atStart, now time.Duration
		relays       []time.Duration
	}{
		"a start that was ahead, beside its own relay": {month, 0, []time.Duration{month, 0, time.Second}},
		"a wrong step of every clock":                  {0, -month, []time.Duration{0, 0, 0}},
		"the same, and a relay restarts":               {0, -month, []time.Duration{0, -month, 0}},
	} {
		clock := tokenClock{born: right.Add(c.atStart)}
		var off time.Duration
		for i := range 60 {
			since := time.Minute + time.Duration(i)*100*time.Millisecond
			wall := right.Add(since + c.now)
			clock.hear(mono.Time(since), wall, right.Add(since+c.relays[i%3]))
			off = clock.read(mono.Time(since), wall).Sub(right.Add(since))
		}
		if off != 0 {
			t.Errorf("%s: tokens are off by %v", name, off)
		}
	}
}

func TestTokensFollowAClockThatWasAheadAtTheStartOfEveryServer(t *testing.T) {
	const month = 30 * 24 * time.Hour
	right := time.Date(2027, 1, 31, 0, 0, 0, 0, time.UTC)
	for _, synced := range []bool{true, false} {
		clock := tokenClock{born: right.Add(month)}
		for since := time.Second; since < time.Hour; since += time.Second {
			now, wall := mono.Time(since), right.Add(since)
			clock.hear(now, wall, wall.Add(month))
			clock.consult(now, wall, func() bool { return synced })
			if follows := clock.read(now, wall).Equal(wall); follows != (synced && since > syncedFor) {
				t.Fatalf("synced %v, after %v: follows the wall clock %v", synced, since, follows)
			}
		}
	}
}
