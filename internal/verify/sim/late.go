package sim

import (
	"time"

	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	pausedGateway Case = "paused_gateway"
	lateCopySent  Case = "puts that woke in a paused gateway after their retry was erased"
)

// shortestLatePause outlasts a write's time, whatever the clocks do meanwhile.
const shortestLatePause = wire.DefaultNotAfter + 3*time.Second

// pauseGateway leaves a put waiting in a paused gateway of its own, while its retry
// and an erase pass through the fleet's. The put has no id, as if that were forgotten.
// The history has the retry alone, so a copy that applies is a record that came back.
func (w *world) pauseGateway(*machine) bool {
	pause, other := shortestLatePause+w.between(0, 3*time.Second), w.fleet.gateway
	if other == nil || w.withinStorm(pause) < pause {
		return false
	}
	a := w.newApp(w.fleet.version, other)
	put, erased := a.Load(w.releases, w.IntN(w.records.Records())), false
	w.after(&other.process, 0, func() {
		erase := wire.Op{Kind: wire.EraseKey, Namespace: put.Ops[0].Namespace, Key: put.Ops[0].Key}
		erased = w.perform(a, put) && w.stormy && w.perform(a, &workload.Call{Owner: put.Owner, Ops: []wire.Op{erase}})
	})

	paused := w.newClient("gateway", 1)
	arrived := paused.Elapsed()
	paused.pausedUntil = w.now + pause
	w.after(&paused.process, 0, func() {
		request := &session.Request{Owner: put.Owner, Ops: put.Ops, Version: a.Version, Caller: a.Name}
		late := paused.await(func(wake func()) *session.Call { return paused.Start(request, wake).Relayed(arrived, 0) })
		w.tracef(paused.name, "sent the put that had waited in it: %v", late.Err())
		if erased {
			w.count(lateCopySent)
		}
		paused.Close(func() { paused.dead = true })
	})
	return true
}
