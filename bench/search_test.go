package main

import (
	"errors"
	"math"
	"testing"

	"github.com/lanternfeed/ebb/bench/peers"
	"github.com/lanternfeed/ebb/lab/report"
)

func TestTheSearchStopsAtTheGateOfTheStrictestScenario(t *testing.T) {
	best, err := climb(peers.Setting{Name: "any", Wait: 0.5, Replicas: 2}, func(s peers.Setting) (trial, error) {
		harvest := report.Number(s.Wait/2 - math.Abs(s.Replicas-1))
		return trial{s, []run{{Harvest: harvest, P99: 1}, {Harvest: harvest, P99: report.Number(s.Wait / 0.82)}}}, nil
	})
	if err != nil || best.Wait < 0.85 || best.Wait > 0.902 || math.Abs(best.Replicas-1) > 0.1 || best.Depth != 0 {
		t.Errorf("settled on %v, %v", best.Setting, err)
	}
}

func TestAFailedTrialEndsTheSearchAndKeepsTheBest(t *testing.T) {
	failure := errors.New("no cores")
	best, err := climb(peers.Setting{Name: "any", Wait: 1}, func(s peers.Setting) (trial, error) {
		if s.Wait > 1.15 {
			return trial{}, failure
		}
		return trial{s, []run{{Harvest: report.Number(s.Wait)}}}, nil
	})
	if !errors.Is(err, failure) || best.Wait != 1.1 {
		t.Errorf("settled on %v, %v", best.Setting, err)
	}
}

func TestEveryEntryHasOneSetting(t *testing.T) {
	for _, e := range peers.Entries {
		if s := peers.Settings[e.Name]; s.Name != e.Name || s.Replicas == 0 {
			t.Errorf("%s: %v", e.Name, s)
		}
	}
}
