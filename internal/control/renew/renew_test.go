package renew

import (
	"reflect"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestRedialsBackOffAndVisitEveryRelay(t *testing.T) {
	r := NewRoute(5, 1)
	seen, now := map[int]bool{}, mono.Time(0)
	for range 100 {
		relay, wait := r.Next(now)
		if wait > maxBackoff {
			t.Fatalf("a wait of %v", wait)
		}
		seen[relay], now = true, now.Add(wait)
	}
	if len(seen) != 5 || now.Sub(0) < 100*maxBackoff/3 {
		t.Errorf("100 dials of %d relays in %v", len(seen), now.Sub(0))
	}
}

// converse runs one connection whose relay answers after rtt, and returns when
// the route moves on, or after limit.
func converse(r *Route, now mono.Time, rtt, limit time.Duration) (end mono.Time, moved bool) {
	r.Connected(now)
	var answers []mono.Time
	for end := now.Add(limit); now < end; now = now.Add(10 * time.Millisecond) {
		if len(answers) > 0 && answers[0] <= now {
			answers = answers[1:]
			r.Heard(now, 4*time.Second)
		}
		switch r.Step(now) {
		case Ask:
			answers = append(answers, now.Add(rtt))
		case Move:
			return now, true
		case Wait:
		}
	}
	return now, false
}

func TestSlowLinkIsSettledFor(t *testing.T) {
	r, moves := NewRoute(2, 1), 0
	for now, moved := mono.Time(time.Hour), true; moved; moves++ {
		r.Next(now)
		if now, moved = converse(r, now, 700*time.Millisecond, 50*time.Second); moves > 4 {
			t.Fatal("still moving")
		}
	}
}

func TestRelaysThatHangInTurnAreEachLeftWithinASecond(t *testing.T) {
	r, now := NewRoute(3, 1), mono.Time(time.Hour)
	for round := range 6 {
		r.Next(now)
		hung, moved := converse(r, now, time.Millisecond, 6*time.Second)
		if moved {
			t.Fatalf("round %d: left a relay that answers", round)
		}
		for now = hung; r.Step(now) != Move; {
			now = max(now, r.Wake())
		}
		if took := now.Sub(hung); took >= time.Second {
			t.Errorf("round %d: left after %v", round, took)
		}
	}
}

func TestPausedPeerDoesNotBlameItsRelay(t *testing.T) {
	r := NewRoute(2, 1)
	r.Next(0)
	r.Connected(0)
	r.Heard(0, 4*time.Second)
	r.Step(0)
	woke := mono.Time(5 * time.Second)
	if r.Step(woke) == Move {
		t.Error("moved without reading")
	}
	if r.Step(woke.Add(basePatience)) != Move {
		t.Error("stayed with a silent relay")
	}
}

// relaxedUntil runs a connection to a large relay that stops answering at deaf and
// hangs at hung, and returns when the route leaves it.
func relaxedUntil(r *Route, deaf, hung mono.Time) (now mono.Time) {
	r.Next(0)
	r.Connected(0)
	for sent := now; now < mono.Time(awayFor); now = now.Add(time.Millisecond) {
		switch action := r.Step(now); {
		case action == Move:
			return now
		case action == Ask && now < deaf:
			r.Heard(now, 4*time.Second)
			r.Relax(true)
			sent = now
		case now.Sub(sent) >= peerwire.RelayBeat && now < hung:
			r.Beat(now)
			sent = now
		}
	}
	return now
}

// failRecords has the relay renew leases and fail records until the peer moves, or for limit.
func failRecords(r *Route, from mono.Time, limit time.Duration) (took time.Duration) {
	r.Connected(from)
	for ; took < limit; took += 100 * time.Millisecond {
		now := from.Add(took)
		r.Recorded(now, false)
		switch r.Step(now) {
		case Ask:
			r.Heard(now, 4*time.Second)
		case Move:
			return took
		case Wait:
		}
	}
	return took
}

func TestARelayThatCannotReachTheLedgerIsLeft(t *testing.T) {
	const start = mono.Time(time.Second)
	for seed := range uint64(50) {
		r, now := NewRoute(2, seed), start
		for i, least := range []time.Duration{5 * time.Second, 10 * time.Second, 20 * time.Second, 5 * time.Second} {
			if i == 3 {
				r.Recorded(now, true)
			}
			took := failRecords(r, now, time.Minute)
			if now = now.Add(took); took < least || took > 2*least {
				t.Errorf("seed %d: move %d came after %v", seed, i+1, took)
			}
		}
		if took := failRecords(NewRoute(1, seed), start, time.Minute); took < time.Minute {
			t.Errorf("seed %d: left the only relay after %v", seed, took)
		}
	}
}

func TestLargeRelayIsLeftWhenItHangsOrGoesDeaf(t *testing.T) {
	for seed := range uint64(50) {
		at := mono.Time(3*time.Second + time.Duration(seed)*23*time.Millisecond)
		if took := relaxedUntil(NewRoute(2, seed), at, at).Sub(at); took < 0 || took > 800*time.Millisecond {
			t.Errorf("seed %d: left a hung relay after %v", seed, took)
		}
		if took := relaxedUntil(NewRoute(2, seed), at, mono.Time(awayFor)).Sub(at); took < 0 || took > 2*time.Second {
			t.Errorf("seed %d: left a relay that beats but does not answer after %v", seed, took)
		}
	}
}

func TestPeerGoesHome(t *testing.T) {
	r := NewRoute(5, 1)
	home, _ := r.Next(0)
	r.Next(0)
	now, moved := converse(r, 0, 0, 3*awayFor)
	if next, _ := r.Next(now); !moved || now.Sub(0) < awayFor || next != home {
		t.Errorf("after %v: moved %v, to %d; home is %d", now.Sub(0), moved, next, home)
	}
	if _, moved := converse(r, now, 0, 3*awayFor); moved {
		t.Error("left home")
	}
}

func TestSupply(t *testing.T) {
	group := func(pool, shard string, ids ...uint64) *ebbv1.GateGroup {
		g := &ebbv1.GateGroup{Pool: pool, Shard: shard}
		for _, id := range ids {
			g.Gates = append(g.Gates, &ebbv1.GateAddress{Id: id})
		}
		return g
	}
	var c Client
	expect := func(view *ebbv1.GateView, gates int, want ...Capacity) {
		t.Helper()
		c.Apply(0, &ebbv1.PeerGrant{Sequence: c.sequence + 1, View: view})
		if listed, got := c.Supply(); len(listed) != gates || !reflect.DeepEqual(got, want) {
			t.Errorf("got %v and %v, want %d gates and %v", listed, got, gates, want)
		}
	}
	expect(&ebbv1.GateView{
		Groups: []*ebbv1.GateGroup{group("f", "a", 1), group("f", "b", 2), group("r", "", 3, 4, 5, 6)},
		Pools:  []*ebbv1.PoolCores{{Pool: "f", Cores: 2}, {Pool: "r", Cores: 100}},
	}, 6, Capacity{"f", 2, nil}, Capacity{"r", 100, nil})
	expect(&ebbv1.GateView{Groups: []*ebbv1.GateGroup{group("f", "b")}}, 5, Capacity{"f", 2, []string{"b"}}, Capacity{"r", 100, nil})
	expect(&ebbv1.GateView{Groups: []*ebbv1.GateGroup{group("f", "b", 2)}}, 6, Capacity{"f", 2, nil}, Capacity{"r", 100, nil})
	expect(&ebbv1.GateView{Complete: true}, 0, Capacity{"f", 0, []string{"a", "b"}}, Capacity{"r", 0, nil})
}

func TestPeersSpreadOverANewListWithinAMinute(t *testing.T) {
	const peers, relays = 400, 4
	var load [relays]int
	for seed := range uint64(peers) {
		r, relay := NewRoute(1, seed), 0
		r.Next(0)
		r.Connected(0)
		r.Relist(0, relays, relay)
		if r.Step(mono.Time(awayFor)) == Move {
			relay, _ = r.Next(mono.Time(awayFor))
		}
		load[relay]++
	}
	for _, n := range load {
		if n < peers/relays*2/3 {
			t.Fatalf("the relays have %v peers", load)
		}
	}
}

func TestARelayThatIsNotListedIsLeftWithinAMinute(t *testing.T) {
	for seed := range uint64(20) {
		r := NewRoute(1, seed)
		r.Next(0)
		r.Connected(0)
		r.Relist(0, 1+int(seed%3), -1)
		if r.Step(mono.Time(awayFor)) != Move {
			t.Fatalf("seed %d: it stayed", seed)
		}
	}
}

func TestAPeerKeepsLookingForALeaseThroughALongOutage(t *testing.T) {
	r, now := NewRoute(3, 1), mono.Time(time.Hour)
	for range 30 {
		r.Next(now)
		r.Connected(now)
		came := now
		for action := r.Step(now); action != Move; action = r.Step(now) {
			if action == Ask {
				r.Heard(now, 0)
			}
			now = now.Add(50 * time.Millisecond)
		}
		if stayed := now.Sub(came); stayed < settled || stayed > 7*time.Second {
			t.Fatalf("stayed %v on a relay with no lease", stayed)
		}
	}
}

func TestAPeerThatOnlySendsNoticesLeavesARelayThatLosesTheLedger(t *testing.T) {
	for outage, leaves := range map[time.Duration]bool{firstRecordWait - time.Second: false, 2*firstRecordWait + time.Second: true} {
		r, began := NewRoute(2, 1), mono.Time(time.Hour)
		r.Next(began)
		r.Connected(began)
		var left bool
		for since := time.Duration(0); since < time.Minute && !left; since += 50 * time.Millisecond {
			now := began.Add(since)
			action := r.Step(now)
			if left = action == Move; action == Ask {
				r.Heard(now, 4*time.Second)
				r.NoLedger(now, since > 20*time.Second && since%(20*time.Second) < outage)
			}
		}
		if left != leaves {
			t.Errorf("with outages of %v, leaving is %v", outage, left)
		}
	}
}

func TestAPeerTurnsBackAtOnceFromAHomeWithNoLedger(t *testing.T) {
	r := NewRoute(3, 1)
	r.Next(0)
	r.Next(0)
	now, _ := converse(r, 0, 0, 3*awayFor)
	for _, want := range []Action{Move, Wait} { // At home, and then where nothing better is known.
		r.Next(now)
		r.Connected(now)
		r.Step(now)
		r.Heard(now, 4*time.Second)
		if r.NoLedger(now, true); r.Step(now) != want {
			t.Errorf("it did not choose %v", want)
		}
	}
}

func TestAPeerWithNoLeaseStaysForTheAnswersThatItAwaitsAndNoLonger(t *testing.T) {
	// Records are made all the time, so some always await their answers.
	for _, answerAfter := range []time.Duration{7 * time.Second, 55 * time.Second, time.Hour} {
		r, now := NewRoute(3, 1), mono.Time(time.Hour)
		r.Awaits = func(age time.Duration) bool { return age < answerAfter }
		for range 5 {
			r.Next(now)
			r.Connected(now)
			came := now
			for action := r.Step(now); action != Move; action = r.Step(now) {
				if action == Ask {
					r.Heard(now, 0)
				}
				now = now.Add(50 * time.Millisecond)
			}
			if stayed, least := now.Sub(came), min(answerAfter, lingerFor); stayed < least || stayed > least+7*time.Second {
				t.Fatalf("with answers after %v, it stayed %v", answerAfter, stayed)
			}
		}
	}
}

func TestAPeerWhoseLeaseRunsLowTriesOtherRelaysBeforeItWaitsForAnswers(t *testing.T) {
	r, now := NewRoute(5, 1), mono.Time(time.Hour)
	r.Awaits = func(time.Duration) bool { return true }
	leaseEnds := now.Add(5 * time.Second)
	for move, most := range []time.Duration{3500 * time.Millisecond, 2 * time.Second, lingerFor + 7*time.Second} {
		r.Next(now)
		r.Connected(now)
		came := now
		for action := r.Step(now); action != Move; action = r.Step(now) {
			if action == Ask {
				r.Heard(now, max(leaseEnds.Sub(now), 0))
			}
			now = now.Add(50 * time.Millisecond)
		}
		if stayed := now.Sub(came); stayed > most || stayed < most-7*time.Second {
			t.Errorf("before move %d it stayed %v", move+1, stayed)
		}
	}
}

func TestAPeerSpendsNoTimeOnASecondRelayWithNoLedger(t *testing.T) {
	r := NewRoute(3, 1)
	// arrive returns the place of the next relay, and what the peer does on its first grant there.
	arrive := func(now mono.Time) (int, Action) {
		r.Next(now)
		r.Connected(now)
		r.Step(now)
		r.Heard(now, 4*time.Second)
		r.NoLedger(now, r.at != 2)
		return r.at, r.Step(now)
	}
	expect := func(now mono.Time, when string, first int) {
		t.Helper()
		if at, action := arrive(now); at != first || action != Move {
			t.Fatalf("%s, it chose %v at relay %d", when, action, at)
		}
		if at, action := arrive(now); at != 2 || action != Wait {
			t.Fatalf("%s, it then chose %v at relay %d", when, action, at)
		}
	}
	r.Next(0)
	now := mono.Time(time.Second).Add(failRecords(r, mono.Time(time.Second), time.Minute))
	expect(now, "after its home failed its records", 1)
	now = now.Add(3 * awayFor)
	if r.Step(now) != Move {
		t.Fatal("it did not go home")
	}
	expect(now, "on its return home", 0)
}

func TestAPeerFindsTheOneRelayOfThreeThatHasALeaderBeforeItsLeaseEnds(t *testing.T) {
	for seed := range uint64(50) {
		r, now := NewRoute(3, seed), mono.Time(time.Hour)
		r.Next(now)
		now, _ = converse(r, now, time.Millisecond, 3*time.Second+time.Duration(seed)*10*time.Millisecond)
		expires := now.Add(4 * time.Second)
		for range 2 {
			for action := r.Step(now); action != Move; action = r.Step(now) {
				if action == Ask {
					r.Heard(now, max(expires.Sub(now), 0))
				}
				now = now.Add(10 * time.Millisecond)
			}
			_, wait := r.Next(now)
			now = now.Add(wait)
			r.Connected(now)
		}
		if now >= expires {
			t.Fatalf("seed %d: it came %v after its lease had ended", seed, now.Sub(expires))
		}
	}
}
