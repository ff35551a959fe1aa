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
