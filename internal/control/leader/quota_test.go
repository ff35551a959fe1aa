package leader_test

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/control/fanout"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const perPlan = 10

var onePlan = []*ebbv1.Draw{{Cap: "candidates", Amount: perPlan}}

func (f *fleet) admits(r *relay) bool {
	return r.Quota().Begin(f.clock(&r.process), onePlan) == ebbv1.Verdict_VERDICT_ADMITTED
}

func TestRelaysTogetherAdmitNoMoreThanACapThroughRandomFaults(t *testing.T) {
	seeds(t, 6, func(f *fleet, fail func(string, ...any)) {
		f.replay = true
		var drawn []time.Duration // in the last second
		busy := f.relays[0]
		for _, r := range f.relays {
			f.every(&r.process, 4*time.Millisecond, func() {
				if r != busy && f.rnd.IntN(20) > 0 || !f.admits(r) {
					return
				}
				r.Quota().End(f.clock(&r.process), onePlan)
				for drawn = append(drawn, f.now); drawn[0] <= f.now-time.Second; {
					drawn = drawn[1:]
				}
				if len(drawn)*perPlan > capPerSecond {
					fail("%d plans were admitted in a second", len(drawn))
				}
			})
		}
		for range 20 {
			p, until := f.relays[f.rnd.IntN(2)], f.now+time.Duration(f.rnd.Int64N(int64(6*time.Second)))
			[]func(){func() { p.frozen = until }, func() { p.mute = until }, func() { p.deaf = until }, f.elect, func() {}, func() {}}[f.rnd.IntN(6)]()
			busy = f.relays[f.rnd.IntN(2)]
			f.run(time.Duration(f.rnd.Int64N(int64(6*time.Second))), nil)
		}
		f.replay = false
		if f.run(20*time.Second, nil); len(drawn)*perPlan < 0.85*capPerSecond {
			fail("only %d plans were admitted in the last second", len(drawn))
		}
	})
}

func TestAStopWaitsForPlansThatNoGateSees(t *testing.T) {
	seeds(t, 3, func(f *fleet, fail func(string, ...any)) {
		r := f.relays[0]
		confirmation := func() *ebbv1.Confirmation {
			f.run(time.Second, nil)
			return f.leader.Confirmation(f.clock(&f.leader.process))
		}
		if f.run(4*time.Second, nil); !f.admits(r) {
			fail("no plan is admitted")
		}
		f.settings.Stopped = true
		f.leader.Set(f.clock(&f.leader.process), f.settings)
		if c := confirmation(); c.Confirmed || c.WorkingRelays != 1 || int(c.Gates) != len(f.gates()) || f.admits(r) {
			fail("with a plan running: %v", c)
		}
		r.Quota().End(f.clock(&r.process), onePlan)
		if c := confirmation(); !c.Confirmed {
			fail("once it has returned: %v", c)
		}
	})
}

func TestARelayAdmitsPlansUnderALeaderThatSlicesNothingForIt(t *testing.T) {
	r := fanout.New(0, fanout.Config{})
	r.Granted(0, &ebbv1.RelayGrant{Terms: []byte{}, Offer: &ebbv1.LeaseOffer{Epoch: 1, Request: r.Request(0).Request, LifeNs: int64(time.Second)}})
	if verdict := r.Quota().Begin(0, onePlan); verdict != ebbv1.Verdict_VERDICT_ADMITTED {
		t.Errorf("got %v", verdict)
	}
}

func TestARelayThatStandsByHasItsPartOfACapThatDoesNotBind(t *testing.T) {
	seeds(t, 1, func(f *fleet, fail func(string, ...any)) {
		busy := f.relays[0]
		f.every(&busy.process, 50*time.Millisecond, func() {
			if f.admits(busy) {
				busy.Quota().End(f.clock(&busy.process), onePlan)
			}
		})
		f.run(15*time.Second, nil)
		for i := range 20 {
			if !f.admits(f.relays[1]) {
				fail("it admits only %d plans", i)
			}
		}
	})
}
