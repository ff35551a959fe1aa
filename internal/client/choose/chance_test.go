package choose

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// contested makes every plan worth about its charge, with each further cause of chance present or not.
func contested(random *rand.Rand) *pb.Terms {
	t := testTerms()
	t.SharesControls = random.IntN(3) > 0
	for i, worth := range t.Segments[1].Plans {
		worth.Unhinted, worth.Holdout = float64(i+1)*(0.95+0.1*random.Float64()), 0.02+0.13*random.Float64()
		worth.Explore = []float64{0, 0.01, 0.05, 0.2}[random.IntN(4)]
		switch random.IntN(8) {
		case 0:
			worth.Ceiling = 0.05
		case 1:
			t.Cuts = append(t.Cuts, &pb.CutStatus{Plan: t.Plans[i].Name, Endpoint: "home", Share: 0.5, ClientRate: 1000})
		case 2:
			t.Plans[i].Mode, worth.Ceiling = pb.PlanMode_PLAN_MODE_DARK, 0.05
		case 3:
			for class := range Classes {
				t.Plans[i].Served[class] = 0.5
			}
		}
	}
	return t
}

func TestTokensStateTheTrueChance(t *testing.T) {
	t.Parallel()
	type coin struct {
		plan   string
		chance float64
		shared bool
	}
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		terms, in := contested(random), Input{Endpoint: "home", Segment: "daily", Shard: "a"}
		c, tossed, treated := leased(terms), map[coin]float64{}, map[coin]float64{}
		for i := range 20_000 {
			now := begin.Add(time.Duration(i) * 100 * time.Microsecond)
			if i == 500 { // Ceilings bind from the next renewal.
				c.Renew(now, Compile(terms), 10*begin)
			}
			d := c.Decide(now, &in, random.Uint64())
			a := d.Assignment
			count := func(c coin) {
				if tossed[c]++; a.Treated {
					treated[c]++
				}
			}
			count(coin{a.Plan, a.Probability, false})
			for draw := range a.Draws() {
				count(coin{draw.Plan, draw.Probability, true})
			}
			if a.Treated != (d.Plan != nil && !d.Dark) || a.Treated && d.Plan.Name != a.Plan {
				t.Fatalf("seed %d: the token %+v is for the plan %v", seed, a, d.Plan)
			}
		}
		for c, n := range tossed {
			if math.Abs(treated[c]-n*c.chance) > 1+4*math.Sqrt(n*c.chance*(1-c.chance)) {
				t.Errorf("seed %d: %v of %v tokens with %+v were treated", seed, treated[c], n, c)
			}
		}
	}
}

func TestAFreeControlNeedsNoBookingAndARefusalStaysTreated(t *testing.T) {
	terms, in := testTerms(), request(1, 2, 0)
	for _, worth := range terms.Segments[1].Plans {
		worth.Holdout = 0.1
	}
	c, refused := leased(terms), 0
	for rnd := range uint64(1000) {
		first := c.Decide(begin, &in, rnd)
		if first.Book == nil {
			continue
		}
		refused++
		a := c.Instead(begin, &in, ^rnd, &first).Assignment
		if !first.Assignment.Treated || a.Refused.Plan != "web" || a.Refused.Probability != first.Assignment.Probability {
			t.Fatalf("after %+v came %+v", first.Assignment, a)
		}
	}
	if refused == 0 {
		t.Error("nothing was booked")
	}
}

func TestOnlyAPlanOnShardsIsSaidToFindOneBusy(t *testing.T) {
	in := request(1, 2, 0)
	in.Has = func(string) bool { return false }
	for want, stage := range map[Reason]Stage{ShardBusy: {Sharded: true}, Refused: {Kind: Store}} {
		first := Decision{Book: &Plan{Name: "web", Stages: []Stage{{}, stage}}}
		if d := leased(testTerms()).Instead(begin, &in, 1, &first); d.Reason != want || d.About != "web" {
			t.Errorf("with the stage %+v, got %+v", stage, d)
		}
	}
}
