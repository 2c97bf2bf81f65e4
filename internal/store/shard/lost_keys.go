package shard

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// A repair keeps the erases and reopenings that its survivor has missed, but their notes have no idempotency keys.
// So a retry looks new. While one may still come, the leader refuses a request that could undo later work if it is one.

const mayRepeatKeptWords = "the shard has been repaired, and this may be a late retry of an erase or a reopening " +
	"that it has kept without its idempotency key; if it is meant, send it without an Idempotency-Key header, " +
	"as `lethe erase --owners -` does, or wait 10 minutes"

// mayRepeatKeptWrite is for a request that no memo knows.
func (st *step) mayRepeatKeptWrite(place memory.Hash, req *wire.Request) (bool, error) {
	repair, repairedAt := &st.rules.Repair, memory.Time(st.rules.RevisionBase)
	from := st.time.Add(-wire.MaxNotAfter - notAfterSlack)
	if repair.Missed == 0 || from > repairedAt || req.Fingerprint == 0 || !req.Erases() && !req.Reopens() {
		return false, nil
	}
	v := barrier.Read(st.batch, st.rules.Barrier(), st.time, 0)
	o := v.Owner(place)
	if req.Reopens() {
		closedSinceLoss := o.Closed() && erase.TimeOf(st.batch, place, o.Epoch(), st.time) >= repair.LostAfter
		return closedSinceLoss, v.Err()
	}
	putSince := o.LastRevision() > st.rules.RevisionBase
	if o.Closed() || !putSince && !req.Ops[0].Closes() { // a repeat takes nothing, and ends no reopening
		return false, v.Err()
	}
	before, after, err := st.missedErases(place)
	if after == 0 {
		return false, err
	}
	erases := o.ErasesBetween(before, after, from)
	for i := range req.Ops {
		if op := &req.Ops[i]; op.Kind.Erases() && st.hasScopeOf(o, erases, before, req.NameOf(op), op.Kind) {
			return true, v.Err()
		}
	}
	return false, v.Err()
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
