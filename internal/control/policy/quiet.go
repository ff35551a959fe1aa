package policy

import (
	"maps"
	"math"
	"slices"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// period is a time in which no client starts extra work, and what they have reported of it.
type period struct {
	terms     *pb.QuietPeriod
	reported  mono.Time // when nearly all reports are in
	endpoints map[string]*meter.Spans
}

// finding is what one period showed, in each of periodBands.
type finding [len(periodBands)]excess

// excess is the logarithm of baseline's time with extra work over its time without.
type excess struct{ mean, variance float64 }

func (s *period) add(endpoint string, r *pb.QuietReport) {
	if s.endpoints[endpoint] == nil {
		if len(s.endpoints) >= meter.MaxEndpoints {
			return
		}
		s.endpoints[endpoint] = &meter.Spans{}
	}
	s.endpoints[endpoint].MergeProto(r)
}

// finding averages over endpoints, by their traffic. There is none if too few requests
// began in the period, or if it fell in a lull, which is quicker for a reason of its own.
func (s *period) finding() (f finding, ok bool) {
	var quiet, expected float64
	for _, name := range slices.Sorted(maps.Keys(s.endpoints)) {
		spans := s.endpoints[name]
		n := spans[0].Count()
		var active meter.Sketch
		var beside []*meter.Sketch
		for i := 1; i < len(spans); i++ {
			if active.Merge(&spans[i]); spans[i].Count() >= periodLeastSamples/2 {
				beside = append(beside, &spans[i])
			}
		}
		if n < periodLeastSamples || len(beside) < 2 {
			continue
		}
		quiet, expected = quiet+n, expected+active.Count()/(choose.Spans-1)
		for i, band := range periodBands {
			e := band.compare(&spans[0], beside, &active)
			f[i].mean, f[i].variance = f[i].mean+n*e.mean, f[i].variance+n*n*e.variance
		}
	}
	if quiet == 0 || quiet < expected*(1-lullShare)-2*math.Sqrt(expected) {
		return f, false
	}
	for i := range f {
		f[i] = excess{f[i].mean / quiet, f[i].variance/(quiet*quiet) + leastError*leastError}
	}
	return f, true
}

// band is a part of baseline's distribution. noise is its variance, in units of that of a mean of independent requests.
type band struct {
	quantiles []float64
	noise     float64
}

// level is the band's mean logarithm.
func (b band) level(s *meter.Sketch) (sum float64) {
	for _, q := range b.quantiles {
		sum += math.Log(float64(s.Quantile(q)))
	}
	return sum / float64(len(b.quantiles))
}

// compare sets the quiet span against each span beside it, one by one. Against active, which is all of
// them together, it would look quick on any machine that stalls: a longer time holds a stall more often.
// How far those spans differ among themselves is the least that chance can do.
func (b band) compare(quiet *meter.Sketch, beside []*meter.Sketch, active *meter.Sketch) excess {
	var sum, squares float64
	for _, s := range beside {
		d := min(max(b.level(s)-b.level(quiet), -excessMost), excessMost)
		sum, squares = sum+d, squares+d*d
	}
	k := float64(len(beside))
	return excess{sum / k, (1 + 1/k) * max(b.variance(active, quiet.Count()), (squares-sum*sum/k)/(k-1))}
}

// variance is that of the level of n requests like those in s.
func (b band) variance(s *meter.Sketch, n float64) float64 {
	var scatter float64
	for _, q := range b.quantiles {
		scatter += quantileScatter(s, q, n) / float64(len(b.quantiles))
	}
	spread := math.Log(float64(s.Quantile(0.84))/float64(s.Quantile(0.16))) / 2
	return max(b.noise*spread*spread/n, scatter*scatter)
}

// normalDeciles are the middles of ten equally likely parts of the standard normal.
var normalDeciles = [...]float64{-1.64, -1.04, -0.67, -0.39, -0.13, 0.13, 0.39, 0.67, 1.04, 1.64}

// quantileScatter is the deviation of the logarithm of the q'th quantile of n requests like those in s.
// Near a step, as between a cache's hits and misses, it is large: the quantile falls on either side.
func quantileScatter(s *meter.Sketch, q, n float64) float64 {
	var mean, squares float64
	for _, z := range normalDeciles {
		x := math.Log(float64(s.Quantile(q + z*math.Sqrt(q*(1-q)/n))))
		mean, squares = mean+x/float64(len(normalDeciles)), squares+x*x/float64(len(normalDeciles))
	}
	return math.Sqrt(max(squares-mean*mean, 0))
}

// bound is the excess that some findings agree on, less a number of its standard errors,
// in the band where that is greatest. Requests in one period share their queues, so the
// variance is that between periods if that is more than their counts imply.
func bound(findings []finding, sigmas float64) float64 {
	n, most := float64(len(findings)), math.Inf(-1)
	for band := range periodBands {
		var sum, squares, implied float64
		for _, f := range findings {
			e := f[band]
			sum, squares, implied = sum+e.mean, squares+e.mean*e.mean, implied+e.variance
		}
		variance := max(ratio(squares-sum*sum/n, n-1), implied/n)
		most = max(most, sum/n-sigmas*math.Sqrt(variance/n))
	}
	return most
}
