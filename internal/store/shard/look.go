package shard

import (
	"sync"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// A put must know its owner's erase state, and the row that it replaces. For a cold owner that is
// three reads of the disk. The leader has usually just read that owner, so it looks before it logs
// the request, and says in the entry what it has found.

// WantsLook reports whether Look could spare the replicas anything.
func (s *State) WantsLook(req *wire.Request) bool {
	for i := range req.Ops {
		if isPlainPut(&req.Ops[i]) {
			return s.strict() && !s.Closed()
		}
	}
	return false
}

// MayLookAt reports whether the shard is open, and holds an owner.
func (s *State) MayLookAt(owner string) bool {
	return s.Founded() && !s.Closed() && s.rules.Range.Contains(s.Place(owner))
}

func isPlainPut(op *wire.Op) bool { return op.Kind == wire.Put && op.Line == nil }

// onlyPuts reports whether a request changes no row but under the names that it puts.
func onlyPuts(req *wire.Request) bool {
	for i := range req.Ops {
		if op := &req.Ops[i]; op.Kind.Writes() && op.Kind != wire.CheckKey && !isPlainPut(op) {
			return false
		}
	}
	return true
}

// Look returns what to log beside a request whose owner has this Place. The reader goes with the State.
func (s *State) Look(r packed.Reader, place memory.Hash, req *wire.Request) (look wire.Look) {
	if !s.WantsLook(req) || !s.rules.Range.Contains(place) {
		return look
	}
	m := spareLooks.Get().(*barrier.Reading)
	defer func() {
		m.End()
		spareLooks.Put(m)
	}()
	o, fresh := m.Begin(r, s.rules.Barrier(), s.time, 0, place), true
	c := codec.Encoder(make([]byte, 0, usualEffectBytes))
	(&effect{asOf: s.time, place: place, owner: o.StoredState()}).codeHead(&c)
	for i := range req.Ops {
		if op := &req.Ops[i]; isPlainPut(op) {
			row := o.Find(req.NameOf(op))
			appendFinding(&c, row, req.NameOf(op))
			fresh = fresh && row == nil
		}
	}
	if o.Err() != nil {
		return look
	}
	if names := s.names().Moment(0); fresh {
		look.Fresh = wire.Fresh{Revision: o.LastRevision(), Renames: names.Renames, Open: names.Open}
	}
	if s.StoreFence() >= memory.PlainVersion && onlyPuts(req) && o.Settled() {
		look.Effect = c.Buffer()
	}
	return look
}

var spareLooks = sync.Pool{New: func() any { return new(barrier.Reading) }}

// findReplaced is Find for a put or a touch.
//
// Where no effect holds, Fresh may. A row gets a name from a write, which gives it a later
// revision, or from a migration, which moves it between two names that a put looks under both of.
func (w *writing) findReplaced(op *wire.Op, name memory.Name) *barrier.Row {
	if row, known := w.findInEffect(name); known {
		return row
	}
	if op.Line != nil && w.importing.IsVacant() {
		return nil
	}
	fresh, names := w.look.Fresh, w.names().Moment(0)
	if !isPlainPut(op) || fresh.Renames != names.Renames || fresh.Open != names.Open {
		return w.owner.Find(name)
	}
	return w.owner.FindAbove(name, fresh.Revision)
}
