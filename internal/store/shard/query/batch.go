package query

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// The reads of a request that also writes run after its entry, off the log, on the
// state from just before it. The writes stand by then, so a read fails alone.

var errNotRepeatable = memory.Errorf(memory.NotRepeatable,
	"the batch had been applied before, and its writes may have changed what this read first saw; read again to see what is there now")

// CheckReads refuses a request with writes if its reads are sure to fail.
func (s Shard) CheckReads(o *barrier.Owner, req *wire.Request) *memory.Error {
	if !req.Reads() {
		return nil
	}
	r := reading{rehearsal: true}
	r.begin(s, o, req, Options{Most: wire.MaxRecordsBytes})
	for i := range req.Ops {
		if err := r.checkNames(&req.Ops[i]); err != nil {
			return wire.InOp(err, i, len(req.Ops))
		}
	}
	if s.Rules.Strict() {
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
// the Results of its reads. The Shard is from just before its entry, which may have been a repeat.
func (s Shard) Complete(r packed.Reader, req *wire.Request, applied *wire.Response, repeat bool, options Options) (*wire.Response, error) {
	resp := *applied
	resp.Results = slices.Clone(resp.Results)
	v := barrier.Read(r, s.Rules.Barrier(), s.Time, 0)
	rd := reading{reader: r}
	rd.begin(s, v.Owner(resp.Place), req, options)
	resp.Epoch, resp.OwnerErasedAt, resp.Era = rd.owner.Epoch(), rd.ownerErasedAt(), s.Rules.Era()
	var first footprint
	if repeat {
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
	resp.FirstDeadline, resp.Taken, resp.LackedIndex = v.FirstDeadline(), rd.taken(resp.Results), rd.lackedIndex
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
