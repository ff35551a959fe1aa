package admission

import (
	"testing"
	"time"
)

func TestALimitOnConnectionsLastsOnlyWhileTrialsAreRefused(t *testing.T) {
	for isReal, want := range map[bool]int{true: 1, false: trials + 1} {
		var l connectionLimit
		now, sent := time.Now(), 0
		l.refusedAt(now, 10)
		for range 10 * (trials + firstTrial/trialEvery) {
			if now = now.Add(trialEvery / 10); !l.allows(now, 9) {
				t.Fatal("a call within the limit must wait")
			}
			if l.allows(now, 10) {
				if sent++; isReal {
					l.refusedAt(now, 10)
				}
			}
		}
		if sent != want || l.exceededBy(10) != isReal {
			t.Errorf("with a real limit %t: %d trials, and the limit is %d", isReal, sent, l.most)
		}
	}
}

func TestOnlyARefusalBesideExtraWorkAndPastTheSlotsLimitsConnections(t *testing.T) {
	for _, c := range []struct{ connected, own, want int }{{9, 0, 0}, {3, 1, 0}, {4, 1, 4}} {
		s := New(4, nil)
		s.connected, s.own = c.connected, c.own
		if s.TurnedAway(); s.connections.most != c.want {
			t.Errorf("%+v: the limit is %d", c, s.connections.most)
		}
	}
}
