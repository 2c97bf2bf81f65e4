package shard

import (
	"cmp"
	"fmt"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/shard/imports"
	"github.com/lanternway/lethe/internal/store/shard/journal"
	"github.com/lanternway/lethe/internal/wire"
)

// write applies a request once, however often it is logged.
func (st *step) write(body []byte) (Outcome, error) {
	req, err := st.scratch.decode(body)
	if err != nil {
		return Outcome{}, fmt.Errorf("its request: %w", err)
	}
	place, screened, err := st.screen(req)
	if err != nil || screened.Response != nil {
		return screened, err
	}
	if refusal := st.checkAim(); refusal != nil {
		return Outcome{Response: wire.Refusal(refusal)}, nil
	}

	st.startMeter(req)
	windows := st.work.Windows
	st.checkEffect(place, req)
	o := st.scratch.rows.Edit(st.batch, st.rules.Barrier(), st.time, place, st.eraseState(place))
	v := o.View()
	st.meter.backlog, st.meter.recorder = o.Backlog(), st.record(v)
	response, results := newResponse(len(req.Ops))
	response.Settled, response.Place, response.Epoch = true, place, o.Epoch()
	w := &st.scratch.writing
	*w = writing{step: st, owner: o, req: req, epoch: o.Epoch(), notes: st.beginNotes(o)}
	resent, err := w.checkResent()
	if err != nil {
		return Outcome{}, err
	}
	outOfTurn, err := w.checkAfter()
	if err != nil {
		return Outcome{}, err
	}
	if refusal := cmp.Or(w.takePast(), w.indexErases(), w.beginImport()); refusal != nil {
		return Outcome{Response: wire.Refusal(refusal)}, v.Err()
	}
	if response.Err = cmp.Or(resent, outOfTurn, st.queried().CheckReads(o, req), w.checkOtherNames(), w.checkWhole()); response.Err == nil {
		response.Results, response.Err = w.run(results)
	}
	rows := st.meter.keys / keysPerRow
	if refusal := st.checkWork(req, o); refusal != nil {
		st.undo(windows)
		refused := wire.Refusal(refusal)
		if refusal == errTooMuchWork && st.StoreFence() >= memory.MendedVersion {
			refused.Settled, refused.Place = true, place
			st.remember(req, refused)
		}
		return Outcome{Response: refused, Rows: rows}, nil
	}
	if awaitsProof(w.unproven) {
		st.undo(windows)
		return Outcome{Response: wire.Refusal(w.unproven), Rows: rows}, v.Err()
	}
	if response.Err == nil && w.unproven != nil {
		response.Results, response.Err = nil, w.unproven
	}
	if response.Err == nil && w.importing.Unsettled() != nil {
		st.undo(windows)
		return w.awaitMarks()
	}
	if response.Err == nil && w.unmended {
		st.undo(windows)
		return Outcome{Response: wire.Refusal(errRegrouping), Rows: rows}, v.Err()
	}
	if response.Err != nil {
		st.undo(windows)
		st.remember(req, response)
		return Outcome{Response: response, Rows: rows}, v.Err()
	}
	o.Save()
	st.keepRecorded(v)
	st.work.Erased = st.work.Erased || o.Unfinished()
	if req.Erases() {
		st.noteErase()
		w.enterErases(response.Results)
		response.Era = st.rules.Era()
	}
	if req.Renews() && st.StoreFence() >= memory.MendedVersion {
		response.Now = st.time // for the renewals of all its attempts
	}
	response.Unshipped = st.look.Unshipped
	st.remember(req, response)
	st.rememberContent(o, req, response.Results)
	return Outcome{Response: response, Hid: req.Erases(), ErasedOwner: req.Ops[0].Kind == wire.EraseOwner, ErasedNamespace: req.Ops[0].Kind == wire.EraseNamespace,
		Note: st.work.Journal.Record(st.batch, &w.notes), Rows: rows}, st.settle(v)
}

// undo takes back a request's writes. An erase among them may have opened a window of outcomes, and
// deleted the oldest. Store version 5 then goes on as if that were deleted, and so keeps it for good.
func (st *step) undo(before windows) {
	if st.batch.Reset(); st.StoreFence() >= memory.WholeVersion {
		st.work.Windows = before
	}
}

// newResponse allocates a lone result together with it.
func newResponse(ops int) (*wire.Response, []wire.Result) {
	if ops != 1 {
		return new(wire.Response), make([]wire.Result, ops)
	}
	both := new(struct {
		response wire.Response
		results  [1]wire.Result
	})
	return &both.response, both.results[:]
}

// A writing is the writes of one request.
type writing struct {
	*step
	owner  *barrier.Owner
	req    *wire.Request
	epoch  uint64 // the owner's, before the request
	notes  journal.Notes
	traced int // sources and ancestors so far

	unmended bool // it may miss rows of its thread, or move another's, so it is undone, and not remembered

	nameClosed bool // though its owner may be open

	gate     threadGate
	unproven *memory.Error // the gate's refusal, which fails the whole request

	erases    *erase.Times    // nil unless it needs them
	importing *imports.Import // nil unless it has lines
}

func (w *writing) run(results []wire.Result) ([]wire.Result, *memory.Error) {
	guard, err := w.beginGuard()
	if err != nil {
		return nil, err
	}
	for i := range w.req.Ops {
		result := &results[i]
		op, err := guard.admit(&w.req.Ops[i])
		switch {
		case err != nil:
			return nil, wire.InOp(err, i, len(results))
		case op.Kind.Erases():
			if err := w.checkErase(op); err != nil {
				return nil, wire.InOp(err, i, len(results))
			}
			facts := w.erase(op)
			w.reportErase(op, facts, result)
			result.ExpiresAt = w.time
		case op.Kind == wire.ReopenOwner:
			if err := w.reopen(); err != nil {
				return nil, err
			}
		case op.Kind == wire.CheckKey:
			if err := w.checkKey(op, result); err != nil {
				return nil, wire.InOp(err, i, len(results))
			}
		case op.Line != nil:
			if err := w.importing.Line(op, result); err != nil {
				return nil, wire.InOp(err, i, len(results))
			}
		case op.Kind.Writes():
			if err := w.put(op, result); err != nil {
				return nil, wire.InOp(err, i, len(results))
			}
		default:
			continue
		}
		result.Epoch = w.owner.Epoch()
	}
	if err := w.importing.End(); err != nil {
		return nil, err
	}
	return results, nil
}
