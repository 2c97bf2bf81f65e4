package shard

import (
	"cmp"
	"fmt"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/barrier"
	"github.com/lanternway/lethe/internal/codec"
	"github.com/lanternway/lethe/internal/erase"
	"github.com/lanternway/lethe/internal/memory"
	"github.com/lanternway/lethe/internal/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// write applies a request once, however often it is logged.
func (st *step) write(body []byte) (Outcome, error) {
	req := new(wire.Request)
	if err := codec.Decode(body, req); err != nil {
		return Outcome{}, fmt.Errorf("its request: %w", err)
	}
	if needs := req.Needs(); needs > st.binary {
		return Outcome{}, fmt.Errorf("its request is of version %d, and was logged before that fence", needs)
	}
	place, refusal := st.admit(req)
	if refusal != nil {
		return Outcome{Response: st.refusal(place, refusal)}, nil
	}
	switch m, err := st.recall(place, req); {
	case err != nil:
		return Outcome{}, err
	case m != nil:
		return st.repeat(req, place, m)
	}
	if refusal := cmp.Or(checkNotAfter(req, st.time), st.checkOpen(req), st.CheckNeeds(req.Needs())); refusal != nil {
		return Outcome{Response: wire.Refusal(refusal)}, nil
	}

	v := st.edit()
	o := v.Owner(place)
	response := &wire.Response{Settled: true, Place: place, Epoch: o.State.Epoch}
	resent, err := st.checkResent(o, req)
	if err != nil {
		return Outcome{}, err
	}
	w := writing{step: st, owner: o, req: req, epoch: o.State.Epoch}
	if response.Err = cmp.Or(resent, st.rehearseReads(o, req)); response.Err == nil {
		response.Results, response.Err = w.run()
	}
	if response.Err != nil {
		st.batch.Reset()
		st.remember(req, response)
		return Outcome{Response: response}, v.Err()
	}
	o.Save()
	st.work.Erased = st.work.Erased || o.State.Unfinished()
	if req.Erases() {
		st.noteErase()
	}
	st.remember(req, response)
	st.rememberContent(o, req, response.Results)
	return Outcome{Response: response, Hid: req.Erases(), Note: st.record(w.notes)}, st.settle(v)
}

// repeat answers a request whose id is remembered.
func (st *step) repeat(req *wire.Request, place memory.Hash, m *memo) (Outcome, error) {
	applied := m.response.Err == nil
	if m.fingerprint != req.Fingerprint || applied && len(m.response.Results) != len(req.Ops) {
		conflict := memory.Errorf(memory.Conflict, "this idempotency key was used for a different request; use a new one")
		return Outcome{Response: wire.Refusal(conflict)}, nil
	}
	outcome, v := Outcome{Response: &m.response, Hid: applied && req.Erases()}, st.edit()
	if applied {
		outcome.Note = st.work.Journal.noteBehind(req)
	}
	if applied && req.Reads() {
		// The reads run again. Their refusal would say that nothing was written.
		if refusal := st.rehearseReads(v.Owner(place), req); refusal != nil {
			m.response.Results, m.response.Err = nil, memory.Errorf(memory.OutcomeUnknown,
				"the batch's writes were applied, but its reads cannot be repeated: %s", refusal.Message)
		}
	}
	return outcome, v.Err()
}

// A writing is the writes of one request.
type writing struct {
	*step
	owner  *barrier.Owner
	req    *wire.Request
	epoch  uint64 // the owner's, before the request
	notes  []backup.Note
	traced int // sources and ancestors so far
}

func (w *writing) run() ([]wire.Result, *memory.Error) {
	results := make([]wire.Result, len(w.req.Ops))
	for i := range w.req.Ops {
		op, result := &w.req.Ops[i], &results[i]
		switch {
		case op.Kind.Erases():
			w.erase(op)
			result.ExpiresAt = w.time
		case op.Kind.Writes():
			if err := w.put(op, result); err != nil {
				return nil, wire.InOp(err, i, len(results))
			}
		default:
			continue
		}
		result.Epoch = w.owner.State.Epoch
	}
	return results, nil
}

// put applies a Put or a Touch. Its refusals are remembered, so only those of
// checkName may hold a name.
func (w *writing) put(op *wire.Op, result *wire.Result) *memory.Error {
	o := w.owner
	record := memory.Record{
		Name:      nameOf(w.req, op),
		Value:     op.Value,
		Embedding: op.Embedding,
		Unindexed: op.Unindexed,
		ExpiresAt: op.Lifetime.DeadlineAt(w.time),
	}
	if err := cmp.Or(op.Lifetime.Check(), w.checkName(record.Name)); err != nil {
		return err
	}
	if record.ExpiresAt <= w.time {
		return memory.Errorf(memory.InvalidRequest, "expires_at has passed; give a time after %s", w.time)
	}
	if op.IfEpoch != nil && w.epoch > *op.IfEpoch {
		return memory.Errorf(memory.StaleEpoch,
			"the owner is at epoch %d, so something was erased after epoch %d; read again and redo the work", w.epoch, *op.IfEpoch)
	}

	lineage, err := w.trace(op)
	if err != nil {
		return err
	}

	var revision uint64
	if row := find(o, record.Name); row != nil {
		if live, alive := o.Reap(row); alive {
			old := live.Header()
			revision, record.CreatedAt = old.Revision, old.CreatedAt
			if op.Kind == wire.Touch {
				record.Value, record.Embedding, record.Unindexed = valueAs(o, live, record.Name), live.Embedding(), old.Unindexed
				lineage = live.Lineage()
				if err := w.spend(len(lineage.Ancestors)); err != nil {
					return err
				}
			}
			w.noteDeadline(live, record.ExpiresAt)
			w.noteLineage(live, lineage)
			o.Delete(row, barrier.Replaced)
		}
	}
	if err := cmp.Or(checkRevision(op, revision), w.layOut(&record), w.checkMovable(lineage)); err != nil {
		return err
	}
	result.Revision, result.ExpiresAt = o.Put(&record, lineage)
	return nil
}

// checkRevision is given zero if there is no live record.
func checkRevision(op *wire.Op, revision uint64) *memory.Error {
	switch {
	case op.Kind == wire.Touch && revision == 0:
		return memory.Errorf(memory.NotFound, "there is no live record to touch; put it again")
	case op.IfRevision == nil || *op.IfRevision == revision:
		return nil
	case revision == 0:
		return memory.Errorf(memory.RevisionMismatch, "if_revision is %d, but there is no live record; read it again", *op.IfRevision)
	}
	return memory.Errorf(memory.RevisionMismatch, "if_revision is %d, but the record is at revision %d; read it again", *op.IfRevision, revision)
}

// erase applies an erase of any scope, which cannot fail. It reaches records by
// their retired names too.
func (w *writing) erase(op *wire.Op) {
	o, name := w.owner, nameOf(w.req, op)
	if _, status := w.names().ResolveOwner(name.Owner); status == rekey.Gone {
		o.RecordErase(memory.Hash{}, w.openMigration())
		w.noteErase(memory.Hash{}, false)
		return
	}
	record := func(ns memory.Namespace, key string) (scope memory.Hash) {
		scope = erase.Scope(o.Hasher, o.Place, ns, key)
		o.RecordErase(scope, w.openMigration())
		return scope
	}
	switch op.Kind {
	case wire.EraseOwner:
		w.noteErase(record(memory.Namespace{}, ""), false)
		o.EraseOwner()
	case wire.EraseNamespace:
		scope := record(name.Namespace, "")
		o.EraseNamespace(name.Namespace)
		w.noteErase(scope, w.eraseDerived(memory.Source{Namespace: name.Namespace}))
	default:
		record(name.Namespace, name.Key)
		reached, spread := memory.Hash{}, false
		if current, status := w.names().Resolve(name); status != rekey.Gone {
			reached = erase.Scope(o.Hasher, o.Place, current.Namespace, current.Key)
			if row := find(o, current); row != nil {
				if _, alive := o.Reap(row); alive {
					o.Delete(row, barrier.Erased)
				}
			}
			spread = w.eraseDerived(w.names().Origin(current))
		}
		w.noteErase(reached, spread)
	}
}
