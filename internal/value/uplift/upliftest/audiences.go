package upliftest

import (
	"math"
	"math/rand/v2"
	"strconv"

	"github.com/lanternfeed/ebb/internal/value/feature"
	"github.com/lanternfeed/ebb/internal/value/token"
)

// Visitors have 16 normal numbers x, of which the first one's quartile is the segment. 5% of them click, and
// the plan adds the share lift to that. shape may change all this, and x before it becomes the features.
func Visitors(lift float64, shape func(r *rand.Rand, x []float64, v *Visitor)) []Visitor {
	random, visitors := rand.New(rand.NewPCG(1, 4)), make([]Visitor, 20_000)
	for i := range visitors {
		v, x := &visitors[i], make([]float64, token.MaxFeatures)
		for j := range x {
			x[j] = random.NormFloat64()
		}
		*v = Visitor{Segment: int(audienceSegments * math.Erfc(-x[0]/math.Sqrt2) / 2), Size: 1, Base: 0.05, Gain: 0.05 * lift}
		shape(random, x, v)
		for j := range token.MaxFeatures - len(v.Features) {
			v.Features = append(v.Features, feature.Number(strconv.Itoa(j), x[j]))
		}
	}
	return visitors
}

// Skew is lognormal with a mean of 1, if x is normal.
func Skew(x, sigma float64) float64 { return math.Exp(sigma*x - sigma*sigma/2) }

// FiveMatter is a shape in which the gain depends most on the segment's feature, and on four others.
func FiveMatter(_ *rand.Rand, x []float64, v *Visitor) {
	v.Gain *= Skew(x[0], 0.6) * Skew((x[1]-x[2]+x[3]-x[4])/2, 0.8)
}

// NoneMatter is a shape in which the gain depends only on the segment. Sizes vary, so a needless order costs.
func NoneMatter(r *rand.Rand, _ []float64, v *Visitor) {
	v.Gain, v.Size = v.Gain*float64(1+v.Segment)/2.5, lognormal(r, 0.45)
}

// TwoSided is a shape in which the gain follows two features that are not the segment's, and is sometimes a loss.
func TwoSided(_ *rand.Rand, x []float64, v *Visitor) { v.Gain *= 1 + 0.6*(x[1]+x[2]) }
