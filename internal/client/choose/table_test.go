package choose

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// randomTerms has plans of every mode, of which some are booked.
func randomTerms(rnd *rand.Rand) *pb.Terms {
	t := &pb.Terms{
		Pools:     []*pb.PoolTerms{{Name: "spot"}, {Name: "shards", Sharded: true, Reserved: true}},
		Endpoints: []*pb.EndpointTerms{{CutoffUs: 50_000}}, Segments: []*pb.SegmentTerms{{}},
	}
	for i := range 1 + rnd.IntN(MaxPlans) {
		t.Plans = append(t.Plans, &pb.PlanTerms{
			Name: fmt.Sprint("p", i), Mode: pb.PlanMode_PLAN_MODE_LIVE - pb.PlanMode(max(rnd.IntN(8)-4, 0)), Users: 0.8,
			Stages: []*pb.StageTerms{{Name: "s", Pool: t.Pools[rnd.IntN(2)].Name, CostMs: 5}},
			Finish: slices.Repeat([]float32{0.9}, Classes), Served: slices.Repeat([]float32{rnd.Float32()}, Classes),
		})
		t.Segments[0].Plans = append(t.Segments[0].Plans, &pb.ValueTerms{Unhinted: 1 + rnd.Float64(), Ceiling: 1, Dither: 0.5})
	}
	return t
}

func TestATableChoosesAsClientsDoHoweverPricesMove(t *testing.T) {
	var table Table
	for seed := range uint64(40) {
		rnd := rand.New(rand.NewPCG(seed, 0))
		c := Compile(randomTerms(rnd))
		bids, bars, told := make([]Bid, 100), make([]float64, 100), slices.Repeat([]Choice{NoChoice}, 100)
		for i := range bids {
			bids[i].Options = make([]Option, MaxPlans)
			c.Weigh(&Input{Size: 0.5 + rnd.Float64()}, uint16(rnd.Uint32()), rnd.Uint64(), &bids[i])
		}
		table.Reset(c, len(bids), func(i int) *Bid { return &bids[i] }, 1)
		charges, chosen := make([]Charges, Tiers), 0
		for range 100 {
			for range rnd.IntN(4) {
				p, price := rnd.IntN(len(c.plans)), []float64{0, math.Inf(1), rnd.Float64(), 3 * rnd.Float64()}[rnd.IntN(4)]
				for tier := rnd.IntN(2) * rnd.IntN(Tiers); tier < Tiers; tier++ {
					charges[tier][p] = price
				}
			}
			barred := rnd.IntN(len(bids))
			bars[barred] = rnd.Float64()
			table.SetBar(barred, bars[barred])
			used := charges[:[]int{1, Tiers}[rnd.IntN(2)]]
			table.Price(used, func(i int, was, is Choice) {
				if was != told[i] {
					t.Fatalf("seed %d: bid %d is said to have chosen %v, and not %v", seed, i, was, told[i])
				}
				told[i] = is
			})
			for i := range bids {
				b, at := &bids[i], &used[i%len(used)]
				want := Choice{Best: int8(c.Best(b, at, bars[i])), Dark: int8(c.Dark(b, at, bars[i])), Second: -1}
				if want.Best >= 0 {
					second, booked := c.Booked(int(want.Best), b, at, bars[i])
					want.Second, want.Booked, chosen = int8(second), booked, chosen+1
				}
				if told[i] != want || table.Choices()[i] != want {
					t.Fatalf("seed %d: bid %d chooses %v, and a client %v", seed, i, told[i], want)
				}
			}
		}
		if chosen == 0 && len(c.plans) > 2 {
			t.Errorf("seed %d: nothing was ever chosen", seed)
		}
	}
}
