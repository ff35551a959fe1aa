package main

import (
	"math"
	"testing"

	"github.com/lanternfeed/ebb/bench/peers"
	"github.com/lanternfeed/ebb/lab/report"
)

func TestTheSearchClimbsAsFarAsTheGateAllows(t *testing.T) {
	s := search{try: func(x peers.Setting) (trial, error) {
		harvest := x.TimeoutMs/100 + x.Deep - math.Abs(x.Heavy-0.47)
		return trial{Setting: x, ControlP99Ms: 50, Passes: x.TimeoutMs <= 52 && x.Deep < 0.07, Harvest: report.Number(harvest)}, nil
	}}
	s.run("any", peers.Peer)
	if got := s.best; !got.Passes || got.TimeoutMs != 51 || got.Deep != 0.06 || math.Abs(got.Heavy-0.47) > 0.01 {
		t.Errorf("settled on %+v", got)
	}
}

func TestEveryEntryHasARecordedSetting(t *testing.T) {
	for _, e := range peers.Entries {
		if s, err := bestSetting(recorded, e, "a scenario that was never searched"); err != nil || s.Name != e.Name {
			t.Errorf("%s: %+v, %v", e.Name, s, err)
		}
	}
}

func TestTheSearchGivesUpTimeoutForABetterShare(t *testing.T) {
	s := search{try: func(x peers.Setting) (trial, error) {
		harvest, longest := x.TimeoutMs/1000, 52.0
		if x.Heavy < 0.3 {
			harvest, longest = harvest+0.1, 40
		}
		return trial{Setting: x, ControlP99Ms: 50, Passes: x.TimeoutMs <= longest && x.Deep == 0, Harvest: report.Number(harvest)}, nil
	}}
	s.run("any", peers.Peer)
	if got := s.best; !got.Passes || got.TimeoutMs != 39 || got.Heavy > 0.3 {
		t.Errorf("settled on %+v", got)
	}
}
