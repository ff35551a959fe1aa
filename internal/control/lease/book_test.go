package lease

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
)

const testCap = 1000.0

var testCaps = map[string]float64{"c": testCap}

// world is gates and successive leaders, with a network that delays, repeats,
// reorders and loses. Deposed leaders go on answering for as long as they can.
type world struct {
	rnd           *rand.Rand
	disk          *rand.Rand // when horizons are recorded
	now           mono.Time
	gates         []Holding
	wants         []float64
	leaders       []*Book
	serial        uint64
	horizon       Version // as the group holds it
	claims        []claimSent
	grants        []grantSent
	tabs          []Tab // If set, the holders are relays.
	drawsUnstated bool
	// Ways to break the protocol, to show that the check can fail.
	forgetPredecessor, gateTrustsLeader, freeByOwnClock, freeUnrecorded, reviveAny, endlessGrace bool
}

type claimSent struct {
	Claim
	request uint64
}

type grantSent struct {
	gate  uint64
	offer Offer
	Allowance
}

func newWorld(seed uint64, gates int) *world {
	w := &world{rnd: rand.New(rand.NewPCG(seed, 1)), disk: rand.New(rand.NewPCG(seed, 2)), now: at(0), gates: make([]Holding, gates), wants: make([]float64, gates)}
	w.elect()
	return w
}

func newRelayWorld(seed uint64, relays int) *world {
	w := newWorld(seed, relays)
	w.tabs = make([]Tab, relays)
	return w
}

var worlds = map[string]func(seed uint64, holders int) *world{"gates": newWorld, "relays": newRelayWorld}

func (w *world) elect() {
	b := NewBook(w.now, uint64(len(w.leaders)+1), w.horizon)
	if len(w.leaders) == 0 || w.forgetPredecessor { // It knows of no earlier lease, rightly or not.
		b.settled, b.horizon, b.recorded = w.now, Version{Epoch: b.epoch}, Version{Epoch: b.epoch}
	}
	b.Confirm(w.now, testCaps)
	w.leaders = append(w.leaders, b)
}

// record has the group store a leader's horizon. A deposed leader's may get in too.
func (w *world) record(b *Book) {
	horizon, _ := b.Horizon()
	if w.horizon.Before(horizon) && (!w.freeUnrecorded || horizon.Serial == 0) {
		w.horizon = horizon
	}
	b.Recorded(w.now+1, horizon)
}

func (w *world) claim(gate int) claimSent {
	g := &w.gates[gate]
	c := claimSent{Claim{Holder: uint64(gate), Applied: g.Version(), Held: g.Grant().Slices, Wants: map[string]float64{"c": w.wants[gate]}}, g.Ask(w.now)}
	if c.Relay = w.tabs != nil; c.Relay {
		c.Held, c.Drawn = g.Extendable(w.now), map[string]float64{"c": w.tabs[gate].Total(w.now)}
		if w.endlessGrace {
			c.Held = g.Grant().Slices
		}
	} else if !w.drawsUnstated {
		c.Drawn = map[string]float64{}
	}
	return c
}

func (w *world) answer(b *Book, c claimSent) grantSent {
	if w.freeByOwnClock {
		confirmed := b.confirmed
		w.record(b)
		b.Confirm(w.now+1, testCaps)
		b.confirmed = confirmed
	}
	w.serial++
	a := b.Grant(w.now, w.serial, c.Claim)
	if a.Share, a.ExtendOnly = 1, a.ExtendOnly && !w.gateTrustsLeader; w.reviveAny {
		a.Horizon = Version{Epoch: 1}
	}
	offer := Offer{Version{b.epoch, w.serial}, c.request, Life(b.Expires(), w.now)}
	return grantSent{c.Holder, offer, a}
}

func (w *world) deliver(g grantSent) {
	h := w.gates[g.gate]
	if w.endlessGrace {
		h.briefEnds = w.now
	}
	if h.Accept(w.now, g.offer, g.Allowance) || !w.endlessGrace {
		w.gates[g.gate] = h
	}
}

func (w *world) inForce() (sum float64) {
	for i := range w.gates {
		sum += w.gates[i].Held(w.now)["c"]
	}
	return sum
}

// recent picks an index below n, mostly the last.
func (w *world) recent(n int) int { return max(n-1-int(w.rnd.ExpFloat64()*w.rnd.ExpFloat64()*2), 0) }

// chaos returns the most that was ever in force.
func (w *world) chaos(steps int) (most float64) {
	for range steps {
		switch r := w.rnd.IntN(100); {
		case r < 12:
			w.now = w.now.Add(time.Duration(w.rnd.ExpFloat64() * float64(300*time.Millisecond)))
		case r < 17:
			w.leaders[len(w.leaders)-1].Confirm(w.now, testCaps)
		case r < 18 && w.rnd.IntN(2) == 0:
			w.elect()
		case r < 25:
			w.wants[w.rnd.IntN(len(w.gates))] = math.Pow(10, 4*w.rnd.Float64())
		case r < 45:
			w.claims = append(w.claims, w.claim(w.rnd.IntN(len(w.gates))))
		case r < 70 && len(w.claims) > 0:
			b := w.leaders[max(len(w.leaders)-1-w.rnd.IntN(4)/2-w.rnd.IntN(8)/7, 0)]
			w.grants = append(w.grants, w.answer(b, w.claims[w.recent(len(w.claims))]))
		case len(w.grants) > 0:
			w.deliver(w.grants[w.recent(len(w.grants))])
		}
		if w.disk.IntN(8) == 0 {
			w.record(w.leaders[max(len(w.leaders)-1-w.disk.IntN(4)/3, 0)])
		}
		most = max(most, w.inForce())
	}
	return most
}

// calm runs prompt renewals with the latest leader, and returns the least in force.
func (w *world) calm(d time.Duration) (least float64) {
	least = math.Inf(1)
	for end := w.now.Add(d); w.now < end; w.now = w.now.Add(250 * time.Millisecond) {
		b := w.leaders[len(w.leaders)-1]
		b.Confirm(w.now, testCaps)
		w.record(b)
		for i := range w.gates {
			w.deliver(w.answer(b, w.claim(i)))
		}
		least = min(least, w.inForce())
	}
	return least
}

const chaosSeeds, chaosSteps = 300, 2000

func TestSlicesNeverExceedTheCap(t *testing.T) {
	slowtest.Sweep(t)
	for holders, start := range worlds {
		for seed := range uint64(chaosSeeds) {
			w := start(seed, 2+int(seed%3))
			if most := w.chaos(chaosSteps); most > testCap*(1+1e-9) {
				t.Fatalf("%s, seed %d: %v in force, over the cap of %v", holders, seed, most, testCap)
			}
			w.calm(2 * Max)
			if got := w.inForce(); got < 0.99*testCap {
				t.Fatalf("%s, seed %d: only %v in force after the faults ended", holders, seed, got)
			}
		}
	}
}

func TestEachRuleOfTheHandoverIsNeeded(t *testing.T) {
	for name, spoil := range map[string]func(*world){
		"a successor that grants the cap again":        func(w *world) { w.forgetPredecessor = true },
		"a gate that takes what it once presented":     func(w *world) { w.gateTrustsLeader = true },
		"a deposed leader that frees by its own clock": func(w *world) { w.freeByOwnClock = true },
		"a leader that frees without recording it":     func(w *world) { w.freeUnrecorded = true },
		"a gate that revives whatever it last held":    func(w *world) { w.reviveAny = true },
	} {
		for holders, start := range worlds {
			if !breaksTheCap(start, spoil) {
				t.Errorf("among %s, %s went unnoticed", holders, name)
			}
		}
	}
	if !breaksTheCap(newRelayWorld, func(w *world) { w.endlessGrace = true }) {
		t.Error("a relay that revives a brief part after its grace went unnoticed")
	}
}

func breaksTheCap(start func(uint64, int) *world, spoil func(*world)) bool {
	for seed := range uint64(chaosSeeds) {
		w := start(seed, 2+int(seed%3))
		if spoil(w); w.chaos(chaosSteps) > testCap*(1+1e-9) {
			return true
		}
	}
	return false
}

func TestSlicesFollowDemandAndSurviveFailover(t *testing.T) {
	w := newWorld(1, 4)
	copy(w.wants, []float64{300, 100, 0, 0})
	w.calm(2 * time.Second)
	for i, want := range []float64{483.3, 250, 133.3, 133.3} {
		if got := w.gates[i].Held(w.now)["c"]; math.Abs(got-want) > 1 {
			t.Errorf("gate %d holds %v, want %v", i, got, want)
		}
	}
	w.now = w.now.Add(1500 * time.Millisecond)
	w.elect()
	if least := w.calm(2 * Max); least < 0.999*testCap {
		t.Errorf("a failover took the slices down to %v", least)
	}
}

func TestSlicesAreBackAtOnceAfterAnOutage(t *testing.T) {
	w := newWorld(1, 4)
	w.calm(2 * time.Second)
	w.now = w.now.Add(time.Minute)
	w.elect()
	if least := w.calm(2 * Max); least < 0.999*testCap {
		t.Errorf("only %v in force after an outage", least)
	}
}

func TestSlicesAreBackAtOnceForGatesThatClaimLate(t *testing.T) {
	for late := 250 * time.Millisecond; late < Max; late += 250 * time.Millisecond {
		w := newWorld(1, 4)
		w.calm(2 * time.Second)
		gates := w.gates
		w.now, w.gates = w.now.Add(time.Minute), nil
		w.elect()
		w.calm(time.Second)
		w.elect()
		w.calm(late)
		w.gates = gates
		if w.calm(1); w.inForce() < 0.999*testCap {
			t.Errorf("only %v in force for gates that came %v after the election", w.inForce(), late)
		}
	}
}

func TestNoSecondSeesMoreThanTheCap(t *testing.T) {
	slowtest.Sweep(t)
	type draw struct {
		at     mono.Time
		amount float64
	}
	var busiest float64
	for seed := range uint64(200) {
		w := newWorld(seed, 2+int(seed%3))
		buckets, rnd := make([]Buckets, len(w.gates)), rand.New(rand.NewPCG(seed, 3))
		if w.drawsUnstated = true; seed >= 40 {
			w.tabs = make([]Tab, len(w.gates))
		}
		var draws []draw
		for range chaosSteps {
			w.chaos(1)
			for i := range buckets {
				buckets[i].Set(w.now, w.gates[i].Grant())
			}
			// Mostly it saves up, for the worst burst.
			if i := rnd.IntN(len(buckets)); rnd.IntN(4) == 0 {
				if w.tabs != nil {
					all := Draw{Amount: max(w.gates[i].Slice(w.now, "c", true)-w.tabs[i].Total(w.now), 0)}
					w.tabs[i].Reserve(all)
					w.tabs[i].Spend(w.now, all)
					draws = append(draws, draw{w.now, all.Amount})
				} else if all := buckets[i].Left(w.now, "c"); buckets[i].Take(w.now, "c", all) {
					draws = append(draws, draw{w.now, all})
				}
			}
			draws = slices.DeleteFunc(draws, func(d draw) bool { return w.now.Sub(d.at) >= time.Second })
			var sum float64
			for _, d := range draws {
				sum += d.amount
			}
			busiest = max(busiest, sum)
		}
	}
	if busiest > testCap*(1+1e-9) || busiest < 0.99*testCap {
		t.Errorf("the busiest second drew %v, of a cap of %v", busiest, testCap)
	}
}

func TestARelayKeepsItsWholeSliceThroughAQuickElectionAndMostThroughASlowOne(t *testing.T) {
	for election, want := range map[time.Duration]float64{700 * time.Millisecond: 1, 3 * time.Second: 1 - briefPart} {
		w := newRelayWorld(1, 4)
		w.calm(2 * time.Second)
		w.now = w.now.Add(election)
		w.elect()
		if least := w.calm(2 * Max); math.Abs(least-want*testCap) > 1 {
			t.Errorf("an election of %v took the slices down to %v", election, least)
		}
	}
}

func TestAShiftBetweenRelaysIsQuickAndSurvivesTheLossOfEitherOrTheLeader(t *testing.T) {
	w := newRelayWorld(1, 2)
	copy(w.wants, []float64{9000, 1000})
	w.calm(2 * Max)
	slices.Reverse(w.wants)
	for range 12 {
		w.calm(1)
		a, b := w.gates[0].Slice(w.now, "c", false), w.gates[1].Slice(w.now, "c", false)
		if a+b < 0.7*testCap || max(a, b) > 0.8*testCap {
			t.Errorf("without their brief parts, the slices are %v and %v", a, b)
		}
	}
	if got := w.gates[1].Held(w.now)["c"]; got < 0.88*testCap {
		t.Errorf("after 3 s the busier relay holds %v", got)
	}
}

// BenchmarkConfirm has as many relays and caps as there may be.
func BenchmarkConfirm(b *testing.B) {
	caps, wants := map[string]float64{}, map[string]float64{}
	for i := range 256 {
		caps[fmt.Sprint("cap-", i)], wants[fmt.Sprint("cap-", i)] = 1e6, 10
	}
	book := NewBook(at(0), 1, Version{})
	book.Confirm(at(0), caps)
	for relay := range uint64(256) {
		book.Grant(at(0), 1, Claim{Holder: relay, Relay: true, Held: wants, Drawn: wants, Wants: wants, Draws: wants})
	}
	for b.Loop() {
		book.Confirm(at(0), caps)
	}
}
