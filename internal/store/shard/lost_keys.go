package shard

import (
	"cmp"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// A repair keeps the erases, reopenings and shortened deadlines that its survivor has missed, but their notes have no idempotency keys.
// So a retry looks new. While one may still come, the leader refuses a request that could undo them, or later work, if it is one.

const mayRepeatKeptWords = "the shard has been repaired, and this may be a late retry of a write " +
	"whose idempotency key it has lost; if it is meant, send it without an Idempotency-Key header, " +
	"as `lethe erase --owners -` does, or wait 10 minutes"

// mayRepeatKeptWrite is for a request that no memo knows.
func (st *step) mayRepeatKeptWrite(place memory.Hash, req *wire.Request) (bool, error) {
	repair, repairedAt := &st.rules.Repair, memory.Time(st.rules.RevisionBase)
	from := st.time.Add(-wire.MaxNotAfter - notAfterSlack)
	// The state tells only of the latest repair. An earlier one may have kept any write that can still be retried.
	again, lostAfter := repair.Count > 1, repair.LostAfter
	if again {
		lostAfter = min(lostAfter, from)
	}
	if repair.Missed == 0 && !again || from > repairedAt || req.Fingerprint == 0 {
		return false, nil
	}
	v := barrier.Read(st.batch, st.rules.Barrier(), st.time, 0)
	o := v.Owner(place)
	if undoes, err := st.undoesKeptDeadline(o, req, lostAfter); undoes || err != nil {
		return undoes, cmp.Or(err, v.Err())
	}
	if req.Reopens() {
		closedSinceLoss := o.Closed() && erase.TimeOf(st.batch, place, o.Epoch(), st.time) >= lostAfter
		return closedSinceLoss, v.Err()
	}
	before, after, err := st.missedErases(place)
	if after == 0 {
		return false, cmp.Or(err, v.Err())
	}
	if again {
		if st.putsErased(o, req, 0, before, from) {
			return true, v.Err()
		}
		before = 0
	}
	putSince := again || o.LastRevision() > st.rules.RevisionBase
	if !req.Erases() || o.Closed() || !putSince && !req.Ops[0].Closes() { // a repeat takes nothing, and ends no reopening
		return false, v.Err()
	}
	erases := o.ErasesBetween(before, after, from)
	for i := range req.Ops {
		if op := &req.Ops[i]; op.Kind.Erases() && st.hasScopeOf(o, erases, before, req.NameOf(op), op.Kind) {
			return true, v.Err()
		}
	}
	return false, v.Err()
}

// undoesKeptDeadline reports whether a request puts or touches a name, or a thread, whose deadline a missed write has brought forward.
// The repair has left evidence of those for imports.
func (st *step) undoesKeptDeadline(o *barrier.Owner, req *wire.Request, lostAfter memory.Time) (bool, error) {
	for i := range req.Ops {
		for _, scope := range st.deadlineScopes(o, req, &req.Ops[i]) {
			stored := st.batch.Get(layout.Imported(o.Place(), scope))
			if stored == nil {
				continue
			}
			var kept erase.Imported
			if err := codec.Decode(stored, &kept); err != nil {
				return false, err
			}
			if lostAfter <= kept.UpdatedAt && kept.UpdatedAt < memory.Time(st.rules.RevisionBase) {
				return true, nil
			}
		}
	}
	return false, nil
}

func (st *step) deadlineScopes(o *barrier.Owner, req *wire.Request, op *wire.Op) (scopes []memory.Hash) {
	if op.Kind != wire.Put && op.Kind != wire.Touch || op.Line != nil {
		return nil
	}
	r, place := st.rules.Barrier(), o.Place()
	var thread *memory.Namespace // by its origin
	if op.ExpiresWith != nil {
		thread = new(r.Threads().Origin(req.NameOf(op), *op.ExpiresWith))
	}
	if name, status := st.names().Resolve(req.NameOf(op)); status != rekey.Gone {
		for _, alias := range st.names().Aliases(name) {
			scopes = append(scopes, erase.Scope(st.rules.Hasher, place, alias.Namespace, alias.Key))
		}
		if op.Kind == wire.Touch {
			if live, alive := o.Alive(req.NameOf(op)); alive {
				thread = live.TouchedWith()
			}
		}
	}
	if thread != nil {
		scopes = append(scopes, erase.WordsScope(r.LifetimeScope(place, *thread)))
	}
	return scopes
}

// hasScopeOf reports whether one of some erases after an epoch has left the note that this one would.
func (st *step) hasScopeOf(o *barrier.Owner, erases erase.Dossier, after uint64, name memory.Name, kind wire.OpKind) bool {
	has := func(ns memory.Namespace, key string) bool { return erases.CoversKey(o.Hasher, ns, key, after) }
	switch kind {
	case wire.EraseOwner: // whose key only asks for a closing
		return has(memory.Namespace{}, "")
	case wire.EraseNamespace:
		for era := rekey.Era(0); era <= st.names().Era(); era++ {
			if has(name.Namespace, erase.EraKey(int(era))) {
				return true
			}
		}
		return has(name.Namespace, "")
	default:
		current, status := st.names().Resolve(name)
		return status != rekey.Gone && has(current.Namespace, current.Key)
	}
}
