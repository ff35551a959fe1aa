package promsink

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Histogram writes n times, in seconds. atMost counts those up to each bound.
func (s Sink) Histogram(name, help string, n uint64, sum time.Duration, atMost map[time.Duration]uint64) {
	desc := prometheus.NewDesc(name, help, s.labels, nil)
	if s.descs != nil {
		s.descs <- desc
		return
	}
	buckets := make(map[float64]uint64, len(atMost))
	for bound, count := range atMost {
		buckets[bound.Seconds()] = count
	}
	s.out <- prometheus.MustNewConstHistogram(desc, n, sum.Seconds(), buckets, s.values...)
}
