package sim

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// A fleet is the apps that are meant to run. The last ones share a gateway.
type fleet struct {
	version memory.Version
	apps    [4]*app
	gateway *client
	stopped bool
}

const firstOnGateway = 2

func (w *world) startFleet() {
	for i := range w.fleet.apps {
		w.replace(i)
	}
}

// replace starts the current release in one of the fleet's places.
func (w *world) replace(i int) {
	f := &w.fleet
	if old := f.apps[i]; old != nil {
		w.after(nil, 0, func() { w.retire(old) })
	}
	if i < firstOnGateway {
		f.apps[i] = w.startApp(f.version, nil)
		return
	}
	if f.gateway == nil || f.gateway.dead || f.gateway.versions.Store < w.oldestBinary {
		f.gateway = w.newClient("gateway", 1)
	}
	f.apps[i] = w.startApp(f.version, f.gateway)
}

// retire stops an app. It may straggle on for a while, be paused past its
// lease with work in hand, or go adrift.
func (w *world) retire(a *app) {
	if w.stormy && !a.shared && w.allows(pausedClient) && w.oneIn(4) {
		w.during(pausedClient, func() bool { return w.pauseFor(&a.client.process, w.withinStorm(w.LeasePeriod+w.spell())) })
		w.sleep(w.Think)
	}
	if w.stormy && !a.shared && w.Adrift && w.oneIn(2) {
		w.during(adriftClient, func() bool {
			a.client.adrift = true
			w.sleep(w.withinStorm(w.LeasePeriod + w.between(0, 8*time.Second)))
			a.client.adrift = false
			return true
		})
	}
	w.sleep(pick(w.dice, 0, 0, w.between(0, 8*time.Second)))
	a.retired = true
}

// roll replaces every app, each in its own time.
func (w *world) roll(version memory.Version) {
	w.tracef("fleet", "rolls to version %d", version)
	w.fleet.version = version
	for i := range w.fleet.apps {
		w.after(nil, w.between(0, time.Second), func() { w.replace(i) })
	}
}

// stopFleet returns once no write can land any more, not even a straggler's. A
// restore may or may not know of an erase that has yet to be acknowledged.
func (w *world) stopFleet() {
	w.fleet.stopped = true
	mayLand := func(call check.Call) bool {
		return call.End == check.Never && writes(&call) && call.Start > timeAt(w.now-wire.DefaultNotAfter-2*wire.ClockSlack)
	}
	for slices.ContainsFunc(w.history.Calls, mayLand) {
		w.sleep(pollEvery)
	}
}

func writes(call *check.Call) bool {
	return slices.ContainsFunc(call.Ops, func(op check.Op) bool { return op.Kind.Writes() })
}

// upgrading reports whether the previous binary is no longer deployed beside this one.
func (w *world) upgrading() bool { return w.MixedBinaries && w.oldestBinary > w.StoreFloor }

// clientBinary draws the store version of a new client.
func (w *world) clientBinary() memory.Version {
	if w.MixedBinaries {
		return pick(w.dice, w.oldestBinary, memory.StoreVersion)
	}
	return w.oldestBinary
}
