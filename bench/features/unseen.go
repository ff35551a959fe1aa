package main

import (
	"encoding/csv"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"

	"github.com/lanternfeed/ebb/internal/value/feature"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
)

// drawn makes audiences that nobody designed: clicks and gains follow random rules on one to three correlated features each.
func drawn() (all []audience) {
	for seed := range uint64(12) {
		r := rand.New(rand.NewPCG(seed, 5))
		base, gain := rules(r), rules(r)
		lift, shared, sizes, follows := 0.03*math.Pow(15, r.Float64()), 0.7*r.Float64(), 0.6*r.Float64(), 1.5*r.Float64()-0.5
		all = append(all, audience{
			Name: fmt.Sprintf("drawn %d, lift %.2f", seed, lift), Outcome: upliftest.Clicks(0),
			Capacity: 0.1 + 0.6*r.Float64(), PerSecond: 1500, Seconds: 900, Delay: r.IntN(60),
			Visitors: upliftest.Visitors(lift, func(r *rand.Rand, x []float64, v *visitor) {
				for i := 1; i < len(x); i++ {
					x[i] = shared*x[i-1] + math.Sqrt(1-shared*shared)*x[i]
				}
				v.Base, v.Size = min(v.Base*base(x), 0.5), upliftest.Skew(r.NormFloat64(), sizes)
				v.Gain = min(v.Gain*gain(x)*math.Pow(base(x), follows), 0.5)
			}),
		})
	}
	return all
}

func rules(r *rand.Rand) func(x []float64) float64 {
	type test struct {
		feature    int
		side, edge float64
	}
	all, factors := make([][]test, 1+r.IntN(10)), []float64{}
	for i := range all {
		for range 1 + r.IntN(3) {
			all[i] = append(all[i], test{r.IntN(16), r.NormFloat64(), 0.7 * r.NormFloat64()})
		}
		factors = append(factors, math.Exp(0.7*r.NormFloat64()))
	}
	return func(x []float64) float64 {
		product := 1.0
		for i, tests := range all {
			factor := factors[i]
			for _, t := range tests {
				if t.side*(x[t.feature]-t.edge) < 0 {
					factor = 1
				}
			}
			product *= factor
		}
		return product
	}
}

// replayed reads rows of: treated (0 or 1), outcome (0 or 1), segment (0 to 3), and features, under a header.
// Each row becomes a visitor, with the two arms' rates among the rows that have the same features.
func replayed(path string) (audience, error) {
	a := audience{Name: path, Outcome: upliftest.Clicks(0), Capacity: 0.3, PerSecond: 500, Seconds: 500}
	text, err := os.ReadFile(path)
	if err != nil {
		return a, err
	}
	rows, err := csv.NewReader(strings.NewReader(string(text))).ReadAll()
	if err != nil {
		return a, err
	}
	counts := map[string]float64{}
	for _, row := range rows[1:] {
		counts[strings.Join(row, ",")]++
	}
	for _, row := range rows[1:] {
		rate := func(arm string) float64 {
			like := strings.Join(row[2:], ",")
			return counts[arm+",1,"+like] / (counts[arm+",1,"+like] + counts[arm+",0,"+like])
		}
		v := visitor{Segment: int(row[2][0] - '0'), Size: 1, Base: rate("0"), Gain: rate("1") - rate("0")}
		for i := 3; i < len(row); i++ {
			if x, err := strconv.ParseFloat(row[i], 64); err == nil {
				v.Features = append(v.Features, feature.Number(rows[0][i], x))
			} else {
				v.Features = append(v.Features, feature.Category(rows[0][i], row[i]))
			}
		}
		if !math.IsNaN(v.Gain) {
			a.Visitors = append(a.Visitors, v)
		}
	}
	return a, nil
}
