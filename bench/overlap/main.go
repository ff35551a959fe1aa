// Overlap prints how narrow any unbiased interval can be where requests differ in size, and what narrower ones would cost in value.
//
// Every request gains alike from the plan, costs its size, and has an outcome of the same variance. There is room for the smallest 30%.
// Widths are the efficiency bounds of Hahn (1998) and of Crump and others (2006), over the width of a plain comparison.
// The second table is for Ebb's policy once the value is known, and the outcomes of bench/widths.
package main

import (
	"fmt"
	"math"
	"sort"

	"gonum.org/v1/gonum/stat/distuv"
)

// A policy gives a request's chance of the plan, from its cost over its value.
type policy func(cost float64) float64

var sizes = func() (all [4000]float64) {
	for i := range all {
		all[i] = distuv.LogNormal{Mu: -0.45 * 0.45 / 2, Sigma: 0.45}.Quantile((float64(i) + 0.5) / float64(len(all)))
	}
	return all
}()

func (p policy) mean(price float64, of func(chance, size float64) float64) (sum float64) {
	for _, size := range sizes {
		sum += of(p(price*size), size)
	}
	return sum / float64(len(sizes))
}

func (p policy) price(room float64) float64 {
	return float64(sort.Search(1e5, func(i int) bool { return p.mean(float64(i)/1e4, used) <= room })) / 1e4
}

func used(chance, size float64) float64 { return chance * size }
func served(chance, _ float64) float64  { return chance }

// dithered is Ebb's. With no holdout or exploration it is also the best there is: by Lagrange, a chance that is linear in size
// serves most for a given mean of p(1-p).
func dithered(dither, holdout, explore float64) policy {
	return func(cost float64) float64 {
		wins := min(max(0.5+(1-cost)/(2*dither), 0), 1)
		return wins*(1-holdout) + (1-wins)*explore
	}
}

func main() {
	const most = 0.3
	room := dithered(1e-9, 0, 0).mean(1/sizes[int(most*float64(len(sizes)))], used)
	fmt.Println("dither  holdout  value  effect on those served  any weighted effect")
	for _, c := range [][3]float64{{0.04, 0.02, 0.009}, {0.4, 0.02, 0.009}, {0.8, 0.15, 0.009}, {0.4, 0, 0}, {0.6, 0, 0}, {0.7, 0, 0}, {0.8, 0, 0}} {
		p := dithered(c[0], c[1], c[2])
		price := p.price(room)
		share := p.mean(price, served)
		plain := 1 / (share * (1 - share))
		onServed := p.mean(price, func(chance, _ float64) float64 { return chance / (1 - chance) }) / (share * share)
		weighted := 1 / p.mean(price, func(chance, _ float64) float64 { return chance * (1 - chance) })
		fmt.Printf("%5.0f%%  %6.0f%%  %5.3f  %22.2f  %19.2f\n", 100*c[0], 100*c[1], share/most, math.Sqrt(onServed/plain), math.Sqrt(weighted/plain))
	}
	known := dithered(0.04, 0.02, 0.009)
	known.printBounds(known.price(room))
	known.printRegression(known.price(room))
}
