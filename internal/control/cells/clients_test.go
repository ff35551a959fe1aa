package cells

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"gonum.org/v1/gonum/stat/distuv"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// crowd is clients of lognormal rates on some relays, which ask the leader four times a second.
type crowd struct {
	turns    Turns
	now      mono.Time
	source   rand.Source
	capacity []float32
	relays   [][]*Client
	rates    map[*Client]float64
	moves    int
}

func newCrowd(seed uint64, clients, relays, cells int, meanRate, sigma float64) *crowd {
	c := &crowd{source: rand.NewPCG(seed, 1), capacity: slices.Repeat([]float32{Gates}, cells), relays: make([][]*Client, relays), rates: map[*Client]float64{}}
	rnd := rand.New(c.source)
	for i := range clients {
		client := NewClient(rnd.Uint64(), nil)
		c.relays[i%relays], c.rates[client] = append(c.relays[i%relays], client), meanRate*math.Exp(sigma*rnd.NormFloat64()-sigma*sigma/2)
		client.Cell(cells)
	}
	return c
}

func (c *crowd) pass(d time.Duration) {
	for round := range 4 * d / time.Second {
		for id, clients := range c.relays {
			c.now = c.now.Add(250 * time.Millisecond / time.Duration(len(c.relays)))
			var before []uint32
			for _, client := range clients {
				if before = append(before, client.cell); round%4 == 0 {
					client.Observe(&ebbv1.ClientReport{ClientSeconds: 1, Requests: uint64(distuv.Poisson{Lambda: c.rates[client], Src: c.source}.Rand())})
				}
			}
			req := &ebbv1.RelayRequest{Relay: uint64(id), Demand: Demand(clients, len(c.capacity))}
			Balance(c.now, c.turns.Plan(c.now, req, c.capacity), clients)
			for i, client := range clients {
				if client.cell != before[i] {
					c.moves++
				}
			}
		}
	}
}

// unevenness is the most that a cell's true demand is off its due, as a share of that.
func (c *crowd) unevenness() (worst float64) {
	demand, all, cores := make([]float64, len(c.capacity)), 0.0, 0.0
	for client, rate := range c.rates {
		demand[client.cell], all = demand[client.cell]+rate, all+rate
	}
	for _, some := range c.capacity {
		cores += float64(some)
	}
	for cell, some := range c.capacity {
		worst = max(worst, math.Abs(demand[cell]/all*cores/float64(some)-1))
	}
	return worst
}

func TestDemandFollowsCapacity(t *testing.T) {
	slowtest.Sweep(t)
	for _, c := range []struct {
		clients, relays     int
		sigma, within, move float64
	}{
		{10_000, 7, 0.7, 0.04, 0.02},
		{10_000, 7, 1.5, 0.04, 0.02},
		{1000, 2, 1, 0.04, 0.1},
		{600, 40, 0.7, 0.08, 0.3}, // No relay has a client for every cell.
	} {
		for seed := range uint64(3) {
			crowd := newCrowd(seed, c.clients, c.relays, 30, 180_000/float64(c.clients), c.sigma)
			crowd.capacity[3], crowd.capacity[4] = 0.7*Gates, 1.3*Gates
			hashed := crowd.unevenness()
			crowd.pass(30 * time.Second)
			name, moves := fmt.Sprintf("%+v, seed %d", c, seed), crowd.moves
			t.Logf("%s: %.3f by hash alone, and %.3f after %d moves", name, hashed, crowd.unevenness(), moves)
			if crowd.unevenness() > c.within || float64(moves) > c.move*float64(c.clients) {
				t.Errorf("%s: too uneven, or too many moves", name)
			}
			if crowd.pass(stayFor + 10*time.Second); crowd.moves-moves > 5+moves/10 {
				t.Errorf("%s: %d more moves, though no rate changed", name, crowd.moves-moves)
			}
		}
	}
}

func TestChanceMovesNoClientOfAQuietFleet(t *testing.T) {
	c := newCrowd(1, 1000, 3, 10, 0.02, 0)
	if c.pass(2 * time.Minute); c.moves > 5 {
		t.Errorf("%d moves", c.moves)
	}
}

func TestClientLargerThanACellIsLeftAloneInOne(t *testing.T) {
	c := newCrowd(1, 300, 2, 4, 50, 0.7)
	giant := c.relays[0][0]
	c.rates[giant] = 15_000
	c.pass(2 * time.Minute)
	var beside float64
	for client, rate := range c.rates {
		if client != giant && client.cell == giant.cell {
			beside += rate
		}
	}
	if beside > 0 || c.moves > 100 {
		t.Errorf("%v requests a second beside it, after %d moves", beside, c.moves)
	}
}

func TestClientsMoveOnlyToNewCellsOrFromClosedOnes(t *testing.T) {
	rnd, inNew := rand.New(rand.NewPCG(1, 1)), 0
	for range 10_000 {
		c := NewClient(rnd.Uint64(), new(Name(rnd.Uint32N(30))))
		told := c.cell
		kept, grown, shrunk := c.Cell(30), c.Cell(40), c.Cell(20)
		if kept != told || grown != kept && grown < 30 || shrunk >= 20 || grown < 20 && shrunk != grown {
			t.Fatalf("from cell %d to %d, %d and %d", told, kept, grown, shrunk)
		}
		if grown >= 30 {
			inNew++
		}
	}
	if inNew < 2350 || inNew > 2650 {
		t.Errorf("a quarter of the cells got %d of 10,000 clients", inNew)
	}
}

func TestNonsenseFromAClientDoesNoHarm(t *testing.T) {
	for _, former := range []string{"east", Prefix, Prefix + "-1", Prefix + "4096", Prefix + "99999999999"} {
		for _, span := range []float64{0, -1, math.NaN(), math.Inf(1), math.SmallestNonzeroFloat64, math.MaxFloat64} {
			c := NewClient(1, &former)
			c.Observe(&ebbv1.ClientReport{ClientSeconds: span, Requests: math.MaxUint64})
			if rate := Demand([]*Client{c}, Max)[c.cell]; !(rate >= 0 && rate <= 2*maxRate) {
				t.Errorf("a report of %v s gives a rate of %v", span, rate)
			}
		}
	}
}

func TestOneRelayAtATimeHasTheTurn(t *testing.T) {
	var turns Turns
	var had []uint64
	for now := mono.Time(0); now < mono.Time(20*time.Second); now = now.Add(250 * time.Millisecond) {
		for id := range uint64(3) {
			if id == 1 && now > mono.Time(10*time.Second) {
				continue
			}
			plan := turns.Plan(now, &ebbv1.RelayRequest{Relay: id, Demand: []float32{float32(int(1) << id)}}, []float32{1})
			if others := plan.GetOthersDemand(); others != nil {
				if had = append(had, id); now < mono.Time(settleFor) || now < mono.Time(10*time.Second) && others[0] != float32(7-int(1)<<id) {
					t.Errorf("at %v relay %d was told of %v", now.Sub(0), id, others)
				}
			}
		}
	}
	if last := had[len(had)-2:]; !slices.Equal(had[:4], []uint64{0, 1, 2, 0}) || last[0]+last[1] != 2 || len(had) > 20*4 {
		t.Errorf("the turns went to %v", had)
	}
}
