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
		Caps:      []*pb.CapTerms{{Name: "rows"}},
		Endpoints: []*pb.EndpointTerms{{CutoffUs: 50_000}}, Segments: []*pb.SegmentTerms{{}},
	}
	for i := range 1 + rnd.IntN(MaxPlans) {
		t.Plans = append(t.Plans, &pb.PlanTerms{
			Name: fmt.Sprint("p", i), Mode: pb.PlanMode_PLAN_MODE_LIVE - pb.PlanMode(max(rnd.IntN(8)-4, 0)), Users: 0.8,
			Stages: []*pb.StageTerms{{
				Name: "s", Pool: t.Pools[rnd.IntN(2)].Name, Or: []string{"", "spot", "shards"}[rnd.IntN(3)], CostMs: 5,
				Draws: []*pb.DrawTerms{{Cap: "rows", PerSize: 2}}[:rnd.IntN(2)],
			}},
			Forwarded: []*pb.ForwardedCost{{Pool: "shards", CostMs: 1}}[:rnd.IntN(2)],
			Finish:    slices.Repeat([]float32{0.9}, Classes), Served: slices.Repeat([]float32{rnd.Float32()}, Classes),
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
		var prices Prices
		var shards ShardPrices
		anyPrice, chosen := func() float64 { return []float64{0, math.Inf(1), rnd.Float64() / 10, rnd.Float64() / 3}[rnd.IntN(4)] }, 0
		for range 100 {
			for range rnd.IntN(4) {
				*[]*float64{&prices.Pools[rnd.IntN(2)], &prices.Means[1], &prices.Caps[0], &prices.Tolls[rnd.IntN(len(c.plans))]}[rnd.IntN(4)] = anyPrice()
			}
			if change := rnd.IntN(6); change == 0 {
				shards[1] = nil
			} else if change == 1 {
				shards[1] = new([Tiers]float64)
				for tier := range shards[1] {
					shards[1][tier] = anyPrice()
				}
			}
			barred := rnd.IntN(len(bids))
			bars[barred] = rnd.Float64()
			table.SetBar(barred, bars[barred])
			table.Price(&prices, &shards, func(i int, was, is Choice) {
				if was != told[i] {
					t.Fatalf("seed %d: bid %d is said to have chosen %v, and not %v", seed, i, was, told[i])
				}
				told[i] = is
			})
			for i := range bids {
				b, own, at := &bids[i], prices, new(Charges)
				if shards[1] != nil {
					own.Pools[1] = shards[1][i%Tiers]
				}
				c.Charge(&own, at)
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
