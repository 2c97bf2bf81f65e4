// Package metrics puts a node, and through the control group's leader the cluster,
// into Prometheus's terms. No label holds a shard, a process, or anything that a
// caller wrote, so the series of one process do not grow with the cluster.
package metrics

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// NewRegistry returns a registry with the Go runtime's and the process's own
// metrics, and the handler that serves it.
func NewRegistry() (*prometheus.Registry, http.Handler) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry, promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8})
}

// A gauge is read at each scrape, and is absent while it has no meaning.
type gauge struct{ *prometheus.Desc }

func newGauge(name, help string, labels ...string) gauge {
	return gauge{prometheus.NewDesc(name, help, labels, nil)}
}

type scrape chan<- prometheus.Metric

func (s scrape) set(g gauge, value float64, labels ...string) {
	s <- prometheus.MustNewConstMetric(g.Desc, prometheus.GaugeValue, value, labels...)
}

func oneIf(holds bool) float64 {
	if holds {
		return 1
	}
	return 0
}
