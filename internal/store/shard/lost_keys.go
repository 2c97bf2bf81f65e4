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
	"that it has kept without its idempotency key; if it is meant, send it without an Idempotency-Key header, or wait 10 minutes"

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
	if o.LastRevision() <= st.rules.RevisionBase { // nothing was put since, so a repeat takes nothing
		return false, v.Err()
	}
	before, after, err := st.missedErases(place)
	if after == 0 {
		return false, err
	}
	erases := o.ErasesBetween(before, after, from)
	for i := range req.Ops {
		op := &req.Ops[i]
		name, status := st.names().Resolve(req.NameOf(op))
		if op.Kind.Erases() && status != rekey.Gone && erases.CoversKey(o.Hasher, name.Namespace, name.Key, before) {
			return true, v.Err()
		}
	}
	return false, v.Err()
}
