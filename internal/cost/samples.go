package cost

import (
	"cmp"
	"math"
	"slices"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Samples sums up pieces of work, in bands of size half an octave wide. Sums merge exactly. The zero value is empty.
type Samples struct{ bands []band }

// band has the sums that a line is fitted from, with x for a size and y for seconds.
type band struct {
	place               int
	n, x, y, xx, xy, yy float64
}

func placeOf(size float64) int {
	_, place := math.Frexp(size * size)
	return place
}

func (b *band) add(more band) {
	b.n, b.x, b.y, b.xx, b.xy, b.yy = b.n+more.n, b.x+more.x, b.y+more.y, b.xx+more.xx, b.xy+more.xy, b.yy+more.yy
}

// fade keeps a share of the samples, and has each take so many times as long.
func (b *band) fade(keep, times float64) {
	b.n, b.x, b.xx = b.n*keep, b.x*keep, b.xx*keep
	b.y, b.xy, b.yy = b.y*keep*times, b.xy*keep*times, b.yy*keep*times*times
}

func (b *band) mean() point { return point{b.x / b.n, b.y / b.n} }

// errors returns the sum of the squares of the samples' errors from a curve, relative to that.
func (b *band) errors(c Curve) float64 {
	size := b.mean().size
	cost, slope := c.At(size), (c.At(size*1.25)-c.At(size*0.75))/(size/2)
	fixed := cost - slope*size
	return max(b.yy-2*fixed*b.y-2*slope*b.xy+fixed*fixed*b.n+2*fixed*slope*b.x+slope*slope*b.xx, 0) / (cost * cost)
}

func (s *Samples) find(place int) (at int, found bool) {
	for at < len(s.bands) && s.bands[at].place < place {
		at++
	}
	return at, at < len(s.bands) && s.bands[at].place == place
}

func inRange(x float64) bool { return x > 1/mostNumber && x < mostNumber }

// merge makes room for a new band by dropping the one with the fewest samples.
func (s *Samples) merge(more band) {
	if mean := more.mean(); !inRange(more.n) || !inRange(mean.size) || !inRange(mean.cost) {
		return
	}
	at, found := s.find(more.place)
	if !found {
		s.bands = slices.Insert(s.bands, at, band{place: more.place})
	}
	if s.bands[at].add(more); len(s.bands) > maxBands {
		fewest := slices.MinFunc(s.bands, func(a, b band) int { return cmp.Compare(a.n, b.n) })
		s.bands = slices.DeleteFunc(s.bands, func(b band) bool { return b.place == fewest.place })
	}
}

// Add counts a share of some work of a size, which took so long.
func (s *Samples) Add(size, share float64, took time.Duration) {
	x, y := size, max(took, 1).Seconds()/share
	s.merge(band{placeOf(x), share, share * x, share * y, share * x * x, share * x * y, share * y * y})
}

// Merge counts samples that a peer has sent.
func (s *Samples) Merge(bands []*pb.CostBand) {
	for _, m := range bands {
		if sane(m.Count, m.Size, m.Seconds, m.SizeSquared, m.SizeSeconds, m.SecondsSquared) {
			b := band{0, float64(m.Count), float64(m.Size), float64(m.Seconds), float64(m.SizeSquared), float64(m.SizeSeconds), float64(m.SecondsSquared)}
			size := b.mean().size
			b.place = placeOf(size * (1 + rounding))
			b.xx, b.xy = min(max(b.xx, size*b.x), 2*size*b.x), min(max(b.xy, size*b.y/2), 2*size*b.y)
			s.merge(b)
		}
	}
}

// Proto returns what Merge takes.
func (s *Samples) Proto() (bands []*pb.CostBand) {
	for _, b := range s.bands {
		bands = append(bands, &pb.CostBand{
			Count: float32(b.n), Size: float32(b.x), Seconds: float32(b.y),
			SizeSquared: float32(b.xx), SizeSeconds: float32(b.xy), SecondsSquared: float32(b.yy),
		})
	}
	return bands
}

func (s *Samples) sum() (all band) {
	for _, b := range s.bands {
		all.add(b)
	}
	return all
}

// Empty reports whether there are none.
func (s *Samples) Empty() bool { return len(s.bands) == 0 }

// Clear forgets the samples.
func (s *Samples) Clear() { s.bands = s.bands[:0] }

// Whole returns how long a call should have taken in all, given that it was cut short after ran. Leaving such calls
// out would teach only the quick ones' cost. It returns 0 if hardly any call ends so soon, since that shows nothing.
// Times are taken to be lognormal, with the expected mean and a spread as in [Model.Spread].
func Whole(ran, expected time.Duration, spread float64) time.Duration {
	if ran > expected {
		spread = max(spread, overrunSpread)
	}
	variance := math.Log1p(min(max(spread*spread, leastSpread*leastSpread), mostSpread*mostSpread))
	sigma := math.Sqrt(variance)
	z := (math.Log(float64(ran)/float64(max(expected, 1))) + variance/2) / sigma
	switch {
	case !(z > -telling):
		return 0
	case z > farOut:
		return time.Duration(float64(ran) * (1 + sigma/z))
	}
	return time.Duration(float64(expected) * math.Erfc((z-sigma)/math.Sqrt2) / math.Erfc(z/math.Sqrt2))
}
