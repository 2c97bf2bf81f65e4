package metrics

import (
	"fmt"
	"net/http"
)

// Live depends on no other node, since a restart would not mend that one.
func (m *Node) Live(w http.ResponseWriter, _ *http.Request) { m.probe(w, false) }

// Ready paces restarts: until it passes, the node's groups need all their other voters.
func (m *Node) Ready(w http.ResponseWriter, _ *http.Request) { m.probe(w, true) }

func (m *Node) probe(w http.ResponseWriter, mustBeReady bool) {
	// A restart mends no disk. If all stall together, it would take every node down.
	if source := m.source.Load(); source != nil && (*source).DiskStalled() {
		if mustBeReady {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprintln(w, "the node is not ready: its disk does not finish a sync")
		return
	}
	switch v := m.vitals(); {
	case v == nil:
		http.Error(w, "the node is opening its store, or is stuck", http.StatusServiceUnavailable)
	case mustBeReady && v.Obstacle != "":
		http.Error(w, "the node is not ready: "+v.Obstacle, http.StatusServiceUnavailable)
	default:
		fmt.Fprintln(w, "ok")
	}
}
