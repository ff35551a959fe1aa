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
