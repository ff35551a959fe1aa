package sketches

import (
	"math"
	"slices"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const maxCount = 1 << 40

// A bucket is the exponent and top five mantissa bits of a number of
// microseconds, so it is 1.6 to 3.1% wide. The last one starts at 2^32 µs.
const (
	bucketShift = 52 - 5
	firstBucket = 1023 << 5
	lastBucket  = 32 << 5
)

// Sorted is a hand-written histogram of durations, stored sparsely because most
// clients put a few samples in it between reports. The zero value is empty.
type Sorted struct {
	buckets []uint32 // ascending
	counts  []uint64
	total   uint64
}

func bucketOf(d time.Duration) uint32 {
	us := float64(max(d, time.Microsecond)) / 1e3
	return min(uint32(math.Float64bits(us)>>bucketShift)-firstBucket, lastBucket)
}

// Add counts one duration.
func (s *Sorted) Add(d time.Duration) { s.add(bucketOf(d), 1) }

func (s *Sorted) add(bucket uint32, n uint64) {
	i, found := slices.BinarySearch(s.buckets, bucket)
	if !found {
		s.buckets, s.counts = slices.Insert(s.buckets, i, bucket), slices.Insert(s.counts, i, 0)
	}
	s.counts[i] += n
	s.total += n
}

// Merge adds all of o.
func (s *Sorted) Merge(o *Sorted) { s.merge(o.buckets, o.counts) }

// MergeProto adds all of p, which may be nil or malformed.
func (s *Sorted) MergeProto(p *pb.Sketch) { s.merge(p.GetBuckets(), p.GetCounts()) }

func (s *Sorted) merge(buckets []uint32, counts []uint64) {
	for i := range min(len(buckets), len(counts)) {
		if n := counts[i]; n > 0 && n <= maxCount {
			s.add(min(buckets[i], lastBucket), n)
		}
	}
}

// Proto returns s for the wire, or nil if it is empty. It shares s's memory.
func (s *Sorted) Proto() *pb.Sketch {
	if s.total == 0 {
		return nil
	}
	return &pb.Sketch{Buckets: s.buckets, Counts: s.counts}
}
