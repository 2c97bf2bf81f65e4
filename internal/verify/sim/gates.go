package sim

import (
	"fmt"
	"slices"

	"github.com/lanternway/lethe/internal/base/admit"
)

// business is what a node has under way that may hold a place in one of its gates.
type business struct{ calls, goroutines int }

// counting returns the reply of a call that is under way until then. Mail has none.
func (b *business) counting(reply func([]byte)) func([]byte) {
	if reply == nil {
		return nil
	}
	b.calls++
	return func(frame []byte) {
		b.calls--
		reply(frame)
	}
}

// checkGates fails the run if a node whose loop has run dry has no business, and yet a place is held or awaited.
// Its memory is left to awaitEmptyGates, since calls that a peer passes on in its mail hold that too.
func (s *server) checkGates() {
	if s.business != (business{}) {
		return
	}
	for name, gate := range s.node.Gates {
		if name != "memory" && inUse(&gate) {
			s.world.fail("something idle is in the gate %s of %s, which has nothing under way", name, s.name)
		}
	}
}

// awaitEmptyGates also finds the idle holders whose calls were never answered.
func (w *world) awaitEmptyGates() {
	for _, m := range w.machines {
		for name := m.gateInUse(); name != ""; name = m.gateInUse() {
			w.awaits = fmt.Sprintf("%s, where something idle is in the gate %s", m.name, name)
			w.sleep(pollEvery)
		}
	}
}

func (m *machine) gateInUse() string {
	if m.server != nil && m.server.node != nil {
		for name, gate := range m.server.node.Gates {
			if inUse(&gate) {
				return name
			}
		}
	}
	return ""
}

func inUse(gate *admit.Stats) bool {
	return gate.Held != 0 || slices.ContainsFunc(gate.Classes[:], func(class admit.ClassStats) bool { return class.Waiting > 0 })
}
