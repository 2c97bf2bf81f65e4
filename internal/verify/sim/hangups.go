package sim

import (
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A node takes the end of a connection as a hint that the peer has died. Here that hint is often
// wrong: connections also end for no reason, and a cut may come with resets, as from a firewall.

const falseHangUp Case = "connections to a live peer that ended"

// hangUp tells a node that its connection to a peer has ended.
func (w *world) hangUp(at, peer *machine) {
	s := at.server
	if s == nil || at == peer {
		return
	}
	if peer.server != nil {
		w.count(falseHangUp)
	}
	w.after(&s.process, w.between(0, w.Latency), func() {
		if s.node != nil {
			s.node.ConnectionEnded(func(id wire.NodeID, _ string) bool { return id == peer.id })
		}
	})
}

// hangUpAtRandom runs all through the storm.
func (w *world) hangUpAtRandom() {
	for ; w.now < w.calmAt; w.sleep(w.between(time.Millisecond, 2*w.HangUpEvery)) {
		w.hangUp(w.anyMachine(), w.anyMachine())
	}
}

// resetCut ends the connections on the paths that have just been cut.
func (w *world) resetCut(affects func(from, to site) bool) {
	for _, from := range w.machines {
		for _, to := range w.machines {
			if affects(from.site, to.site) {
				w.hangUp(to, from)
			}
		}
	}
}
