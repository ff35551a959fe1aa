package uplift

import "math"

const (
	// A bound is boundRatio times about the 99th percentile: that rises by boundRise when it is
	// passed, and falls by the 99th root of boundRise when it is not.
	boundRatio = 4
	boundRise  = 1.5
	boundFall  = 1.0041
	// boundWarmup numbers count as zero, since any one of them may be the wild one.
	boundWarmup = 2
)

// A bound keeps one wild hint from outweighing all the others in sums of squares. It depends on no
// coin, so it adds no bias.
type bound struct {
	Seen int
	High float64
}

func (b *bound) learn(x float64) {
	switch x = math.Abs(x); {
	case x == 0:
	case b.Seen <= boundWarmup:
		if b.Seen++; b.Seen == 1 || x < b.High {
			b.High = x
		}
	case x > b.High:
		b.High *= boundRise
	default:
		b.High /= boundFall
	}
}

func (b *bound) clip(x float64) float64 {
	most := boundRatio * b.High * indicator(b.Seen > boundWarmup)
	return min(max(x, -most), most)
}
