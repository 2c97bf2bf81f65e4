package shard

import (
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/shard/changes"
	"github.com/lanternway/lethe/internal/wire"
)

// An effect says where a request's puts go, and what each replaces. With it they read nothing.
// The values stay in the request, and it holds no name.
//
// It names the state that its leader saw by the logged time, which no two entries share. Whatever was logged
// in between may have outdated it, so each part counts only if the replica's changes show that nothing has.
// Otherwise that part is read from the store. The same code then decides and stores the put, and counts
// the same work, so no replica's state shows which way it took.
type effect struct {
	asOf     memory.Time // zero if there is none, or none of it counts
	place    memory.Hash
	owner    []byte      // its stored erase state
	findings codec.Coder // one for each put that is still to apply

	ownerStands, rowsStand bool
	stub                   barrier.Row
}

const usualEffectBytes = 96

func (e *effect) codeHead(c *codec.Coder) {
	codec.Word(c, &e.asOf)
	codec.Fixed(c, e.place[:])
	codec.Bytes(c, &e.owner)
}

// A finding is what a leader has found under the name of a put.
type finding uint8

const (
	noRow finding = 1 + iota
	stubFollows
	otherRow    // which each replica must read
	twinFollows // the stub of a row that is stored under the record's other name
)

func appendFinding(c *codec.Coder, row *barrier.Row, name memory.Name) {
	switch {
	case row == nil:
		codec.Uint(c, new(noRow))
	case !row.HasStub():
		codec.Uint(c, new(otherRow))
	case row.IsStoredAs(name):
		codec.Uint(c, new(stubFollows))
		row.CodeStub(c)
	default:
		codec.Uint(c, new(twinFollows))
		row.CodeStub(c)
	}
}

// takeEffect decodes the entry's, unless an order has come since.
func (st *step) takeEffect() {
	e := &st.effect
	if *e = (effect{findings: codec.Decoder(st.look.Effect)}); st.look.Effect == nil {
		return
	}
	if e.codeHead(&e.findings); e.findings.Failed() || !st.changes.ReachBackTo(e.asOf) {
		*e = effect{}
	}
}

func (st *step) change(place memory.Hash) changes.Owner {
	if st.trial {
		return st.changes.Peek(place)
	}
	return st.changes.Begin(place, st.time)
}

// editInPassing is edit for a sweep or a batch of a migration, which outdates only the owners that it opens.
func (st *step) editInPassing() *barrier.View {
	v := st.edit()
	v.OnOwner = func(place memory.Hash) {
		changed := st.change(place)
		changed.ChangeAll()
		changed.End()
	}
	return v
}

// marksItsChanges reports whether entries of a kind tell the shard's changes which owners they have changed.
func marksItsChanges(kind wire.EntryKind) bool {
	return kind == wire.WriteEntry || kind == wire.RenewEntry || kind == wire.TimeEntry || kind == wire.SweepEntry || kind == wire.MigrateEntry ||
		kind == wire.RefusalEntry
}

// checkEffect finds out which parts still stand, and notes what the request may change.
func (st *step) checkEffect(place memory.Hash, req *wire.Request) {
	e, owner := &st.effect, st.change(place)
	defer owner.End()
	if !onlyPuts(req) {
		owner.ChangeAll()
		return
	}
	e.ownerStands, e.rowsStand = owner.Stands(e.asOf)
	for i := range req.Ops {
		if op := &req.Ops[i]; op.Kind == wire.Put {
			e.rowsStand = owner.Put(op.Key) <= e.asOf && e.rowsStand
			if twin, ok := st.names().OtherName(req.NameOf(op)); ok && twin.Key != op.Key {
				owner.Put(twin.Key)
			}
		}
	}
	e.rowsStand = e.rowsStand || e.ownerStands && len(req.Ops) == 1 // a mark on its key is then from its own first evaluation
}

// eraseState returns that of a write's owner, as it is stored.
func (st *step) eraseState(place memory.Hash) []byte {
	key := st.scratch.briefly(layout.EraseState(place))
	if !st.effect.ownerStands {
		return st.meter.Get(key)
	}
	st.meter.spend(key, st.effect.owner)
	return st.effect.owner
}

// findInEffect is called once for each put, in their order.
func (w *writing) findInEffect(name memory.Name) (_ *barrier.Row, known bool) {
	var found finding
	e := &w.effect
	if !e.rowsStand || w.meter.overrun() {
		return nil, false
	}
	if codec.Uint(&e.findings, &found); found == twinFollows {
		name, _ = w.names().OtherName(name)
	} else if found != stubFollows {
		return nil, found == noRow
	}
	e.stub = barrier.Row{}
	if e.stub.CodeStub(&e.findings); e.findings.Failed() {
		return nil, false
	}
	row, bytes := w.owner.FindStub(name, &e.stub)
	if row != nil {
		w.meter.count(bytes)
	}
	return row, true
}
