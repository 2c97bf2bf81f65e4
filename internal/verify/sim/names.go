package sim

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	strangerRefused  Case = "renames of a stranger to a retired name, refused at once"
	strangerCollided Case = "renames of a stranger to a retired name, refused for a collision"
)

// renameStranger tries to give away a name that an erase may still be aimed at.
// No migration is open.
func (w *world) renameStranger() {
	spec, heir, ok := w.records.DrawTakeover(w.releases, w.Rand, w.newName("takeover"), "audited-heir", w.fleet.version+1)
	if !ok || w.audit(heir, wire.Op{Kind: wire.Put, Key: "k", Value: []byte("1"), Lifetime: memory.Lifetime{TTL: 24 * time.Hour}}) == nil {
		return
	}
	reply := w.ask(wire.Call{Verb: wire.StartMigration, Migration: &spec})
	for reply.Err == nil && reply.Migration.State == wire.Preparing {
		w.sleep(w.between(0, pollEvery))
		reply = w.must(wire.Call{Verb: wire.GetMigration, Name: spec.Name})
	}
	switch {
	case reply.Err != nil && reply.Err.Code == memory.Conflict:
		w.count(strangerRefused)
	case reply.Err == nil && reply.Migration.State == wire.Refused:
		w.count(strangerCollided)
	default:
		w.fail("%s would give a retired name to a stranger, and got %s", wire.JSON(spec), wire.JSON(reply))
	}
}

// eraseWithdrawn aims at a name that a rollback has just left with two meanings.
func (w *world) eraseWithdrawn() {
	a := w.newApp(w.fleet.version, nil)
	defer a.leave()
	if call := a.EraseWithdrawn(w.releases); call != nil {
		w.perform(a, call)
	}
}
