package leader_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/control/meter"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// seeds runs a test on fleets that have settled, each at another phase. In one of each three the gates hold slices and
// claim from the leader. In the others their relays renew them and hold the slices, with and without demand.
func seeds(t *testing.T, n uint64, test func(f *fleet, fail func(format string, args ...any))) {
	t.Parallel()
	for seed := range n {
		settled(t, seed, false, test)
		settled(t, seed, true, test)
		settled(t, seed, true, withDemand(test))
	}
}

// withDemand first has each relay want about one and a half caps, by an amount that changes twice a second.
func withDemand(test func(*fleet, func(string, ...any))) func(*fleet, func(string, ...any)) {
	return func(f *fleet, fail func(string, ...any)) {
		f.drawing = true
		for _, r := range f.relays {
			var plans float64
			f.every(&r.process, 500*time.Millisecond, func() { plans = f.rnd.ExpFloat64() + f.rnd.ExpFloat64() + f.rnd.ExpFloat64() })
			f.every(&r.process, 20*time.Millisecond, func() {
				for range int(plans + f.rnd.Float64()) {
					if f.admits(r) {
						r.Quota().End(f.clock(&r.process), onePlan)
					}
				}
			})
		}
		f.run(4*time.Second, nil)
		test(f, fail)
	}
}

func settled(t *testing.T, seed uint64, upgraded bool, test func(f *fleet, fail func(format string, args ...any))) {
	f := newFleet(t, seed, true)
	if f.upgraded = upgraded; upgraded {
		f.directory = directory.New(f.clock(&f.board))
	}
	f.run(3*time.Second+time.Duration(f.rnd.Int64N(int64(time.Second))), nil)
	test(f, func(format string, args ...any) {
		t.Helper()
		t.Fatalf("seed %d, upgraded %v, drawing %v, at %v: "+format, append([]any{seed, upgraded, f.drawing, f.now}, args...)...)
	})
}

// unharmed fails if any lease nears its end, or a gate or slice goes out of use.
func (f *fleet) unharmed(fail func(string, ...any)) func() {
	var checked time.Duration
	return func() {
		if f.now-checked < 5*time.Millisecond {
			return
		}
		checked = f.now
		for i, p := range f.peers {
			if f.left(p) < time.Second {
				fail("peer %d has %v of its lease left", i, f.left(p))
			}
		}
		held, floor := f.gateSlices(), 0.7
		if f.upgraded {
			if held = f.relaySlices(f.lost); f.lost != nil {
				floor = 0.25 // It takes up to three quarters of its slice with it.
			}
		}
		if f.fewestGates() != len(f.gates()) || held < floor*capPerSecond {
			fail("a client lists %d gates, and slices add up to %v", f.fewestGates(), held)
		}
	}
}

func TestRandomFaultsStretchNoLeaseAndBreakNoCap(t *testing.T) {
	slowtest.Sweep(t)
	seeds(t, 12, func(f *fleet, fail func(string, ...any)) {
		f.replay = true
		safe := func() {
			for i, p := range f.peers {
				if left := f.left(p); left > 0 && f.now+left > f.confirmed+lease.Max {
					fail("peer %d holds a lease until %v, on a confirmation at %v", i, f.now+left, f.confirmed)
				}
			}
			if sum := f.slices(); sum > capPerSecond*(1+1e-9) {
				fail("slices add up to %v", sum)
			}
		}
		for range 25 {
			victims := []*process{&f.relays[f.rnd.IntN(2)].process, &f.peers[f.rnd.IntN(len(f.peers))].process}
			if f.leader != nil {
				victims = append(victims, &f.leader.process)
			}
			p, until := victims[f.rnd.IntN(len(victims))], f.now+time.Duration(f.rnd.Int64N(int64(6*time.Second)))
			switch f.rnd.IntN(7) {
			case 0:
				p.frozen = until
			case 1:
				p.mute = until
			case 2:
				p.deaf = until
			case 3:
				f.leader = nil
			case 4, 5:
				f.elect()
			default:
				f.maxDelay = time.Millisecond << f.rnd.IntN(10)
			}
			f.run(time.Duration(f.rnd.Int64N(int64(2*time.Second))), safe)
		}
		f.replay, f.maxDelay = false, time.Millisecond
		f.elect()
		f.run(16*time.Second, safe)
		f.run(time.Second, f.unharmed(fail))
	})
}

func TestLeasesEndAfterEveryKindOfCut(t *testing.T) {
	for name, cut := range map[string]func(*fleet){
		"the quorum is lost":  func(f *fleet) { f.leader = nil },
		"the leader hangs":    func(f *fleet) { f.leader.frozen = forever },
		"the policy is stuck": func(f *fleet) { f.leader.stuck = forever },
		"the leader is mute":  func(f *fleet) { f.leader.mute = forever },
		"the leader is deaf":  func(f *fleet) { f.leader.deaf = forever },
		"the relays are mute": func(f *fleet) { f.relays[0].mute, f.relays[1].mute = forever, forever },
		"the relays are deaf": func(f *fleet) { f.relays[0].deaf, f.relays[1].deaf = forever, forever },
		"peers hear pushes but cannot ask": func(f *fleet) {
			for _, p := range f.peers {
				p.mute = forever
			}
			f.every(&f.board, 100*time.Millisecond, func() {
				f.leader.Set(f.settings)
				f.announce(f.leader)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			seeds(t, 3, func(f *fleet, fail func(string, ...any)) {
				cut(f)
				f.run(lease.Max, nil)
				f.run(3*time.Second, func() {
					if i := slices.IndexFunc(f.peers, func(p *peer) bool { return f.left(p) > 0 }); i >= 0 {
						fail("peer %d still holds a lease", i)
					}
				})
			})
		})
	}
}

func failOver(f *fleet, fail func(string, ...any)) {
	f.leader.frozen, f.leader = forever, nil
	f.run(1500*time.Millisecond, f.unharmed(fail))
	f.elect()
	f.run(7*time.Second, f.unharmed(fail))
}

func TestFailoverCostsNothing(t *testing.T) { seeds(t, 10, failOver) }

// With these seeds, demand calls for a third of the cap to change hands at once.
func TestALargeShiftOfDemandLeavesMostOfACapInForce(t *testing.T) {
	for _, seed := range []uint64{105, 180} {
		settled(t, seed, false, failOver)
		settled(t, seed, true, withDemand(failOver))
	}
}

func TestAnElectionDuringAShiftBetweenRelaysLeavesMostOfACapInForce(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for seed := range uint64(12) {
		settled(t, seed, true, func(f *fleet, fail func(string, ...any)) {
			want := func(r *relay, every time.Duration) {
				f.every(&r.process, every, func() {
					if f.admits(r) {
						r.Quota().End(f.clock(&r.process), onePlan)
					}
				})
			}
			want(f.relays[0], 8*time.Millisecond)
			f.run(5*time.Second, nil)
			want(f.relays[1], 2*time.Millisecond)
			f.run(time.Duration(seed)*300*time.Millisecond, f.unharmed(fail))
			failOver(f, fail)
		})
	}
}

func TestHungRelayIsLeftWithinASecondAndBlamesNobody(t *testing.T) {
	slowtest.Sweep(t)
	seeds(t, 10, func(f *fleet, fail func(string, ...any)) {
		f.lost = f.relays[0]
		f.lost.frozen = f.now + 8*time.Second
		f.run(time.Second, f.unharmed(fail))
		if stats := f.relays[1].Stats(0); stats.Clients+stats.Gates != len(f.peers) {
			fail("the other relay has only %+v", stats)
		}
		if f.run(6*time.Second, f.unharmed(fail)); f.upgraded && f.relaySlices(f.lost) < 0.99*capPerSecond {
			fail("the other relay holds only %v", f.relaySlices(f.lost))
		}
		f.run(3*time.Second, f.unharmed(fail))
	})
}

func TestBrieflyPausedRelayBlamesNobody(t *testing.T) {
	seeds(t, 10, func(f *fleet, fail func(string, ...any)) {
		f.relays[0].frozen = f.now + 200*time.Millisecond
		f.run(time.Second, f.unharmed(fail))
	})
}

func TestPeersLeaveARelayThatCannotHearTheLeader(t *testing.T) {
	slowtest.Sweep(t)
	seeds(t, 10, func(f *fleet, fail func(string, ...any)) {
		f.relays[0].leader, f.lost = nil, f.relays[0]
		f.run(8*time.Second, f.unharmed(fail))
	})
}

func TestStallIsKnownWithin100msAndUndoneAtOnce(t *testing.T) {
	seeds(t, 10, func(f *fleet, fail func(string, ...any)) {
		f.peers[4].frozen, f.peers[5].frozen = f.now+2*time.Second, f.now+2*time.Second
		f.run(100*time.Millisecond, nil)
		for _, p := range f.clients() {
			if gates, pools := p.client.Supply(); len(gates) != 4 || pools[0].Pool != "ranker" || pools[0].Cores != 0 {
				fail("a client has %v and %v", gates, pools)
			}
		}
		f.run(1930*time.Millisecond, nil)
		f.run(time.Second, f.unharmed(fail))
	})
}

func TestNoDetectionLeavesStalledGatesListed(t *testing.T) {
	f := newFleet(t, 1, false)
	f.run(3*time.Second, nil)
	f.peers[5].frozen = forever
	if f.run(3*time.Second, nil); f.fewestGates() != len(f.gates()) {
		t.Errorf("a client lists %d gates", f.fewestGates())
	}
}

func TestStopIsPushedAndConfirmed(t *testing.T) {
	slowtest.Sweep(t)
	seeds(t, 5, func(f *fleet, fail func(string, ...any)) {
		confirmed := func() bool { return f.leader.Confirmation(f.clock(&f.leader.process), nil).GetConfirmed() }
		if f.gates()[0].gate.Grant().Share == 0 {
			fail("there is no work to stop")
		}
		f.settings.Stopped = true
		f.leader.Set(f.settings)
		if f.announce(f.leader); confirmed() {
			fail("confirmed before any gate was told")
		}
		if n := f.status().GetUnstoppedGates(); int(n) != len(f.gates()) {
			fail("status counts %d gates that have yet to stop", n)
		}
		stopped := func() {
			for i, p := range f.peers {
				var terms ebbv1.Terms
				if err := proto.Unmarshal(p.client.Terms(), &terms); err != nil || p.gate.Grant().Share > 0 || p.hello.Gate == nil && !terms.GetStopped() {
					fail("peer %d has not stopped", i)
				}
			}
		}
		f.run(100*time.Millisecond, nil)
		stopped()
		if f.run(400*time.Millisecond, nil); !confirmed() {
			fail("not confirmed")
		}
		f.elect()
		f.run(time.Second, stopped)
	})
}

func TestAtRestTheControllersHearNothingOfSingleGates(t *testing.T) {
	settled(t, 1, true, func(f *fleet, fail func(string, ...any)) {
		for _, stopped := range []bool{false, true, false} {
			f.settings.Stopped = stopped
			f.leader.Set(f.settings)
			f.run(2*time.Second, nil)
			f.claims, f.records = 0, 0
			if f.run(15*time.Second, f.unharmed(fail)); f.claims+f.records > 0 || f.gates()[0].gate.Grant().Stopped != stopped {
				fail("%d claims and %d records were sent, and a gate holds %+v", f.claims, f.records, f.gates()[0].gate.Grant())
			}
		}
	})
}

func TestAConfirmedStopIsTrueThroughRandomFaults(t *testing.T) {
	slowtest.Sweep(t)
	seeds(t, 12, func(f *fleet, fail func(string, ...any)) {
		f.replay = true
		confirmations := 0
		f.every(&f.board, 5*time.Millisecond, func() {
			if f.leader.frozen > f.now || !f.leader.Confirmation(f.clock(&f.leader.process), nil).GetConfirmed() {
				return
			}
			confirmations++
			if i := slices.IndexFunc(f.gates(), func(p *peer) bool { return f.left(p) > 0 && !p.gate.Grant().Stopped }); i >= 0 {
				fail("the stop is confirmed, and gate %d may work", i)
			}
		})
		for range 24 {
			p := []*process{&f.relays[f.rnd.IntN(2)].process, &f.gates()[f.rnd.IntN(6)].process}[f.rnd.IntN(2)]
			until := f.now + time.Duration(f.rnd.Int64N(int64(12*time.Second)))
			[]func(){func() { p.frozen = until }, func() { p.mute = until }, func() { p.deaf = until }, f.elect, func() { f.leader.stuck = until }, func() {}}[f.rnd.IntN(6)]()
			f.run(time.Duration(f.rnd.Int64N(int64(2*time.Second))), nil)
			f.settings.Stopped = !f.settings.Stopped
			f.leader.Set(f.settings)
			f.run(time.Duration(f.rnd.Int64N(int64(6*time.Second))), nil)
		}
		if confirmations == 0 {
			fail("no stop was confirmed")
		}
	})
}

func TestNoClientLosesItsCutoffInAFailover(t *testing.T) {
	slowtest.Sweep(t)
	seeds(t, 2, func(f *fleet, fail func(string, ...any)) {
		var times meter.Sketch
		for i := range 200 {
			times.Add(time.Duration(100+i) * 200 * time.Microsecond)
		}
		for _, p := range f.clients() {
			p.report = &ebbv1.ClientReport{ClientSeconds: 0.5, Requests: 200, Endpoints: []*ebbv1.EndpointReport{{Name: "home", Baseline: times.Proto()}}}
		}
		f.run(10*time.Second, nil)
		f.every(&f.board, 10*time.Millisecond, func() {
			for i, p := range f.clients() {
				if terms := new(ebbv1.Terms); proto.Unmarshal(p.client.Terms(), terms) != nil || len(terms.Endpoints) == 0 {
					fail("client %d has no cutoff", i)
				}
			}
		})
		failOver(f, fail)
	})
}
