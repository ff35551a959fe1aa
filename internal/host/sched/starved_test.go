package sched

import "testing"

func TestTheFleetsCutAndAStarvedMachinesOwnDoNotMultiply(t *testing.T) {
	for granted, want := range map[float64]float64{1: starvedShare, 0.5: starvedShare, starvedShare: starvedShare, 0.01: 0.01, 0: 0} {
		h := leased(t, Config{Cores: 1})
		for range 20 {
			h.lease(granted)
			h.arrive()
			h.leave()
			h.wait(400 * ms)
			h.Stolen(h.now, 0.08)
		}
		if got := h.Share(h.now); got != want {
			t.Errorf("granted %v, the share is %v, want %v", granted, got, want)
		}
	}
}

func TestAGateHoldsBackOnlyForALossThatStandsOutInItsCell(t *testing.T) {
	for _, c := range []struct {
		usual   float32
		toldFor int
		want    float64
	}{{0.08, 20, 1}, {0.01, 20, starvedShare}, {0.08, 1, starvedShare}} {
		h := leased(t, Config{Cores: 1})
		for i := range 20 {
			if h.lease(1); i < c.toldFor {
				h.starved.hear(h.now, c.usual)
			}
			h.arrive()
			h.leave()
			h.wait(400 * ms)
			h.Stolen(h.now, 0.08)
		}
		if got := h.Share(h.now); got != c.want {
			t.Errorf("told %d times of a usual loss of %v, the share is %v, want %v", c.toldFor, c.usual, got, c.want)
		}
	}
}
