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
	endpoints map[string]*harmSample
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
		s.endpoints[endpoint] = &harmSample{}
	}
	s.endpoints[endpoint].quiet.MergeProto(r.Quiet)
	s.endpoints[endpoint].active.MergeProto(r.Active)
}

// finding averages over endpoints, by their traffic. There is none if too few requests
// began in the period, or if it fell in a lull, which is quicker for a reason of its own.
func (s *period) finding() (f finding, ok bool) {
	var quiet, active float64
	for _, name := range slices.Sorted(maps.Keys(s.endpoints)) {
		e := s.endpoints[name]
		n := e.quiet.Count()
		if min(n, e.active.Count()) < periodLeastSamples {
			continue
		}
		quiet, active = quiet+n, active+e.active.Count()
		spread := math.Log(float64(e.active.Quantile(0.84))/float64(e.active.Quantile(0.16))) / 2
		for i, band := range periodBands {
			var scatter float64
			for _, q := range band.quantiles {
				mean, deviation := logQuantile(&e.active, q, n)
				f[i].mean += n * (mean - math.Log(float64(e.quiet.Quantile(q)))) / float64(len(band.quantiles))
				scatter += deviation / float64(len(band.quantiles))
			}
			f[i].variance += n * (1 + n/e.active.Count()) * max(band.noise*spread*spread, n*scatter*scatter)
		}
	}
	expected := active * choose.QuietSpan / choose.ActiveSpan
	if quiet == 0 || quiet < expected*(1-lullShare)-2*math.Sqrt(expected) {
		return f, false
	}
	for i := range f {
		f[i] = excess{min(max(f[i].mean/quiet, -excessMost), excessMost), f[i].variance/(quiet*quiet) + leastError*leastError}
	}
	return f, true
}

// normalDeciles are the middles of ten equally likely parts of the standard normal.
var normalDeciles = [...]float64{-1.64, -1.04, -0.67, -0.39, -0.13, 0.13, 0.39, 0.67, 1.04, 1.64}

// logQuantile describes the logarithm of the q'th quantile of n requests like those in s.
// Near a step, as between a cache's hits and misses, it is far from s's own: it falls on either side.
func logQuantile(s *meter.Sketch, q, n float64) (mean, deviation float64) {
	var squares float64
	for _, z := range normalDeciles {
		x := math.Log(float64(s.Quantile(q + z*math.Sqrt(q*(1-q)/n))))
		mean, squares = mean+x/float64(len(normalDeciles)), squares+x*x/float64(len(normalDeciles))
	}
	return mean, math.Sqrt(max(squares-mean*mean, 0))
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
