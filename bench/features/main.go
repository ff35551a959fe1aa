// Features compares what a plan delivers when requests give features, and when they give only their segment.
package main

import (
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"sync"

	"gonum.org/v1/gonum/stat"

	"github.com/lanternfeed/ebb/internal/value/feature"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
)

type (
	audience = upliftest.Audience
	visitor  = upliftest.Visitor
)

func audiences() (all []audience) {
	add := func(name string, lift float64, shape func(*rand.Rand, []float64, *visitor), change func(*audience)) {
		a := audience{Name: name, Visitors: upliftest.Visitors(lift, shape), Outcome: upliftest.Clicks(0), Capacity: 0.3, PerSecond: 1500, Seconds: 1800}
		if change != nil {
			change(&a)
		}
		all = append(all, a)
	}
	for _, lift := range []float64{0.03, 0.1, 0.3} {
		add(fmt.Sprintf("five matter, lift %g", lift), lift, upliftest.FiveMatter, nil)
		add(fmt.Sprintf("none matter, lift %g", lift), lift, upliftest.NoneMatter, nil)
	}
	add("lift in proportion to clicks", 0.1, func(_ *rand.Rand, x []float64, v *visitor) {
		v.Base = min(v.Base*upliftest.Skew((x[1]+x[2]+x[3]+x[4])/2, 0.8), 0.8)
		v.Gain = v.Base / 10
	}, nil)
	add("those who click gain least", 0.1, func(_ *rand.Rand, x []float64, v *visitor) {
		v.Base, v.Gain = min(v.Base*upliftest.Skew(x[1], 0.8), 0.8), v.Gain*upliftest.Skew(-x[1], 0.6)
	}, nil)
	add("only an interaction", 0.3, func(r *rand.Rand, x []float64, v *visitor) {
		upliftest.NoneMatter(r, x, v)
		v.Gain *= 1 + math.Copysign(1, x[1]*x[2])
	}, nil)
	add("categories, a U, copies and gaps", 0.3, func(r *rand.Rand, x []float64, v *visitor) {
		country := int(4 * r.ExpFloat64())
		v.Features = []feature.Feature{feature.Category("country", strconv.Itoa(country)), feature.Category("id", strconv.Itoa(r.Int()))}
		v.Gain *= (0.3 + 0.7*float64(country%3)) * (0.5 + 0.5*x[1]*x[1])
		if x[2], x[3] = x[1], 1e6*x[1]+1e5*x[3]; r.IntN(3) == 0 {
			x[1], x[5] = math.NaN(), math.NaN()
		}
	}, nil)
	add("spend, with noise that follows a feature", 0, func(r *rand.Rand, x []float64, v *visitor) {
		v.Base, v.Gain = upliftest.Skew(x[1], 1), 0.3
		upliftest.NoneMatter(r, x, v)
	}, func(a *audience) { a.Outcome = upliftest.Purchases(0.02) })
	add("outcomes 5 minutes late", 0.3, upliftest.FiveMatter, func(a *audience) { a.Delay = 300 })
	add("outcomes in batches of 5 minutes", 0.3, upliftest.FiveMatter, func(a *audience) { a.Batch = 300 })
	add("room for all", 0.3, upliftest.FiveMatter, func(a *audience) { a.Capacity = 1 })
	add("first minute of a new version", 0.3, upliftest.TwoSided, func(a *audience) { a.Turn, a.NextVersion = 1740, "2" })
	add("a new version reverses the pattern", 0.3, upliftest.TwoSided, func(a *audience) { a.Turn, a.NextVersion, a.Reversed = 1200, "2", true })
	add("the pattern reverses unannounced", 0.3, upliftest.TwoSided, func(a *audience) { a.Turn, a.Reversed = 1200, true })
	return all
}

func main() {
	seeds := flag.Int("seeds", 10, "runs of each kind")
	only := flag.String("only", "", "a pattern for the names of the audiences to run")
	file := flag.String("csv", "", "a randomized experiment to replay instead; see replayed")
	flag.Parse()
	fmt.Println("Gain over a random choice's, as mean (worst), and the difference with its standard error.")
	if *file != "" {
		a, err := replayed(*file)
		if err != nil {
			log.Fatal(err)
		}
		compare(a, *seeds)
		return
	}
	for _, a := range append(audiences(), drawn()...) {
		if regexp.MustCompile(*only).MatchString(a.Name) {
			compare(a, *seeds)
		}
	}
}

func compare(a audience, seeds int) {
	without, with := make([]float64, seeds), make([]float64, seeds)
	var running sync.WaitGroup
	for seed := range seeds {
		running.Go(func() { without[seed], with[seed] = a.Run(uint64(seed), false), a.Run(uint64(seed), true) })
	}
	running.Wait()
	fmt.Printf("%-42s segments %.2f (%.2f)  features %.2f (%.2f)  %+.2f ± %.2f\n", a.Name,
		stat.Mean(without, nil), slices.Min(without), stat.Mean(with, nil), slices.Min(with),
		stat.Mean(with, nil)-stat.Mean(without, nil), math.Sqrt((stat.Variance(with, nil)+stat.Variance(without, nil))/float64(seeds)))
}
