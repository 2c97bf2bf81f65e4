package gateway

import (
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	shared "github.com/lanternway/lethe/internal/io/metrics"
)

// metrics are labelled by route and error code, never by anything a caller wrote.
type metrics struct {
	registry *prometheus.Registry
	handler  http.Handler
	requests *prometheus.CounterVec
	seconds  *prometheus.HistogramVec
	lapses   prometheus.Counter
	series   sync.Map // from a path and a code to their series, which a vector is slow to find
}

type series struct {
	requests prometheus.Counter
	seconds  prometheus.Observer
}

func newMetrics() *metrics {
	registry, handler := shared.NewRegistry()
	register := promauto.With(registry)
	return &metrics{
		registry: registry, handler: handler,
		requests: register.NewCounterVec(prometheus.CounterOpts{
			Name: "lethe_gateway_requests_total",
			Help: `Requests answered, by path and by error code or "ok".`,
		}, []string{"path", "code"}),
		seconds: register.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "lethe_gateway_request_seconds",
			Help:    "Time from a request's arrival to its answer.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 17),
		}, []string{"path"}),
		lapses: register.NewCounter(prometheus.CounterOpts{
			Name: "lethe_gateway_lapsed_replies_total",
			Help: "Replies that were dropped because their validity ran out in the gateway.",
		}),
	}
}

func (m *metrics) observe(path, code string, taken time.Duration) {
	found, ok := m.series.Load([2]string{path, code})
	if !ok {
		found, _ = m.series.LoadOrStore([2]string{path, code}, &series{m.requests.WithLabelValues(path, code), m.seconds.WithLabelValues(path)})
	}
	found.(*series).requests.Inc()
	found.(*series).seconds.Observe(taken.Seconds())
}
