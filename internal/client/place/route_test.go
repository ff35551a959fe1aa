package place

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const ms = time.Millisecond

type condition int

const (
	serves condition = iota
	dead
	frozen
	closed
	conditions
)

// world is a route on virtual time, with relays that answer within a millisecond.
type world struct {
	*Route
	t      *testing.T
	now    mono.Time
	ranked []string
	relay  map[string]condition
	open   []*Line
	owed   map[*Line]bool
	dials  int
	// spurning has closed relays turn orders down.
	spurning bool
	lacking  map[string]string
}

func newWorld(t *testing.T, seed uint64, relays int) *world {
	w := &world{t: t, now: mono.Time(time.Hour), relay: map[string]condition{}, owed: map[*Line]bool{}}
	for i := range relays {
		w.ranked = append(w.ranked, fmt.Sprint("relay:", i))
	}
	w.Route = NewRoute(seed, w)
	w.Aim(w.now, "cell", w.ranked)
	w.ranked = Rank("cell", w.ranked)
	w.wait(10 * ms)
	return w
}

func (w *world) Dial(l *Line, _ string) {
	w.open, w.owed[l], w.dials = append(w.open, l), true, w.dials+1
}
func (w *world) Send(l *Line, _ *pb.FromClient) { w.owed[l] = true }

func (w *world) Hangup(l *Line) {
	i := slices.Index(w.open, l)
	w.open = slices.Delete(w.open, i, i+1)
}

// wait passes time, with an order in each millisecond.
func (w *world) wait(d time.Duration) {
	for end := w.now.Add(d); w.now < end; w.now = w.now.Add(ms) {
		if w.Next() <= w.now {
			if w.Advance(w.now); w.Next() <= w.now {
				w.t.Fatal("Next has passed after Advance, so a timer would spin")
			}
		}
		for _, l := range slices.Clone(w.open) {
			switch c := w.relay[l.Addr]; {
			case c == dead:
				w.Broken(w.now, l, "refused")
			case c != frozen && w.owed[l] && slices.Contains(w.open, l):
				delete(w.owed, l)
				m := &pb.ToClient{Clock: int64(w.now), Closed: map[condition]string{closed: "no lease"}[c], Lacking: w.lacking[l.Addr]}
				if c == closed && w.spurning && l == w.current {
					m.Verdict = pb.Verdict_VERDICT_NO_HOST
				}
				w.Hear(w.now, l, m)
			}
		}
		if l, _ := w.Current(); l != nil {
			w.Send(l, NewAttempt(Order{Plan: onePart}, 1, l).Open(w.now))
		}
	}
}

func (w *world) expect(addr string) {
	w.t.Helper()
	if l, why := w.Current(); l == nil || l.Addr != addr {
		w.t.Fatalf("with the relays %v in the conditions %v, the line is %+v (%s)", w.ranked, w.relay, l, why)
	}
}

func TestAClientLeavesAFailedDispatcherWithinASecondAndComesBack(t *testing.T) {
	for c := dead; c < conditions; c++ {
		w := newWorld(t, 1, 3)
		w.expect(w.ranked[0])
		w.relay[w.ranked[0]] = c
		w.wait(time.Second)
		w.expect(w.ranked[1])
		w.relay[w.ranked[0]] = serves
		w.wait(3 * time.Second)
		w.expect(w.ranked[0])
	}
}

func TestAClientThatWasPausedKeepsItsDispatcher(t *testing.T) {
	w := newWorld(t, 1, 2)
	w.relay[w.ranked[0]] = frozen
	w.wait(askAfter + 10*ms)
	w.relay[w.ranked[0]], w.now = serves, w.now.Add(10*time.Second)
	if w.wait(time.Second); w.dials != 1 {
		t.Errorf("%d dials", w.dials)
	}
}

func TestWithNoDispatcherAClientSaysWhyAndDialsSparingly(t *testing.T) {
	w := newWorld(t, 1, 2)
	w.relay[w.ranked[0]], w.relay[w.ranked[1]] = dead, dead
	w.wait(10 * time.Second)
	if l, why := w.Current(); l != nil || why != "refused" || w.dials > 40 {
		t.Errorf("the line is %v (%s), after %d dials", l, why, w.dials)
	}
}

// Whatever happened before, all clients end up at the first relay that serves, and keep no other line.
func TestClientsAgreeAfterAnyFaults(t *testing.T) {
	for seed := range uint64(50) {
		r := rand.New(rand.NewPCG(seed, 1))
		w := newWorld(t, seed, 2+r.IntN(4))
		for range 20 {
			w.relay[w.ranked[r.IntN(len(w.ranked))]] = condition(r.IntN(int(conditions)))
			if r.IntN(5) == 0 {
				w.Aim(w.now, []string{"cell", "other"}[r.IntN(2)], w.ranked[r.IntN(2):])
			}
			w.wait(time.Duration(r.IntN(1500)) * ms)
		}
		w.Aim(w.now, "cell", w.ranked)
		w.relay[w.ranked[0]], w.relay[w.ranked[1]] = condition(1+r.IntN(3)), serves
		w.wait(5 * time.Second)
		w.expect(w.ranked[1])
		clear(w.relay)
		w.wait(linger + 3*time.Second)
		if w.expect(w.ranked[0]); len(w.open) != 1 {
			t.Fatalf("seed %d: %d lines are open", seed, len(w.open))
		}
	}
}

func TestARelaysLossMovesOnlyItsOwnCells(t *testing.T) {
	addrs, firsts := []string{"10.0.0.1:7410", "10.0.0.1:7411", "10.0.0.1:7412"}, map[string]int{}
	for i := range 300 {
		cell := fmt.Sprint("cell-", i)
		first := Rank(cell, addrs)[0]
		if firsts[first]++; first != addrs[0] && Rank(cell, addrs[1:])[0] != first {
			t.Errorf("%s moved", cell)
		}
	}
	for _, addr := range addrs {
		if firsts[addr] < 70 {
			t.Errorf("the cells spread as %v", firsts)
		}
	}
}

func TestLargeCallsBuyADispatcherTimeButNotTwoSeconds(t *testing.T) {
	w := newWorld(t, 1, 2)
	w.relay[w.ranked[0]] = frozen
	call := []*pb.Step{{Call: make([]byte, 4<<20)}}
	for i := range 19 {
		if i == 10 {
			w.expect(w.ranked[0])
		}
		l, _ := w.Current()
		NewAttempt(Order{Plan: onePart}, 1, l).Call(w.now, 1, call)
		w.wait(100 * ms)
	}
	w.expect(w.ranked[1])
}

func TestAClientLooksPastThreeClosedRelaysOnlyForOrdersThatTheyTurnDown(t *testing.T) {
	w := newWorld(t, 1, 6)
	for _, addr := range w.ranked[:5] {
		w.relay[addr] = closed
	}
	if w.wait(3 * time.Second); w.dials != mostClosed {
		t.Errorf("%d dials with no order turned down", w.dials)
	}
	w.spurning = true
	w.wait(time.Second)
	w.expect(w.ranked[5])
	if w.wait(20 * time.Second); len(w.open) != mostClosed+1 || w.dials != 6 {
		t.Errorf("%d lines are open, after %d dials", len(w.open), w.dials)
	}
	w.expect(w.ranked[5])
}

func TestAClientLeavesADispatcherThatLacksAPoolOnlyForABetterOne(t *testing.T) {
	w := newWorld(t, 1, 8)
	w.lacking = map[string]string{w.ranked[0]: "no pool"}
	w.wait(2 * time.Second)
	w.expect(w.ranked[1])

	for _, addr := range w.ranked {
		w.lacking[addr] = "no pool"
	}
	w.relay[w.ranked[0]] = closed
	w.wait(10 * time.Second)
	dials := w.dials
	w.wait(10 * time.Second)
	if w.expect(w.ranked[1]); w.dials > dials || len(w.open) > mostClosed {
		t.Errorf("with every dispatcher lacking the pool, it dialed %d more and has %d lines", w.dials-dials, len(w.open))
	}
}

func TestAnOvertakenAnswerDoesNotReopenADispatcher(t *testing.T) {
	w := newWorld(t, 1, 1)
	l, _ := w.Current()
	w.Hear(w.now, l, &pb.ToClient{Clock: int64(w.now), Closed: "no lease"})
	w.Hear(w.now, l, &pb.ToClient{Clock: int64(w.now) - 1})
	if w.Trouble() != "no lease" {
		t.Errorf("the trouble is %q", w.Trouble())
	}
}
