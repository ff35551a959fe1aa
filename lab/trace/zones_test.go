package trace

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"gonum.org/v1/gonum/stat"

	"github.com/lanternfeed/ebb/lab/scenario"
)

func TestALostZonesRequestsMoveAndComeBack(t *testing.T) {
	tr := newTrace(t, `fleet: {zones: {a: {}, b: {load: 0.8}, c: {load: 0.5}}}
events: [{at_s: 2, kind: crash, target: ["zone:b"], failover_s: 4, for_s: 6}]`, 150)
	var counts [10][3]float64
	for r := range tr.All() {
		counts[r.At/(2*time.Second)][tr.fleet.ClientZone(r.Client)]++
	}
	// These are the shares of b's requests that it serves and that have moved, in each 2 s.
	for i, b := range [][2]float64{{1, 0}, {0, 0.25}, {0, 0.75}, {0, 1}, {0, 1}, {0.25, 0.75}, {0.75, 0.25}, {1, 0}} {
		moved := 0.8 * b[1] / 2
		for zone, want := range []float64{1 + moved, 0.8 * b[0], 0.5 + moved} {
			near(t, fmt.Sprintf("zone %d's load from %d s", zone, 2*i), counts[i][zone]/6000, want, 0.045*math.Sqrt(want))
		}
	}
}

func TestOthersHaveTheirOwnRateAndTroubles(t *testing.T) {
	tr := newTrace(t, `traffic: {idle_clients: 1}
others: {ads: {rate: 0.5, latency_ms: 10}}
events: [{at_s: 10, kind: other, name: ads, slow: 3, probability: 0.2}]`, 25)
	var count, waited, failed [2]float64
	for r := range tr.Requests(tr.fleet.OtherClients[0]) {
		wait, fails := tr.OtherFate(&r)
		half := r.At / (10 * time.Second)
		count[half]++
		if waited[half] += wait.Seconds(); fails {
			failed[half]++
		}
	}
	near(t, "the rate", (count[0]+count[1])/20, 750, 20)
	for half, want := range [][2]float64{{0.01, 0}, {0.03, 0.2}} {
		near(t, "the wait", waited[half]/count[half], want[0], want[0]/50)
		near(t, "the failed share", failed[half]/count[half], want[1], want[1]/10)
	}
	if !slices.Equal(slices.Collect(tr.All()), slices.Collect(newTrace(t, "", 25).All())) {
		t.Error("another service changed Lanternfeed's requests")
	}
}

func TestFeaturesExplainTheirShareOfValue(t *testing.T) {
	tr := newTrace(t, "value: {user_sigma: 1, hints: false, features: {count: 4, explains: 0.8}}", 25)
	var logs, useful, useless []float64
	for user := range uint64(20_000) {
		x := tr.AppendFeatures(nil, user)
		logs, useful, useless = append(logs, math.Log(tr.userFactor(user))), append(useful, x[0]+x[1]), append(useless, x[2]+x[3])
	}
	near(t, "the mean", stat.Mean(logs, nil), -0.5, 0.03)
	near(t, "sigma", stat.StdDev(logs, nil), 1, 0.03)
	near(t, "the first half's correlation", stat.Correlation(logs, useful, nil), math.Sqrt(0.8), 0.01)
	near(t, "the second half's", stat.Correlation(logs, useless, nil), 0, 0.03)
	if r := tr.Request(1, 0); r.Hints != [scenario.NumPlans]float64{} {
		t.Errorf("hints: %v", r.Hints)
	}
}

func TestCallsSpreadOverAShardsHostsInTheZone(t *testing.T) {
	tr := newTrace(t, `fleet: {zones: {a: {}, b: {}}}
service: {feature_scope: zone}
groups: {one: {pool: feature, count: 1, zone: a}}
events: [{at_s: 10, kind: hot, target: [one], share: 0.5}]`, 100)
	requests := slices.Collect(tr.Requests(tr.fleet.Cells[0].Clients))
	goesTo := func(host int) func(*Request) bool {
		return func(r *Request) bool { return tr.Host(r, scenario.StageFeature, 0) == host }
	}
	for _, host := range slices.Concat(tr.fleet.Zones[0].Shards...) {
		near(t, "a host's share", share(requests, 0, 10, goesTo(host)), 0.125, 0.01)
	}
	near(t, "the hot host's share", share(requests, 10, 20, goesTo(tr.fleet.Members["one"].Hosts[0])), 0.5, 0.02)
}
