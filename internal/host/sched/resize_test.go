package sched

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/control/meter"
)

func TestAResizedHostCountsAsOneThatBeganSo(t *testing.T) {
	type size struct{ cores, keepFree int }
	sizes := []size{{1, 0}, {1, 1}, {2, 1}, {8, 1}}
	for _, from := range sizes {
		for _, to := range sizes {
			for calls := range 10 {
				now := mono.Time(time.Hour)
				s := New(now, Config{Cores: from.cores, KeepFree: from.keepFree}, nil, meter.NewGate())
				for range calls + 1 {
					s.Load().Begin(now)
				}
				s.Resize(now, to.cores, to.keepFree)
				if nth := s.Load().End(now); nth != calls+1 || s.Load().InFlight() != calls {
					t.Fatalf("from %v to %v, call %d of %d ends as number %d", from, to, calls+1, calls+1, nth)
				}
				use := s.Report(now.Add(time.Second)).Use
				if use.Total != float64(to.cores) || use.Baseline != float64(min(calls, to.cores)) || use.Usable != float64(max(to.cores-to.keepFree-calls, 0)) {
					t.Fatalf("from %v to %v with %d calls: %v", from, to, calls, use)
				}
			}
		}
	}
}

func TestAReplicaGivesWayToNeighborsAndComesBack(t *testing.T) {
	now := mono.Time(time.Hour)
	s := New(now, Config{Cores: 1}, nil, meter.NewGate())
	s.Grant(now, lease.Grant{Expires: now.Add(time.Hour), Share: 1, Opportunistic: true})
	for range 3 {
		s.Contended(true)
	}
	cut := s.Share(now)
	for range 10 {
		s.Contended(false)
	}
	if cut != 0.125 || s.Share(now) != 1 {
		t.Errorf("the share was %v, and is %v", cut, s.Share(now))
	}
}
