package leader_test

import (
	"testing"
	"time"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAPlansStopCountsGatesThatCannotSayWhatTheyRunAsUnheard(t *testing.T) {
	t.Parallel()
	settled(t, 1, true, func(f *fleet, fail func(string, ...any)) {
		old := len(f.gates()) // The fleet's own name no running plans, as with 0.3.
		f.addPeer(&ebbv1.GateRecord{Id: 98, Addr: "heard:1", Pool: "serving", Cores: 1, NamesRunningPlans: true})
		frozen := f.addPeer(&ebbv1.GateRecord{Id: 99, Addr: "frozen:1", Pool: "serving", Cores: 1, NamesRunningPlans: true})
		for unheard, plan := range []string{"deep", "heavy"} {
			f.settings.Scoped = []*ebbv1.LoggedChange{{Number: uint64(7 + unheard), Kind: ebbv1.ChangeKind_CHANGE_KIND_SCOPED_STOP, Plan: plan}}
			f.leader.Set(f.settings)
			f.run(7*time.Second, nil)
			c := f.leader.Confirmation(f.clock(&f.leader.process), &ebbv1.ConfirmRequest{Plan: plan})
			if !c.GetConfirmed() || int(c.GetGates()) != old+2 || int(c.GetUnheard()) != old+unheard {
				fail("want %d of %d gates unheard, and got %v", old+unheard, old+2, c)
			}
			f.claims = 0
			if f.run(time.Second, nil); f.claims > 0 {
				fail("gates that have answered sent %d more claims", f.claims)
			}
			frozen.frozen = forever
		}
	})
}

func TestAZonesStopHearsFromTheGatesThatServeItsClientsElsewhere(t *testing.T) {
	t.Parallel()
	settled(t, 1, true, func(f *fleet, fail func(string, ...any)) {
		old := len(f.gates()) // The fleet's own name no running zones, as with 0.4.
		f.addPeer(&ebbv1.GateRecord{Id: 98, Addr: "b:1", Pool: "ranker", Cores: 1, Zone: "b", NamesRunningZones: true})
		lender := f.addPeer(&ebbv1.GateRecord{Id: 99, Addr: "a:1", Pool: "ranker", Cores: 1, Zone: "a", NamesRunningZones: true})
		f.run(3*time.Second, nil)
		lender.frozen = forever
		f.settings.Scoped = []*ebbv1.LoggedChange{{Number: 7, Kind: ebbv1.ChangeKind_CHANGE_KIND_SCOPED_STOP, Zone: "c"}}
		f.leader.Set(f.settings)
		f.run(7*time.Second, nil)
		c := f.leader.Confirmation(f.clock(&f.leader.process), &ebbv1.ConfirmRequest{Zone: "c"})
		if !c.GetConfirmed() || int(c.GetUnheard()) != old+1 {
			fail("want %d gates unheard, and got %v", old+1, c)
		}
	})
}
