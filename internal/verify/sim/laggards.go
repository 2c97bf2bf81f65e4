package sim

import "time"

const (
	slowReplica        Case = "slow_replica"
	splitBesideLaggard Case = "shards split beside a slow replica"
)

// slowDownReplica has a node run in fits, as on a busy host. It is never away for long enough to count as down,
// so it keeps its votes and falls behind, while shards split and the other faults go on.
func (w *world) slowDownReplica(m *machine) bool {
	m.starved++
	for end := w.now + w.withinStorm(w.between(3*time.Second, 15*time.Second)); w.now < end; w.sleep(w.between(time.Millisecond, 20*time.Millisecond)) {
		if m.server != nil {
			w.pauseFor(&m.server.process, min(w.anyScale(30*time.Millisecond, 700*time.Millisecond), end-w.now))
		}
	}
	m.starved--
	return true
}
