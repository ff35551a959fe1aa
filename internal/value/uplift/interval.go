package uplift

import (
	"math"
	"math/bits"
	"slices"
)

// Intervals come from the jackknife: records fall into random groups, and the estimate is made again
// without each group in turn. That needs only sums, in any order, and no model of the noise.
const (
	groupBits = 6
	groups    = 1 << groupBits
	t95       = 1.9983 // Student's t with groups-1 degrees of freedom.
)

// studentT is within 1% of t for the 95% interval of n numbers, from 10 on.
func studentT(n float64) float64 { return z95 + 2.4/(n-2) }

func group(key uint64) uint64 { return scatter(key) >> (64 - groupBits) }

func scatter(key uint64) uint64 {
	key = (key ^ key>>32) * 0x9e3779b97f4a7c15
	return (key ^ key>>29) * 0xbf58476d1ce4e5b9
}

// An Interval is an estimate with its 95% confidence interval.
type Interval struct {
	Estimate float64 `json:"estimate"`
	Low      float64 `json:"low"`
	High     float64 `json:"high"`
}

// A side is a direction from a mean or an estimate.
type side float64

const downward, upward side = -1, 1

// interval returns nil if a variance is not finite. It reaches at least leastMargin to that side.
func interval(estimate float64, doubt func(side) (variance, leastMargin float64)) *Interval {
	margin := func(s side) float64 {
		variance, leastMargin := doubt(s)
		return max(t95*math.Sqrt(variance), leastMargin)
	}
	i := Interval{estimate, estimate - margin(downward), estimate + margin(upward)}
	if width := i.High - i.Low; math.IsNaN(width) || math.IsInf(width, 0) {
		return nil
	}
	return &i
}

// sums are four totals whose meaning is up to their user.
type sums [4]float64

// grouped keeps sums by group. Empty groups take no memory, since most of very many segments are small.
type grouped struct {
	present uint64 // A bit for each group.
	each    []sums // Of the groups that are present, in order.
}

func (g *grouped) at(group uint64) *sums {
	bit := uint64(1) << group
	i := bits.OnesCount64(g.present & (bit - 1))
	if g.present&bit == 0 {
		g.present, g.each = g.present|bit, slices.Insert(g.each, i, sums{})
	}
	return &g.each[i]
}

func (s *sums) add(k float64, t sums) {
	s[0], s[1], s[2], s[3] = s[0]+k*t[0], s[1]+k*t[1], s[2]+k*t[2], s[3]+k*t[3]
}

func (s *sums) dot(t sums) float64 { return s[0]*t[0] + s[1]*t[1] + s[2]*t[2] + s[3]*t[3] }

func (g *grouped) total() (all sums) {
	for _, s := range g.each {
		all.add(1, s)
	}
	return all
}

// jackknife gives a variance that is not finite if the statistic is undefined without some group.
func (g *grouped) jackknife(statistic func(sums) float64) (estimate, variance float64) {
	all := g.total()
	estimate = statistic(all)
	for _, s := range g.each {
		rest := all
		rest.add(-1, s)
		d := statistic(rest) - estimate
		variance += d * d
	}
	return estimate, variance * (groups - 1) / groups
}
