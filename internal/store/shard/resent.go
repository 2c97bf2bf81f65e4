package shard

import (
	"sort"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// Some callers resend a put without an id, so that it arrives as a new request,
// perhaps after an erase of what its first copy wrote. Such a put is known by its
// content: it is remembered, with its epoch, under a keyed hash of its name and
// value, just as a request is under its id.

// resendsFrom is the time of the first erase that a resent put may have missed. A try on a
// connection that hangs takes minutes, so a put without an id is known for as long as one with it.
func (st *step) resendsFrom() memory.Time {
	if st.StoreFence() < memory.WholeVersion {
		return st.time.Add(-time.Minute)
	}
	return st.time.Add(-10 * time.Minute)
}

func contentID(o *barrier.Owner, op *wire.Op) *wire.Request {
	name := erase.Scope(o.Hasher, o.Place(), op.Namespace, op.Key)
	return &wire.Request{ID: o.Hasher.Text("content:" + string(name[:]) + string(op.Value)), Fingerprint: 1}
}

func (st *step) errRecentlyErased() *memory.Error {
	last, wait := "10 minutes", "10 minutes"
	if st.StoreFence() < memory.WholeVersion {
		last, wait = "minute", "a minute"
	}
	return memory.Errorf(memory.RecentlyErased, "this very record was erased within the last %s, and this put may be a late "+
		"retry of the one that saved it; if it is meant, send it with an Idempotency-Key header, or wait %s", last, wait)
}

// checkResent refuses a put whose like was applied and has just been erased.
func (w *writing) checkResent() (*memory.Error, error) {
	if refusal, err := w.checkLostPuts(); refusal != nil || err != nil {
		return refusal, err
	}
	o, req := w.owner, w.req
	for i := range req.Ops {
		op := &req.Ops[i]
		if !op.MayBeResent {
			continue
		}
		first, err := w.recall(o.Place(), contentID(o, op))
		if err != nil {
			return nil, err
		}
		if first == nil {
			continue
		}
		written := first.response.Epoch
		since := w.recentErases(o, written)
		if o.Erased(since, req.NameOf(op), barrier.Lineage{}, written) {
			return w.errRecentlyErased(), nil
		}
		if w.StoreFence() >= memory.MendedVersion && w.wouldRevive(req.NameOf(op), w.beforeWindow(written)) {
			return w.errRecentlyErased(), nil
		}
	}
	return nil, nil
}

// beforeWindow returns the owner's last epoch from before the resend window, or the given one if that is later.
func (w *writing) beforeWindow(epoch uint64) uint64 {
	from := w.resendsFrom()
	return epoch + uint64(sort.Search(int(w.epoch-epoch), func(i int) bool {
		return erase.TimeOf(w.batch, w.owner.Place(), epoch+uint64(i)+1, w.time) >= from
	}))
}

// recentErases returns the evidence of those after an epoch that a resent put may have
// missed. There may be any number, so from store version 3 on they are found by scope.
func (st *step) recentErases(o *barrier.Owner, after uint64) erase.Dossier {
	from := st.resendsFrom()
	if !st.strict() || st.rules.StrictSince >= from {
		return o.RecentErases(after, from)
	}
	return erase.Indexed(o.Place(), o.Epoch()-after, func(scope memory.Hash) (epoch uint64, known bool) {
		for _, w := range st.work.Windows {
			var m memo
			if w != 0 && codec.Decode(st.batch.Get(w.key(o.Place(), erasedID(o, scope).ID)), &m) == nil {
				epoch = m.response.Epoch
			}
		}
		if erase.TimeOf(st.batch, o.Place(), epoch, st.time) < from {
			return 0, true
		}
		return epoch, true
	})
}

func erasedID(o *barrier.Owner, scope memory.Hash) *wire.Request {
	return &wire.Request{ID: o.Hasher.Text("erased:" + string(scope[:])), Fingerprint: 1}
}

// rememberErase follows the erase that made the owner's epoch.
func (st *step) rememberErase(o *barrier.Owner, scope memory.Hash) {
	if st.strict() {
		st.remember(erasedID(o, scope), &wire.Response{Place: o.Place(), Epoch: o.Epoch()})
	}
}

// rememberContent follows a request that has been applied.
func (st *step) rememberContent(o *barrier.Owner, req *wire.Request, results []wire.Result) {
	for i := range req.Ops {
		if op := &req.Ops[i]; op.MayBeResent {
			st.remember(contentID(o, op), &wire.Response{Place: o.Place(), Epoch: results[i].Epoch})
		}
	}
}
