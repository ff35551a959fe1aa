package meter

import (
	"math"
	"time"

	"github.com/DataDog/sketches-go/ddsketch/mapping"
	"github.com/DataDog/sketches-go/ddsketch/store"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A bucket is one of 32 equal parts of an octave of microseconds, so it is 1.6 to 3.1%
// wide. The last one starts at 2^32 µs. The numbers travel in reports.
const (
	octave     = 32
	lastBucket = 32 * octave
)

var buckets, _ = mapping.NewLinearlyInterpolatedMappingWithGamma(math.Exp2(1.0/octave), 0) // which is over 1

// Sketch is a mergeable histogram of durations, on DDSketch's buckets and store. Unlike
// a DDSketch it interpolates within a bucket, and bounds what a peer can make it hold.
// The zero value is empty. Not even reading it is safe for concurrent use.
type Sketch struct {
	counts *store.BufferedPaginatedStore
	total  float64
}

func (s *Sketch) store() *store.BufferedPaginatedStore {
	if s.counts == nil {
		s.counts = store.NewBufferedPaginatedStore()
	}
	return s.counts
}

// Add counts one duration.
func (s *Sketch) Add(d time.Duration) {
	s.store().Add(int(bucketOf(d)))
	s.total++
}

// Merge adds all of o.
func (s *Sketch) Merge(o *Sketch) {
	if o.total > 0 {
		s.store().MergeWith(o.counts)
		s.total += o.total
	}
}

// MergeProto adds all of p, which may be nil or malformed.
func (s *Sketch) MergeProto(p *pb.Sketch) {
	for i := range min(len(p.GetBuckets()), len(p.GetCounts())) {
		if n := p.Counts[i]; n > 0 && n <= maxCount {
			s.store().AddWithCount(int(min(p.Buckets[i], lastBucket)), float64(n))
			s.total += float64(n)
		}
	}
}

// Proto returns s for the wire, or nil if it is empty.
func (s *Sketch) Proto() *pb.Sketch {
	if s.total == 0 {
		return nil
	}
	room := int(min(s.total, 4*octave))
	p := &pb.Sketch{Buckets: make([]uint32, 0, room), Counts: make([]uint64, 0, room)}
	s.counts.ForEach(func(bucket int, n float64) bool {
		p.Buckets, p.Counts = append(p.Buckets, uint32(bucket)), append(p.Counts, uint64(n))
		return false
	})
	return p
}

// Count returns the number of samples.
func (s *Sketch) Count() float64 { return s.total }

// Quantile returns the duration that a share q of the samples are under, or 0
// if there are none.
func (s *Sketch) Quantile(q float64) time.Duration {
	if s.total == 0 {
		return 0
	}
	rank := min(max(q, 0), 1) * s.total
	var last int
	var within float64
	s.counts.ForEach(func(bucket int, n float64) bool {
		last, within, rank = bucket, rank/n, rank-n
		return rank <= 0
	})
	low, high := bounds(last)
	return time.Duration(low + (high-low)*min(within, 1))
}

// Over returns the number of samples longer than d.
func (s *Sketch) Over(d time.Duration) (over float64) {
	if s.total == 0 {
		return 0
	}
	s.counts.ForEach(func(bucket int, n float64) bool {
		low, high := bounds(bucket)
		over += n * min(max((high-float64(d))/(high-low), 0), 1)
		return false
	})
	return over
}

// LogSums returns the number of durations in p, which may be nil or malformed, and
// the sums of the logarithms of their seconds and of those logarithms' squares.
func LogSums(p *pb.Sketch) (count, sum, squares float64) {
	for i := range min(len(p.GetBuckets()), len(p.GetCounts())) {
		low, high := bounds(int(min(p.Buckets[i], lastBucket)))
		n, x := float64(min(p.Counts[i], maxCount)), math.Log((low+high)/2e9)
		count, sum, squares = count+n, sum+n*x, squares+n*x*x
	}
	return count, sum, squares
}

func bucketOf(d time.Duration) uint32 {
	return uint32(min(buckets.Index(float64(max(d, time.Microsecond))/1e3), lastBucket))
}

// bounds are in nanoseconds.
func bounds(bucket int) (low, high float64) {
	return buckets.LowerBound(bucket) * 1e3, buckets.LowerBound(bucket+1) * 1e3
}
