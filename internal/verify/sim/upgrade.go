package sim

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/wire"
)

const upgradedOffline Case = "clusters stopped, and started from below their window"

// upgradeOffline stops a cluster that an old binary has loaded, and starts it on the newest. It returns once
// the shards are told to fence, so that the storm meets the end of the raise and the conversion of their rows.
func (w *world) upgradeOffline() {
	w.awaits, w.oldestBinary = "the floor to rise by itself", memory.StoreVersion
	for _, m := range w.machines {
		w.kill(m, true)
		m.binary, m.unwitnessed = memory.StoreVersion, true
	}
	for _, m := range w.machines {
		w.boot(m)
	}
	w.awaitStoreFloor(func(f *wire.FloorStatus) bool { return f.State == wire.Fencing || f.Floor == w.StoreFloor })
	w.startFleet()
}

// awaitWindow lets the operator begin.
func (w *world) awaitWindow() {
	w.awaitStoreFloor(func(f *wire.FloorStatus) bool { return f.Floor == w.StoreFloor })
	w.count(upgradedOffline)
}

// awaitStoreFloor leaves no step in the history, which begins in the window.
func (w *world) awaitStoreFloor(done func(*wire.FloorStatus) bool) {
	for ; ; w.sleep(pollEvery / 4) {
		var reply wire.Reply
		call := &wire.Call{Verb: wire.GetFloor, Fleet: memory.StoreFleet}
		if w.operator.await(func(wake func()) *session.Call { return w.operator.Control(call, &reply, wake) }).Err() == nil && done(reply.Floor) {
			return
		}
	}
}
