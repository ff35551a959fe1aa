package meter

import (
	"math"
	"slices"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A bucket is the exponent and top five mantissa bits of a number of
// microseconds, so it is 1.6 to 3.1% wide. The last one starts at 2^32 µs.
const (
	bucketShift = 52 - 5
	firstBucket = 1023 << 5
	lastBucket  = 32 << 5
)

// Sketch is a mergeable histogram of durations, stored sparsely because most
// clients put a few samples in it between reports. The zero value is empty.
type Sketch struct {
	buckets []uint32 // ascending
	counts  []uint64
	total   uint64
}

func bucketOf(d time.Duration) uint32 {
	us := float64(max(d, time.Microsecond)) / 1e3
	return min(uint32(math.Float64bits(us)>>bucketShift)-firstBucket, lastBucket)
}

func bucketStart(b uint32) float64 {
	return math.Float64frombits(uint64(b+firstBucket)<<bucketShift) * 1e3
}

// Add counts one duration.
func (s *Sketch) Add(d time.Duration) { s.add(bucketOf(d), 1) }

func (s *Sketch) add(bucket uint32, n uint64) {
	i, found := slices.BinarySearch(s.buckets, bucket)
	if !found {
		s.buckets, s.counts = slices.Insert(s.buckets, i, bucket), slices.Insert(s.counts, i, 0)
	}
	s.counts[i] += n
	s.total += n
}

// Merge adds all of o.
func (s *Sketch) Merge(o *Sketch) { s.merge(o.buckets, o.counts) }

// MergeProto adds all of p, which may be nil or malformed.
func (s *Sketch) MergeProto(p *pb.Sketch) { s.merge(p.GetBuckets(), p.GetCounts()) }

func (s *Sketch) merge(buckets []uint32, counts []uint64) {
	for i := range min(len(buckets), len(counts)) {
		if n := counts[i]; n > 0 && n <= maxCount {
			s.add(min(buckets[i], lastBucket), n)
		}
	}
}

// Proto returns s for the wire, or nil if it is empty. It shares s's memory.
func (s *Sketch) Proto() *pb.Sketch {
	if s.total == 0 {
		return nil
	}
	return &pb.Sketch{Buckets: s.buckets, Counts: s.counts}
}

// Count returns the number of samples.
func (s *Sketch) Count() float64 { return float64(s.total) }

// Quantile returns the duration that a share q of the samples are under, or 0
// if there are none.
func (s *Sketch) Quantile(q float64) time.Duration {
	above := (1 - min(max(q, 0), 1)) * s.Count()
	for i, b := range slices.Backward(s.buckets) {
		n := float64(s.counts[i])
		if above <= n || i == 0 {
			low, high := bucketStart(b), bucketStart(b+1)
			return time.Duration(high - (high-low)*above/n)
		}
		above -= n
	}
	return 0
}

// Over returns the number of samples longer than d.
func (s *Sketch) Over(d time.Duration) float64 {
	over := 0.0
	for i, b := range slices.Backward(s.buckets) {
		low, high := bucketStart(b), bucketStart(b+1)
		if high <= float64(d) {
			break
		}
		over += float64(s.counts[i]) * min(1, (high-float64(d))/(high-low))
	}
	return over
}
