package shard

import (
	"cmp"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/shard/imports"
	"github.com/lanternway/lethe/internal/wire"
)

// beginImport readies a request that has lines, after indexErases. Its refusal is not remembered.
func (w *writing) beginImport() (refusal *memory.Error) {
	if w.req.Imports() {
		w.importing, refusal = imports.Begin(w.evidence(), w.req, imports.Entry{
			Batch: w.batch, Time: w.time, Terms: w.work.Copying.terms(), Erases: w.erases, Notes: &w.notes, Put: w.put, Renew: w.renewCopy,
			Owners: wire.OwnersLike(w.rules.Hasher, w.req.Owner, w.look.Confined), NameClosed: w.nameClosed,
		})
	}
	return refusal
}

func (st *step) checkModels(place memory.Hash, req *wire.Request) (refusal *memory.Error, err error) {
	if !req.Imports() || !req.NamesModels() {
		return nil, nil
	}
	v := barrier.Read(st.batch, st.rules.Barrier(), st.time, 0)
	refusal = imports.EvidenceOf(st.rules, st.batch, v.Owner(place)).CheckModels(req)
	return refusal, v.Err()
}

// renewCopy leaves the evidence that a renewal would, or a put of another record to the thread.
func (w *writing) renewCopy(op *wire.Op, live barrier.Live) (expiresAt memory.Time) {
	w.unproven = cmp.Or(w.unproven, w.gate.checkMove(w.step, w.owner, live))
	record := memory.Record{ExpiresAt: op.Lifetime.Deadline}
	imports.Date(op, &record, w.time)
	w.evidence().Descend(w.batch, w.time, op, live, &memory.Record{ExpiresWith: live.Moves()})
	if origin := live.Moves(); origin != nil {
		defer w.noteLifetime(op, *origin, live.OwnDeadline(), barrier.Live{})
	} else {
		w.notes.Outcome(live, nil, record.ExpiresAt)
	}
	return live.RenewAs(&record)
}

func (w *writing) evidence() imports.Evidence { return imports.EvidenceOf(w.rules, w.batch, w.owner) }

func (w *writing) giveWord(op *wire.Op, record *memory.Record) {
	w.evidence().GiveWord(w.batch, op, record.ExpiresWith, erase.Word{At: w.time, Deadline: record.ExpiresAt})
}

var errOutOfTurn = memory.Errorf(memory.Conflict, "the import that this one was to come after has not applied; send these lines again once it has")

func (w *writing) checkAfter() (refusal *memory.Error, err error) {
	if id := w.req.After(); id != (memory.Hash{}) {
		var earlier *memo
		if earlier, err = w.recall(w.owner.Place(), &wire.Request{ID: id}); earlier == nil || earlier.response.Err != nil {
			refusal = errOutOfTurn
		}
	}
	return refusal, err
}

// RemembersKeyed reports whether a request with an idempotency key has had its outcome. The reader goes with the State.
func (s *State) RemembersKeyed(r kv.Reader, place, id memory.Hash) bool {
	return s.findRequest(r, nil, &s.work.Windows, place, id, 0, s.time) != nil
}

var errUnsettled = memory.Errorf(memory.Unavailable, "the import waits until every shard, and any backup target, has noted its source; try again, and see `lethe status` if that lasts")

// awaitMarks undoes a request that lacks marks, and asks for them. Its refusal is not remembered.
func (w *writing) awaitMarks() (Outcome, error) {
	return Outcome{Response: wire.Refusal(errUnsettled)}, w.wantMarks(w.importing.Unsettled()...)
}
