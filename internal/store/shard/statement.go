package shard

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// A statement rests on the erase's evidence, and never on the request alone: a caller
// who reuses an id gets the outcome of whatever had it first.

// storedStatement is statementOf for an earlier erase.
func storedStatement(r kv.Reader, o *barrier.Owner, epoch uint64, name memory.Name) *wire.Statement {
	var e erase.Evidence
	if codec.Decode(r.Get(layout.Evidence(o.Place(), epoch)), &e) != nil {
		return nil
	}
	return statementOf(o, epoch, e, name)
}

// statementOf returns that of the erase which made an epoch, or nil. Unless the name is zero, that erase must have aimed at it.
func statementOf(o *barrier.Owner, epoch uint64, e erase.Evidence, name memory.Name) *wire.Statement {
	s := &wire.Statement{State: "erased", OwnerID: o.Place(), Epoch: epoch, ErasedAt: e.Time}
	switch salt := saltOf(o, e.Time); {
	case e.Scope == memory.Hash{}, name.Owner != "" && !o.Aimed(e, name.Namespace, name.Key):
		return nil
	case name.Owner != "":
		s.Salt = salt
		s.Scope, s.Subject = wire.Subject(salt, name)
	case e.Subject != memory.Hash{}:
		s.Salt, s.Scope, s.Subject = salt, "owner", e.Subject
	}
	return s
}

func saltOf(o *barrier.Owner, erasedAt memory.Time) memory.Hash {
	return o.Hasher.Text("salt:" + o.Place().String() + erasedAt.String())
}

// subjectOf returns what the evidence of an owner's erase keeps, so that later proofs need not be told the name.
func (w *writing) subjectOf(op *wire.Op) (subject memory.Hash) {
	if op.Kind == wire.EraseOwner && w.StoreFence() >= memory.PlainVersion {
		_, subject = wire.Subject(saltOf(w.owner, w.time), memory.Name{Owner: w.req.Owner})
	}
	return subject
}

// attest gives the response to a lone erase its statement. The node signs that when it confirms the erase.
func (w *writing) attest(resp *wire.Response) {
	if w.attests(w.req) {
		resp.Statement = statementOf(w.owner, w.owner.Epoch(), w.lastErase, w.req.NameOf(&w.req.Ops[0]))
	}
}

func (st *step) attestRepeat(req *wire.Request, resp *wire.Response) {
	if resp.Err == nil && st.attests(req) {
		o := barrier.Read(st.batch, st.rules.Barrier(), st.time, 0).Owner(resp.Place)
		resp.Statement = storedStatement(st.batch, o, resp.Results[0].Epoch, req.NameOf(&req.Ops[0]))
	}
}

func (s *State) attests(req *wire.Request) bool {
	return isLoneErase(req) && s.StoreFence() >= memory.PlainVersion
}

// attestPurge returns the statement for a receipt that has passed its check.
func (r *reading) attestPurge(op *wire.Op, report *wire.Purge) *wire.Statement {
	s := storedStatement(r.reader, r.owner, op.Row.Revision, r.req.NameOf(op))
	if s == nil {
		return nil
	}
	if s.BackupsUntil = report.BackupsUntil; report.At != 0 {
		s.State, s.PurgedAt = "purged", report.At
		s.Vouched = report.LostCluster || slices.ContainsFunc(report.Replicas, func(p wire.ReplicaPurge) bool { return p.Vouched })
	}
	return s
}
