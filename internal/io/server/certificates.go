package server

import (
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/node"
)

// agreedTime is the time that certificates are judged by: the node's last present, carried forward.
type agreedTime struct {
	node   atomic.Pointer[node.Node] // once it is open
	origin atomic.Int64
}

func (a *agreedTime) now() (time.Time, bool) {
	if n := a.node.Load(); n != nil {
		if present := n.Present(); present != 0 {
			a.origin.Store(int64(present.Add(-host.Elapsed())))
		}
	}
	origin := memory.Time(a.origin.Load())
	return origin.Add(host.Elapsed()).UTC(), origin != 0
}

// reviewCertificates runs on the loop.
func (m *machine) reviewCertificates(n *node.Node) {
	redial, err := m.judge.Review()
	if n.Stop(err); redial {
		m.peers.Redial()
		m.express.Redial()
		m.copies.Redial()
	}
}
