// Package promsink turns numbers that are read at scrape time into Prometheus metrics.
package promsink

import (
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
)

// Collector is a prometheus.Collector that writes to a Sink at each scrape. Which metrics it writes
// may change, as when a leader steps down. It therefore describes none, and cannot be unregistered.
type Collector func(Sink)

// Describe implements prometheus.Collector.
func (Collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c Collector) Collect(out chan<- prometheus.Metric) { c(Sink{out: out}) }

// Fixed is a Collector that always writes the same metrics, though not the same series; see Rows.
// A registry can unregister it, and refuses a second one.
type Fixed func(Sink)

// Describe implements prometheus.Collector.
func (f Fixed) Describe(out chan<- *prometheus.Desc) { f(Sink{descs: out}) }

// Collect implements prometheus.Collector.
func (f Fixed) Collect(out chan<- prometheus.Metric) { f(Sink{out: out}) }

// Rows is for ranging over series that may not exist yet. It returns rows, or one
// zero row while a Fixed is being described.
func Rows[T any](s Sink, rows []T) []T {
	if s.descs != nil {
		return make([]T, 1)
	}
	return rows
}

// Sink takes metrics that share some labels.
type Sink struct {
	out            chan<- prometheus.Metric
	descs          chan<- *prometheus.Desc // set in place of out while describing
	labels, values []string
}

// With returns a Sink with one more label.
func (s Sink) With(label, value string) Sink {
	s.labels = append(slices.Clip(s.labels), label)
	s.values = append(slices.Clip(s.values), strings.ToValidUTF8(value, "?"))
	return s
}

// Gauge writes a value that may go up and down.
func (s Sink) Gauge(name, help string, value float64) {
	s.write(name, help, prometheus.GaugeValue, value)
}

// Flag writes a gauge of 0 or 1.
func (s Sink) Flag(name, help string, set bool) {
	value := 0.0
	if set {
		value = 1
	}
	s.Gauge(name, help, value)
}

// Counter writes a total that only grows.
func (s Sink) Counter(name, help string, total float64) {
	s.write(name, help, prometheus.CounterValue, total)
}

func (s Sink) write(name, help string, kind prometheus.ValueType, value float64) {
	desc := prometheus.NewDesc(name, help, s.labels, nil)
	if s.descs != nil {
		s.descs <- desc
		return
	}
	s.out <- prometheus.MustNewConstMetric(desc, kind, value, s.values...)
}
