package ration

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// shared drives a Headroom on a clock of its own.
type shared struct {
	*Headroom
	now time.Time
}

var rank, metrics = RouteOf([]byte("POST"), []byte("/rank")), RouteOf([]byte("GET"), []byte("/metrics"))

func newShared(slots int) *shared { return &shared{NewHeadroom(slots, false), time.Unix(1e9, 0)} }

func (s *shared) wait(d time.Duration) { s.now = s.now.Add(d) }

// burst makes so many baseline calls at once, of which the backend takes limit.
func (s *shared) burst(calls, limit int) {
	var tickets []Ticket
	for range calls {
		tickets = append(tickets, s.Baseline(s.now).On(rank))
	}
	for i, ticket := range tickets {
		ticket.End(s.now, map[bool]Outcome{true: Served, false: Refused}[i < limit])
	}
}

// begin starts so many baseline calls.
func (s *shared) begin(calls int, route Route) (tickets []Ticket) {
	for range calls {
		tickets = append(tickets, s.Baseline(s.now).On(route))
	}
	return tickets
}

// fill starts as many calls of extra work as there is room for, up to most.
func (s *shared) fill(most int) (tickets []Ticket) {
	for len(tickets) < most {
		ticket, ok := s.Extra(s.now, rank)
		if !ok {
			break
		}
		tickets = append(tickets, ticket)
	}
	return tickets
}

func (s *shared) end(tickets []Ticket, outcome Outcome) {
	for _, ticket := range tickets {
		ticket.End(s.now, outcome)
	}
}

func (s *shared) expect(t *testing.T, when string, want Shortage, room int) {
	t.Helper()
	tickets := s.fill(100)
	if s.end(tickets, Unknown); s.Shortage(s.now) != want || len(tickets) != room {
		t.Fatalf("%s: shortage %d with room for %d, want %d and %d", when, s.Shortage(s.now), len(tickets), want, room)
	}
}

func TestExtraWorkHasOnlyTheSlotsThatBaselineHasNotNeededLately(t *testing.T) {
	s := newShared(8)
	s.burst(1, 8)
	s.expect(t, "after a call by hand", NoShortage, 7)
	s.burst(2, 8)
	s.expect(t, "as traffic begins", Watching, 6)
	s.wait(Watch)
	s.burst(6, 8)
	s.expect(t, "after a burst", NoShortage, 2)
	probe, _ := s.Probe(s.now)
	s.expect(t, "beside a probe", NoShortage, 1)
	probe.End(s.now, Unknown)
	s.burst(8, 8)
	s.wait(peakSpan)
	s.expect(t, "a minute after a full one", AllNeeded, 0)
	s.wait(peakSpan)
	s.expect(t, "later", NoShortage, 8)
}

func TestABackendThatQueuesHasNoSuchBound(t *testing.T) {
	s := newShared(8)
	s.burst(8+proof, 8+proof)
	s.expect(t, "once it has shown that", NoShortage, 100)
	s = &shared{Headroom: NewHeadroom(8, true), now: s.now}
	s.burst(8, 8)
	s.expect(t, "if that is stated", NoShortage, 100)
	s.burst(9, 8)
	s.expect(t, "if that is untrue", Refuses, 0)
}

func TestCallsThatNeedNoSlotAreNoProofThatABackendQueues(t *testing.T) {
	for name, plot := range map[string]func(*shared){
		"slow scrapes behind baseline": func(s *shared) { s.end(append(s.begin(4, rank), s.begin(20, metrics)...), Served) },
		"baseline behind streams":      func(s *shared) { s.end(append(s.begin(20, metrics), s.begin(4, rank)...), Served) },
		"answers from a cache": func(s *shared) {
			working := s.begin(4, rank)
			s.end(s.begin(1, rank), Served)
			s.end(working, Served)
		},
	} {
		s := newShared(4)
		for range 100 {
			plot(s)
		}
		s.expect(t, "after "+name, AllNeeded, 0)
	}
}

func TestABackendIsOfferedForARouteThatQueuesThoughItsWarmUpHasAnother(t *testing.T) {
	s := newShared(4)
	s.burst(4+proof, 4+proof)
	if _, ok := s.Warmup(s.now, metrics); ok || s.Shortage(s.now) != NoShortage {
		t.Errorf("the warm-up went in: %t, and the shortage is %d", ok, s.Shortage(s.now))
	}
}

func TestARefusalOutweighsAQueueThatWasShown(t *testing.T) {
	s := newShared(4)
	s.burst(40, 40)
	for range farthest + 1 {
		own, working := s.fill(1), s.begin(3, rank)
		s.end(s.begin(1, rank), Refused)
		s.end(append(own, working...), Served)
	}
	s.wait(firstBar)
	s.expect(t, "after the bar", AllNeeded, 0)
}

func TestExtraWorkLeavesRoomForALoadBalancersCheck(t *testing.T) {
	s := newShared(4)
	s.end(append(s.begin(1, rank), s.Check(s.now)), Unknown)
	s.expect(t, "afterwards", NoShortage, 2)
}

func TestBatchesOfOversizedCallsNeverCostMoreThanTheFirstBar(t *testing.T) {
	for _, stated := range []bool{false, true} {
		for beside := range 5 {
			s, random := &shared{NewHeadroom(16, stated), time.Unix(1e9, 0)}, rand.New(rand.NewPCG(1, 2))
			for batch := range 10 {
				if !stated { // Otherwise a limit of just so many calls would look the same.
					for range farthest {
						s.end(s.fill(beside+1), Served)
					}
				}
				own, tickets := s.fill(beside), s.begin(8, rank)
				if slices.Reverse(tickets); batch%2 == 1 {
					random.Shuffle(len(tickets), func(i, j int) { tickets[i], tickets[j] = tickets[j], tickets[i] })
				}
				s.end(tickets, Refused)
				s.end(own, Served)
				if s.wait(firstBar); s.Shortage(s.now) != NoShortage {
					t.Fatalf("batch %d beside %d calls, with a queue stated %t, bars it for %v", batch, beside, stated, s.bar)
				}
			}
		}
	}
}

func TestAProbeIsNoProofThatABackendQueues(t *testing.T) {
	s := newShared(2)
	probe, _ := s.Probe(s.now)
	s.burst(2, 2)
	probe.End(s.now, Unknown)
	s.expect(t, "afterwards", AllNeeded, 0)
}

func TestABackendThatGoesOnRefusingIsTriedEverMoreRarely(t *testing.T) {
	for _, limit := range []int{3, 8} {
		s, failed := newShared(8), 0
		for range 24 * 3600 / 5 { // Baseline has forgotten its peak each time, which is the worst case.
			if s.wait(5 * time.Second); s.Shortage(s.now) == NoShortage && s.Size(s.now, rank) == 8 {
				own := s.fill(1)
				s.burst(limit, limit-1)
				s.end(own, Served)
				failed++
			}
		}
		if failed > 6 {
			t.Errorf("with a limit of %d, %d calls were refused in a day", limit, failed)
		}
	}
}

func TestNoCallOrBurstOfThemTakesABackendsRoomForGood(t *testing.T) {
	for _, outcome := range []Outcome{Refused, TurnedAway} {
		for _, calls := range []int{1, 5} {
			for beside := range 9 {
				s := newShared(16)
				for range 40 {
					s.Connection()
				}
				own := s.fill(beside)
				var tickets []Ticket
				for range calls {
					tickets = append(tickets, s.Baseline(s.now))
				}
				s.end(tickets, outcome)
				s.end(own, Served)
				s.wait(firstBar)
				s.expect(t, "10 s later", NoShortage, 16-calls)
			}
		}
	}
}

func TestRefusalsThatComeHoweverFullTheBackendIsCostLittle(t *testing.T) {
	s, random, barred := newShared(16), rand.New(rand.NewPCG(1, 2)), 0
	const seconds = 36_000
	for range seconds {
		if s.wait(time.Second); s.Shortage(s.now) == Refuses {
			barred++
		}
		own := s.fill(random.IntN(8))
		for range 10 {
			s.Baseline(s.now).End(s.now, map[bool]Outcome{true: Refused, false: Served}[random.IntN(10) == 0])
		}
		s.end(own, Served)
	}
	if barred > seconds/1000 {
		t.Errorf("a quota that refuses a tenth of baseline barred extra work for %d s of %d", barred, seconds)
	}
}

func TestAPlanWhoseCallsAreRefusedStopsNoOther(t *testing.T) {
	s := newShared(8)
	s.end(s.fill(4), Refused)
	s.end(s.fill(4), TurnedAway)
	s.expect(t, "afterwards", NoShortage, 8)
}

func TestABackendThatCountsConnectionsIsBarredAtItsFirstRefusal(t *testing.T) {
	s := newShared(4)
	for range 7 {
		s.Connection()
	}
	for range 100 {
		s.end(s.fill(2), Served)
	}
	own := s.fill(3)
	own[2].End(s.now, TurnedAway)
	s.expect(t, "at the tenth connection", Refuses, 0)
}
