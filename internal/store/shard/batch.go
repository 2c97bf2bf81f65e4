package shard

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/search"
	"github.com/lanternway/lethe/internal/wire"
)

// The reads of a request that also writes run after its entry, off the log, on the
// state from just before it. The writes stand by then, so a read fails alone.

var errNotRepeatable = memory.Errorf(memory.NotRepeatable,
	"the batch had been applied before, and its writes may have changed what this read first saw; read again to see what is there now")

// checkReads refuses a request with writes if its reads are sure to fail.
func (st *step) checkReads(o *barrier.Owner, req *wire.Request) *memory.Error {
	if !req.Reads() {
		return nil
	}
	r := reading{State: st.State, view: o.View(), owner: o, req: req, most: wire.MaxRecordsBytes, rehearsal: true}
	for i := range req.Ops {
		if err := r.checkNames(&req.Ops[i]); err != nil {
			return wire.InOp(err, i, len(req.Ops))
		}
	}
	if st.strict() {
		return nil
	}
	return r.rehearse()
}

// rehearse returns the refusal that the reads would get, as entries did before
// store version 3. It runs them only if they could be refused for what they find,
// and ranks no search.
func (r *reading) rehearse() *memory.Error {
	records := 0
	for i := range r.req.Ops {
		switch op := &r.req.Ops[i]; op.Kind {
		case wire.Get, wire.List:
			records += max(1, len(op.Only))
		case wire.ListNamespaces:
			records += 1 + op.Limit*2*memory.MaxNameBytes/maxRecordBytes
		default:
		}
	}
	retired := func(op wire.Op) bool { return r.retiredScope(&op) != nil }
	if records <= spareRecords && !slices.ContainsFunc(r.req.Ops, retired) {
		return nil
	}
	_, err := r.run()
	return err
}

// Complete returns the response to a request whose writes have been applied, with
// the Results of its reads. The State and the reader are from just before its entry.
// Like Admission.Read, it may refuse with ErrBulky.
func (s *State) Complete(most int, r packed.Reader, pace search.Pace, req *wire.Request, applied *Outcome) (*wire.Response, error) {
	resp := *applied.Response
	resp.Results = slices.Clone(resp.Results)
	v := barrier.Read(r, s.rules.Barrier(), s.time, 0)
	rd := reading{State: s, reader: r, view: v, owner: v.Owner(resp.Place), req: req, most: most, pace: pace}
	resp.Epoch, resp.OwnerErasedAt, resp.Era = rd.owner.Epoch(), rd.ownerErasedAt(), s.rules.Era()
	var first footprint
	if applied.repeat {
		first = rd.footprint(resp.Results)
	}
	for i := range req.Ops {
		op, result := &req.Ops[i], &resp.Results[i]
		if op.Kind.Writes() {
			continue
		}
		err := rd.readAfter(&first, op, result)
		if err == ErrBulky {
			return wire.Refusal(err), rd.err()
		} else if err != nil {
			*result = wire.Result{Err: err}
		}
	}
	resp.FirstDeadline, resp.Taken = v.FirstDeadline(), rd.taken(resp.Results)
	return &resp, rd.err()
}

// readAfter runs a read unless the writes of an earlier attempt may have changed it.
func (r *reading) readAfter(first *footprint, op *wire.Op, result *wire.Result) *memory.Error {
	if err := cmp.Or(r.checkNames(op), r.checkRoom()); err != nil {
		return err
	}
	if first.covers(op) {
		return errNotRepeatable
	}
	return cmp.Or(r.read(op, result), r.checkRoom())
}
