package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

var (
	certificateEnd     = newGauge("lethe_certificate_expiry_timestamp_seconds", "When a certificate that this process uses ends, in Unix time.", "role")
	certificateRefused = newGauge("lethe_certificate_files_refused", "1 if its files have changed to something that the process cannot use. Its log says why.", "role")
)

// A Certificate is one that a process shows.
type Certificate interface {
	Role() string
	Expiry() time.Time
	Refusal() error
}

// Certificates collects the state of a process's certificates.
func Certificates[C Certificate](all ...C) prometheus.Collector {
	return prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		for _, c := range all {
			scrape(out).set(certificateEnd, float64(c.Expiry().Unix()), c.Role())
			scrape(out).set(certificateRefused, oneIf(c.Refusal() != nil), c.Role())
		}
	})
}
