package binning

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/value/feature"
	"github.com/lanternfeed/ebb/internal/value/token"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	numberBins = 8
	// A category needs leastShare of the sample for a bin of its own.
	leastShare = 0.01
	// Bins are first drawn from firstSample values. The sample grows to fullSample, spread over about the last sampleSpan.
	firstSample, fullSample, sampleSpan = 256, 1024, 24 * time.Hour
	// Redrawing loses what was learned of the feature, so the new bins must hold leastGain nats more information.
	leastGain = 0.3
	// reviewEvery is longer than the ledger takes to tell new bins from old.
	reviewEvery = 30 * time.Second
)

// A column is one feature of an endpoint.
type column struct {
	name string
	// bins is shared with terms, and never changed. It has no name until it is first drawn.
	bins               *pb.FeatureBins
	sample             []feature.Value
	surveyed           uint64
	began, seen, drawn mono.Time
}

func (c *column) add(now mono.Time, v feature.Value, random *rand.Rand) {
	if c.surveyed == 0 {
		c.began = now
	}
	mature := now.Sub(c.began) > sampleSpan && len(c.sample) == fullSample
	if !mature {
		c.surveyed++
	}
	if len(c.sample) < fullSample {
		c.sample = append(c.sample, v)
	} else if i := random.Uint64N(c.surveyed); i < fullSample {
		c.sample[i] = v
	}
	// A short sample, such as a new leader's, does not overrule a long one: the feature may follow the time of day.
	first := c.bins.Name == ""
	if c.surveyed < firstSample || !first && (now.Sub(c.drawn) < reviewEvery || !mature && c.surveyed < 2*c.bins.Surveyed) {
		return
	}
	c.drawn = now
	if next := c.draw(); first || c.information(next) > c.information(c.bins)+min(leastGain, c.information(next)/2) {
		c.bins = next
	}
}

// draw makes bins of about equal shares, for numbers or for categories, whichever the sample has more of.
func (c *column) draw() *pb.FeatureBins {
	bins := &pb.FeatureBins{Name: c.name, Cut: c.bins.Cut + 1, Surveyed: c.surveyed}
	var numbers []float32
	counts := map[uint32]int{}
	for _, v := range c.sample {
		if v.Category == 0 {
			numbers = append(numbers, v.Number)
		} else {
			counts[v.Category]++
		}
	}
	if 2*len(numbers) > len(c.sample) {
		bins.Edges = edges(numbers)
		return bins
	}
	maps.DeleteFunc(counts, func(_ uint32, n int) bool { return float64(n) < leastShare*float64(len(c.sample)) })
	commonest := slices.SortedFunc(maps.Keys(counts), func(a, b uint32) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	bins.Categories = commonest[:min(len(commonest), token.FeatureBins-2)]
	return bins
}

// edges splits one bin at a time, wherever that tells the most pairs of requests apart. So a number that is very common takes only one bin.
func edges(numbers []float32) (edges []float32) {
	slices.Sort(numbers)
	bounds := []int{0, len(numbers)}
	for range numberBins - 1 {
		var best, most int
		for bin, end := range bounds[1:] {
			for i := bounds[bin] + 1; i < end; i++ {
				if apart := (i - bounds[bin]) * (end - i); numbers[i-1] < numbers[i] && apart > most {
					best, most = i, apart
				}
			}
		}
		if most == 0 {
			break
		}
		bounds, edges = append(bounds, best), append(edges, numbers[best-1])
		slices.Sort(bounds)
	}
	slices.Sort(edges)
	return edges
}

// information is the entropy of the sample's bins.
func (c *column) information(bins *pb.FeatureBins) (nats float64) {
	var counts [token.FeatureBins]float64
	for _, v := range c.sample {
		counts[v.Bin(bins)]++
	}
	for _, n := range counts {
		if share := n / float64(len(c.sample)); n > 0 {
			nats -= share * math.Log(share)
		}
	}
	return nats
}
