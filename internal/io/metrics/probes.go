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
	switch v := m.vitals(); {
	case v == nil:
		http.Error(w, "the node is opening its store, or is stuck", http.StatusServiceUnavailable)
	case mustBeReady && v.Obstacle != "":
		http.Error(w, "the node is not ready: "+v.Obstacle, http.StatusServiceUnavailable)
	default:
		fmt.Fprintln(w, "ok")
	}
}
