package shard

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// erase applies an erase of any scope that has passed checkErase. It reaches records
// by their retired names too.
func (w *writing) erase(op *wire.Op) (facts wire.EraseFacts) {
	o, name := w.owner, w.req.NameOf(op)
	record := func(scope memory.Hash) memory.Hash {
		o.RecordErase(scope, w.openMigration())
		w.rememberErase(o, scope)
		if run := &w.work.Migration; run.Open() && run.Phase != wire.Move {
			o.KeepUpAudit(run.Seq)
		}
		return scope
	}
	if _, status := w.names().ResolveOwner(name.Owner); status == rekey.Gone {
		w.notes.Erase(record(memory.Hash{}), nil)
		return wire.FoundNone
	}
	switch op.Kind {
	case wire.EraseOwner:
		facts = w.seekInOwner()
		w.notes.Erase(record(erase.Scope(o.Hasher, o.Place(), memory.Namespace{}, "")), nil)
		o.EraseOwner()
		facts |= w.closeIfAsked(op)
		w.evidence().ForgetFormerOwners(w.batch, w.importing)
	case wire.EraseNamespace:
		at := w.aimed(name.Namespace)
		facts = w.seekInNamespace(name.Namespace, at)
		scope := record(erase.NamespaceScope(o.Hasher, o.Place(), name.Namespace, at))
		o.EraseNamespace(name.Namespace, at)
		w.notes.Erase(scope, w.eraseDerived(memory.Source{Namespace: name.Namespace}, at))
	default:
		record(erase.Scope(o.Hasher, o.Place(), name.Namespace, name.Key))
		facts = wire.FoundNone
		var reached memory.Hash
		var cascade []memory.Hash
		if current, status := w.names().Resolve(name); status != rekey.Gone {
			reached = erase.Scope(o.Hasher, o.Place(), current.Namespace, current.Key)
			if row := o.Find(current); row != nil {
				if _, alive := o.Reap(row); alive {
					o.Delete(row, barrier.Erased)
					facts = wire.FoundSome
				}
			}
			cascade = w.eraseDerived(w.names().Origin(current), w.names().Moment(w.time))
		}
		w.notes.Erase(reached, cascade)
	}
	return facts
}
