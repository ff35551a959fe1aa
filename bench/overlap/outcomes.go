package main

import (
	"fmt"
	"math"

	"gonum.org/v1/gonum/stat/distuv"
)

// These follow bench/widths: a request's mean outcome is its size, and the plan adds a tenth.
const lift, requests = 1.1, 64_000

var outcomes = []struct {
	name     string
	variance func(mean float64) float64
}{
	{"normal", func(float64) float64 { return 1 }},
	{"clicks 10%", rare(0.1, 0)},
	{"watch time", func(mean float64) float64 { return mean * mean * (math.E - 1) }},
	{"spend", rare(0.02, 0.8)},
	{"very skewed spend", rare(0.02, 1.5)},
}

// rare outcomes are zero, but for a share with lognormal amounts.
func rare(share, sigma float64) func(float64) float64 {
	return func(mean float64) float64 { return mean*math.Exp(sigma*sigma)/share - mean*mean }
}

// An arm is a share of the requests, with the mean and variance of their sizes.
type arm struct{ share, size, variance float64 }

func (p policy) arm(price float64, in func(chance, size float64) float64) (a arm) {
	a.share = p.mean(price, in)
	a.size = p.mean(price, func(chance, size float64) float64 { return in(chance, size) * size }) / a.share
	a.variance = p.mean(price, func(chance, size float64) float64 { return in(chance, size) * size * size })/a.share - a.size*a.size
	return a
}

func unserved(chance, _ float64) float64 { return 1 - chance }

// plainVariance is that of a plain comparison, times the number of requests.
func (p policy) plainVariance(price float64, variance func(float64) float64) float64 {
	with, without := p.arm(price, served), p.arm(price, unserved)
	return lift*lift*with.variance/with.share + without.variance/without.share + p.mean(price, func(chance, size float64) float64 {
		return chance*variance(lift*size)/(with.share*with.share) + (1-chance)*variance(size)/(without.share*without.share)
	})
}

func (p policy) printBounds(price float64) {
	fmt.Println("\noutcome            effect on those served  any weighted effect")
	share := p.mean(price, served)
	for _, o := range outcomes {
		onServed := p.mean(price, func(chance, size float64) float64 {
			return chance*o.variance(lift*size) + chance*chance/(1-chance)*o.variance(size)
		}) / (share * share)
		weighted := 1 / p.mean(price, func(chance, size float64) float64 {
			return 1 / (o.variance(lift*size)/chance + o.variance(size)/(1-chance))
		})
		plain := p.plainVariance(price, o.variance)
		fmt.Printf("%-17s  %22.2f  %19.2f\n", o.name, math.Sqrt(onServed/plain), math.Sqrt(weighted/plain))
	}
}

// printRegression judges the way around those bounds: a line through the baseline replies' outcomes, by size.
func (p policy) printRegression(price float64) {
	with, without := p.arm(price, served), p.arm(price, unserved)
	gap := with.size - without.size
	variance := (1+(lift-1)*(lift-1)*with.variance)/with.share + (1+gap*gap/without.variance)/without.share
	fmt.Printf("\nRegression on size has the width %.2f for normal outcomes.\n", math.Sqrt(variance/p.plainVariance(price, outcomes[0].variance)))
	for _, power := range []float64{1, 0.8, 0.5} {
		bias := p.mean(price, func(chance, size float64) float64 {
			return math.Pow(size, power) * (chance/with.share - (1-chance)/without.share*(1+gap*(size-without.size)/without.variance))
		}) / math.Sqrt(variance/requests)
		fmt.Printf("If outcomes follow size to the power %.1f, it holds the truth in %.0f%%.\n", power, 100*(distuv.UnitNormal.CDF(1.96-bias)-distuv.UnitNormal.CDF(-1.96-bias)))
	}
}
