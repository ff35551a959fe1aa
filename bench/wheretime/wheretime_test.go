package main

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
)

const ms = time.Millisecond

func TestAReplicaIsTimedToItsFirstChangeAfterTheEvent(t *testing.T) {
	changes := []raw.GateChange{
		{Client: 1, Usable: true, At: 0}, {Client: 1, At: 110 * ms}, {Client: 2, Usable: true, At: 900 * ms}, {Client: 2, At: 950 * ms},
	}
	for _, c := range []struct {
		from, took time.Duration
		usable     bool
		relay      int
	}{
		{from: 100 * ms, took: 10 * ms, relay: 1},
		{from: 120 * ms, took: 0, relay: 1},
		{from: 500 * ms, usable: true, took: 400 * ms, relay: 2},
		{from: 960 * ms, usable: true, took: never, relay: 2},
	} {
		if took, relay := timeToChange(changes, c.from, c.usable); took != c.took || relay != c.relay {
			t.Errorf("%+v: took %v at relay %d", c, took, relay)
		}
	}
}

func TestOnlyEnhancedRepliesEndARampOrAGap(t *testing.T) {
	var requests []request
	for at := time.Duration(0); at < 10*time.Second; at += 100 * ms {
		requests = append(requests, request{at: at, enhanced: at >= 2500*ms && (at < 7*time.Second || at >= 8*time.Second)})
	}
	if took := timeToRamp(requests, 5*time.Second, 7*time.Second); took != 4*time.Second {
		t.Errorf("the ramp took %v", took)
	}
	if took := timeToRamp(requests, time.Second, 2*time.Second); took != never {
		t.Errorf("with nothing enhanced, the ramp took %v", took)
	}
	if gap := longestGap(requests, 6*time.Second, 10*time.Second); gap != 1100*ms {
		t.Errorf("the gap was %v", gap)
	}
}

func TestUsageCoversTheWholeSpan(t *testing.T) {
	var all readings
	origin := time.Unix(1000, 0)
	for second := range 5 {
		n := float64(second)
		all = append(all, reading{origin.Add(time.Duration(second) * time.Second), [counters]float64{user: n, idle: 3 * n, bytesSent: 10 * n}})
	}
	u := all.between(origin.Add(1500*ms), origin.Add(2500*ms))
	if u.Seconds != 2 || u.share(user) != 0.25 || u.perSecond(bytesSent) != 10 {
		t.Errorf("got %+v", u)
	}
}
