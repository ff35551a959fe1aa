package ebbprom

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternfeed/ebb/internal/ops/promsink"
	"github.com/lanternfeed/ebb/transport"
)

// Certificates reports when the process's certificates for Ebb expire. Register it once.
func Certificates() prometheus.Collector {
	return promsink.Collector(func(s promsink.Sink) {
		if at, found := transport.CertificatesExpire(); found {
			s.Gauge("ebb_certificate_expiry_timestamp_seconds", "When this process's certificate or its CA expires.", float64(at.Unix()))
		}
	})
}
