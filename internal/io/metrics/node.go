package metrics

import (
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	// One read in timeEvery is timed, which spares the rest a clock and a histogram.
	timeEvery = 16
	// loopPatience is how long a scrape waits for the node's loop.
	loopPatience = 3 * time.Second
)

var (
	responsive  = newGauge("lethe_node_responsive", "1 if the node has opened its store and its loop answered this scrape.")
	clockAgreed = newGauge("lethe_node_clock_agreed", "1 if a majority of the node's peers agree on the time, and it has not just stepped. Otherwise it serves nothing.")
	clockOffset = newGauge("lethe_node_clock_offset_seconds", "How far this machine's clock is ahead of the agreed time.")
	replicas    = newGauge("lethe_node_replicas", "Replicas on this node, the control group's included.", "state")
	replicaLag  = newGauge("lethe_node_replica_lag_entries", "Applied log entries that a voter lacks, in the worst group that this node leads.")
	slow        = newGauge("lethe_node_slow", "1 if this is much slower here than at the node's peers, or was in the last 10 s. The node then gives up its shards.", "resource")
	behind      = newGauge("lethe_node_shards_behind", "Shards in which this node is over 2 s behind their leader.")
	expiryLag   = newGauge("lethe_node_expiry_lag_seconds", "Time since no expired or erased row awaited deletion, in the worst shard that this node leads.")
	evidenceLag = newGauge("lethe_node_evidence_lag_seconds", "Time for which erases have waited for the backup target, in the worst shard that this node leads.")
	diskSpare   = newGauge("lethe_node_disk_spare_bytes", "Free space beyond what erases and purges need. At 0 the node takes no new shard, and a majority of such nodes no puts.")
	spareTime   = newGauge("lethe_node_spare_time_ratio", "The part of this node's time that its requests leave to background work and bulk writes.")
	purgeAge    = newGauge("lethe_node_purge_age_seconds", "Time since the start of this node's last complete purge pass.")
	purgeWithin = newGauge("lethe_node_purge_within_seconds", "This node's --purge-within.")

	installs = prometheus.NewDesc("lethe_node_snapshots_installed_total", "Snapshots that this node has switched to: for a move, or because a log no longer had what it lacked.", nil, nil)
)

// A Source is a node, as a scrape sees it.
type Source interface {
	Vitals(done func(*node.Vitals))
	DiskStalled() bool
	Gates(yield func(string, admit.Stats) bool)
}

// Node is one storage node's metrics. It serves them as an http.Handler.
type Node struct {
	http.Handler
	source   atomic.Pointer[Source]
	requests *prometheus.CounterVec
	kinds    [node.LeaseWork + 1]kind
}

type kind struct {
	name    string
	served  prometheus.Counter
	seconds prometheus.Observer
}

// NewNode returns the metrics of a node that has yet to open.
func NewNode(further ...prometheus.Collector) *Node {
	registry, handler := NewRegistry()
	registry.MustRegister(further...)
	register := promauto.With(registry)
	m := &Node{Handler: handler, requests: register.NewCounterVec(prometheus.CounterOpts{
		Name: "lethe_node_requests_total",
		Help: `Attempts answered, by kind and by error code or "ok".`,
	}, []string{"kind", "code"})}
	seconds := register.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "lethe_node_request_seconds",
		Help:    "Time from arrival to answer, of the requests that were served. Reads are sampled.",
		Buckets: prometheus.ExponentialBuckets(0.0000625, 2, 19),
	}, []string{"kind"})
	for work, name := range map[node.Work]string{node.ReadWork: "read", node.WriteWork: "write", node.LeaseWork: "lease"} {
		m.kinds[work] = kind{name, m.requests.WithLabelValues(name, "ok"), seconds.WithLabelValues(name)}
		// A series that is born at its first refusal would show no rate for it.
		for _, code := range []memory.Code{memory.BelowFloor, wire.LeaseLapsed, memory.Overloaded} {
			m.requests.WithLabelValues(name, string(code))
		}
	}
	registry.MustRegister(m, Gates(func(yield func(string, admit.Stats) bool) {
		if source := m.source.Load(); source != nil {
			(*source).Gates(yield)
		}
	}))
	return m
}

// Watch begins to report on a node.
func (m *Node) Watch(source Source) { m.source.Store(&source) }

// Observe is a node.Observer.
func (m *Node) Observe(work node.Work, arrived time.Duration, refusal *memory.Error) {
	k := &m.kinds[work]
	if refusal != nil {
		m.requests.WithLabelValues(k.name, string(refusal.Code)).Inc()
		return
	}
	if k.served.Inc(); work != node.ReadWork || rand.N(timeEvery) == 0 {
		k.seconds.Observe((host.Elapsed() - arrived).Seconds())
	}
}

// Describe implements prometheus.Collector. Which gauges there are depends on the node's role.
func (*Node) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (m *Node) Collect(out chan<- prometheus.Metric) {
	s, v := scrape(out), m.vitals()
	if s.set(responsive, oneIf(v != nil)); v == nil {
		return
	}
	s.set(replicas, float64(v.Leading), "leading")
	s.set(replicas, float64(v.Rejoining), "rejoining")
	s.set(replicas, float64(v.Replicas-v.Leading-v.Rejoining), "following")
	out <- prometheus.MustNewConstMetric(installs, prometheus.CounterValue, float64(v.SnapshotsInstalled))
	s.set(replicaLag, float64(v.ReplicaLag))
	s.set(behind, float64(v.ShardsBehind))
	for _, resource := range []wire.Resource{wire.Disk, wire.Processor, wire.Network} {
		s.set(slow, oneIf(v.Slow == resource), string(resource))
	}
	s.set(evidenceLag, v.EvidenceLag.Seconds())
	s.set(diskSpare, float64(v.SpareBytes))
	s.set(spareTime, v.SpareTime)
	s.set(purgeWithin, v.PurgeWithin.Seconds())
	if s.set(clockAgreed, oneIf(v.Present != 0)); v.Present == 0 {
		return
	}
	s.set(clockOffset, v.ClockOffset.Seconds())
	s.set(expiryLag, v.SweepLag.Seconds())
	if v.LastPurge != 0 {
		s.set(purgeAge, v.Present.Sub(v.LastPurge).Seconds())
	}
	if v.Cluster != nil {
		s.cluster(v.Cluster, v.Present)
		s.backups(v.Backups, v.Present)
	}
}

func (m *Node) vitals() *node.Vitals {
	source := m.source.Load()
	if source == nil {
		return nil
	}
	answer := make(chan *node.Vitals, 1)
	(*source).Vitals(func(v *node.Vitals) { answer <- v })
	select {
	case v := <-answer:
		return v
	case <-time.After(loopPatience):
		return nil
	}
}
