package rig

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lab/raw"
)

func TestTheWorstStolenSecondIsOfANodeThatServesRequests(t *testing.T) {
	seats := []*seat{
		{Spec: node.Spec{Name: "ledger-0", Role: node.Ledger}, cores: []int{0}},
		{Spec: node.Spec{Name: "serving-0", Role: node.Host}, cores: []int{1}},
	}
	stat := func(a, b float64) procfs.Stat {
		return procfs.Stat{CPUTotal: procfs.CPUStat{Steal: a + b}, CPU: map[int64]procfs.CPUStat{0: {Steal: a}, 1: {Steal: b}}}
	}
	samples := []procfs.Stat{stat(7, 7), stat(7.9, 7.01), stat(7.9, 7.31), stat(7.9, 7.41)}
	var got raw.Stolen
	for i := range 3 {
		addStolen(&got, seats, time.Duration(i)*time.Second, samples[i], samples[i+1])
	}
	if want := (raw.Stolen{Total: 1310 * time.Millisecond, Worst: 300 * time.Millisecond, Node: "serving-0", At: time.Second}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
