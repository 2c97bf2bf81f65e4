package metrics

import (
	"iter"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternway/lethe/internal/base/admit"
)

// Gates is a collector of a process's gates, by name.
type Gates iter.Seq2[string, admit.Stats]

var (
	gateLimit   = newGauge("lethe_gate_limit", "How much a gate lets in at once, in its own unit.", "gate")
	gateHeld    = newGauge("lethe_gate_held", "How much of that is taken.", "gate")
	gateWaiting = newGauge("lethe_gate_waiting", "Calls that wait at a gate.", "gate", "class")
	gateRefused = prometheus.NewDesc("lethe_gate_refused_total", "Calls that a gate has refused.", []string{"gate", "class"}, nil)
	gateWaits   = prometheus.NewDesc("lethe_gate_wait_seconds", "Waits of the calls that could not enter a gate at once.", []string{"gate", "class"}, nil)
)

// Describe is for Prometheus.
func (Gates) Describe(to chan<- *prometheus.Desc) {
	for _, desc := range []*prometheus.Desc{gateLimit.Desc, gateHeld.Desc, gateWaiting.Desc, gateRefused, gateWaits} {
		to <- desc
	}
}

// Collect is for Prometheus.
func (gates Gates) Collect(to chan<- prometheus.Metric) {
	s := scrape(to)
	for gate, stats := range gates {
		s.set(gateLimit, float64(stats.Limit), gate)
		s.set(gateHeld, float64(stats.Held), gate)
		for class := range admit.Classes {
			counts, buckets, upTo := &stats.Classes[class], map[float64]uint64{}, uint64(0)
			for i, bound := range admit.WaitBounds {
				upTo += counts.Waits[i]
				buckets[bound.Seconds()] = upTo
			}
			s.set(gateWaiting, float64(counts.Waiting), gate, class.String())
			s <- prometheus.MustNewConstMetric(gateRefused, prometheus.CounterValue, float64(counts.Refused), gate, class.String())
			s <- prometheus.MustNewConstHistogram(gateWaits, counts.Waited, counts.WaitTime.Seconds(), buckets, gate, class.String())
		}
	}
}
