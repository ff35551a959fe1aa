package sched

import "testing"

func TestGatesStartedTogetherAreNotQuietTogether(t *testing.T) {
	hosts := make([]*host, 100)
	for i := range hosts {
		hosts[i] = newHost(t, Config{Cores: 1, Seed: uint64(i + 1)})
	}
	most := 0
	for range 600 {
		quiet := 0
		for _, h := range hosts {
			h.arrive()
			h.wait(50 * ms)
			h.leave()
			if h.wait(50 * ms); h.Quiet() {
				quiet++
			}
		}
		most = max(most, quiet)
	}
	if most == 0 || most > len(hosts)/5 {
		t.Errorf("at most %d of %d gates were quiet at once, want a few", most, len(hosts))
	}
}
