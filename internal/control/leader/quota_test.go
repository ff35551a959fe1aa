package leader_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/control/fanout"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const perPlan = 10

var onePlan = drawing("deep", perPlan)

func drawing(plan string, amount float64) *ebbv1.Order {
	return &ebbv1.Order{Plan: plan, Size: 1, Stages: []*ebbv1.OrderStage{{Pool: "serving", Draws: []*ebbv1.Draw{{Cap: "candidates", Amount: amount}}}}}
}

func (f *fleet) admits(r *relay) bool {
	return r.Quota().Begin(f.clock(&r.process), onePlan) == ebbv1.Verdict_VERDICT_ADMITTED
}

// mixedSeeds is seeds for tests that bring their own demand. In half of the fleets, gates want slices too.
func mixedSeeds(t *testing.T, n uint64, test func(f *fleet, fail func(string, ...any))) {
	t.Parallel()
	for seed := range slowtest.Seeds(n) {
		settled(t, seed, false, test)
		settled(t, seed, true, test)
	}
}

func TestRelaysTogetherAdmitNoMoreThanACapThroughRandomFaults(t *testing.T) {
	mixedSeeds(t, 6, func(f *fleet, fail func(string, ...any)) {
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
		f.replay, f.gateWants = false, 0 // The gates must hand their part over.
		if f.run(20*time.Second, nil); len(drawn)*perPlan < 0.85*capPerSecond {
			fail("only %d plans were admitted in the last second", len(drawn))
		}
	})
}

func TestAStopWaitsForPlansThatNoGateSees(t *testing.T) {
	mixedSeeds(t, 20, func(f *fleet, fail func(string, ...any)) {
		f.gateWants = 20 // They share the relays' cap, which must have room.
		r := f.relays[0]
		confirmation := func() *ebbv1.Confirmation {
			f.run(time.Second, nil)
			return f.leader.Confirmation(f.clock(&f.leader.process), nil)
		}
		if f.run(8*time.Second, nil); !f.admits(r) { // The gates' earlier demand takes up to 6 s to fade.
			fail("no plan is admitted")
		}
		f.settings.Stopped = true
		f.leader.Set(f.settings)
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
	mixedSeeds(t, 1, func(f *fleet, fail func(string, ...any)) {
		busy, holders := f.relays[0], len(f.relays)
		if f.gateWants = 20; !f.upgraded {
			holders += len(f.gates())
		}
		f.every(&busy.process, 50*time.Millisecond, func() {
			if f.admits(busy) {
				busy.Quota().End(f.clock(&busy.process), onePlan)
			}
		})
		f.run(15*time.Second, nil)
		for i := range 40 / holders {
			if !f.admits(f.relays[1]) {
				fail("it admits only %d plans", i)
			}
		}
	})
}

func TestUnseenDrawsAndExtraCallsStayUnderOneCapTogether(t *testing.T) {
	settled(t, 1, true, func(f *fleet, fail func(string, ...any)) {
		var drawn []time.Duration // in the last second
		draw := func() {
			for drawn = append(drawn, f.now); drawn[0] <= f.now-time.Second; {
				drawn = drawn[1:]
			}
			if len(drawn)*perPlan > capPerSecond {
				fail("%d draws were made in a second", len(drawn))
			}
		}
		gateless, twice := drawing("gateless", perPlan), drawing("twice", perPlan)
		for _, r := range f.relays {
			f.every(&r.process, 10*time.Millisecond, func() {
				q, now, o := r.Quota(), f.clock(&r.process), []*ebbv1.Order{gateless, twice}[f.rnd.IntN(2)]
				if q.Begin(now, o) != ebbv1.Verdict_VERDICT_ADMITTED {
					return
				}
				defer q.End(now, o)
				if o == gateless {
					draw()
					return
				}
				for range 2 {
					if allowed, _ := q.BeginCall(now, o, 0, 1); allowed {
						draw()
						q.EndCall(now, o, 0, 1)
					}
				}
			})
		}
		if f.run(10*time.Second, nil); len(drawn)*perPlan < 0.85*capPerSecond {
			fail("only %d draws were made in the last second", len(drawn))
		}
	})
}

func TestCappedPlansResumeWithin2SecondsOfLosingTheirRelay(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	const takes, noticed = 100 * time.Millisecond, 300 * time.Millisecond
	for seed, perSecond := range []float64{2.1, 3, 5, 10, 20, 40, 100} {
		for _, dies := range []bool{true, false} { // Otherwise it is cut off from its clients alone.
			settled(t, uint64(seed), true, func(f *fleet, fail func(string, ...any)) {
				dispatcher, last := f.relays[0], f.now
				f.every(&f.board, time.Duration(float64(time.Second)/(4*perSecond)), func() {
					r := dispatcher
					if r == nil {
						return
					}
					o := drawing("deep", capPerSecond/perSecond)
					if o.Cutoff = int64(f.clock(&r.process).Add(takes)); r.Quota().Begin(f.clock(&r.process), o) == ebbv1.Verdict_VERDICT_ADMITTED {
						last = f.now
						f.at(f.now+takes, &r.process, func() { r.Quota().End(f.clock(&r.process), o) })
					}
				})
				if f.run(8*time.Second, nil); dies {
					dispatcher.frozen = forever
				}
				dispatcher, last = nil, f.now
				f.run(noticed, nil)
				dispatcher = f.relays[1]
				f.run(12*time.Second, func() {
					if f.now-last > 2*time.Second-takes {
						fail("with %v draws a second, and death %v, none was admitted since %v", perSecond, dies, last)
					}
				})
			})
		}
	}
}

// loseLeaderAndRelay has the first relay admit plans under a cap of 20 a second, and calls lose. The second then gets them too,
// and a successor is elected 0.5 s later. It returns the longest time in which the second admitted none.
func (f *fleet) loseLeaderAndRelay(lose, check func()) (gap time.Duration) {
	plan, last := drawing("deep", capPerSecond/20), f.now
	dispatch := func(r *relay) {
		f.every(&r.process, 10*time.Millisecond, func() {
			if r.Quota().Begin(f.clock(&r.process), plan) == ebbv1.Verdict_VERDICT_ADMITTED {
				if r.Quota().End(f.clock(&r.process), plan); r == f.relays[1] {
					last = f.now
				}
			}
		})
	}
	dispatch(f.relays[0])
	f.run(8*time.Second, nil)
	lose()
	dispatch(f.relays[1])
	last = f.now
	f.run(500*time.Millisecond, nil)
	f.elect()
	f.run(10*time.Second, func() {
		gap = max(gap, f.now-last)
		check()
	})
	return gap
}

// This test is expected to fail: journal/bugs/bug-capped-plans-wait-for-new-leader.md.
func TestCappedPlansResumeWithin2SecondsOfLosingARelayThatAlsoLed(t *testing.T) {
	t.Parallel()
	settled(t, 1, true, func(f *fleet, fail func(string, ...any)) {
		gap := f.loseLeaderAndRelay(func() { f.relays[0].frozen, f.leader.frozen, f.leader = forever, forever, nil }, func() {})
		knownbug.Shows(t, gap > 2*time.Second, fmt.Sprintf("none is admitted for %v", gap))
	})
}

// To the successor, this looks the same as their death.
func TestACapHoldsWhileARelayIsCutOffWithItsLeader(t *testing.T) {
	t.Parallel()
	settled(t, 1, true, func(f *fleet, fail func(string, ...any)) {
		var deposed *controller
		var cut, held time.Duration
		f.loseLeaderAndRelay(func() { deposed, f.leader, cut = f.leader, nil, f.now }, func() {
			if f.relays[0].leader = deposed; f.slices() > capPerSecond*1.000001 {
				fail("the slices add up to %v", f.slices())
			} else if f.relaySlices(f.relays[1]) > 0.9*capPerSecond {
				held = f.now - cut
			}
		})
		t.Logf("it held over nine tenths of the cap for %v", held)
	})
}
