// Package promsink turns numbers that are read at scrape time into Prometheus metrics.
package promsink

import (
	"maps"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
)

// Collector is a prometheus.Collector that writes to a Sink at each scrape.
type Collector func(Sink)

// Describe sends nothing, since which metrics exist changes, as when a leader steps down.
func (Collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c Collector) Collect(out chan<- prometheus.Metric) { c(Sink{out: out}) }

// Sink takes metrics that share some labels.
type Sink struct {
	out    chan<- prometheus.Metric
	labels prometheus.Labels
}

// With returns a Sink with one more label.
func (s Sink) With(label, value string) Sink {
	labels := prometheus.Labels{label: strings.ToValidUTF8(value, "?")}
	maps.Copy(labels, s.labels)
	return Sink{s.out, labels}
}

// Gauge writes a value that may go up and down.
func (s Sink) Gauge(name, help string, value float64) {
	s.out <- prometheus.MustNewConstMetric(s.desc(name, help), prometheus.GaugeValue, value)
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
	s.out <- prometheus.MustNewConstMetric(s.desc(name, help), prometheus.CounterValue, total)
}

func (s Sink) desc(name, help string) *prometheus.Desc {
	return prometheus.NewDesc(name, help, nil, s.labels)
}
