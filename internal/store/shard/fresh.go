package shard

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// A put must know whether its name has a row. Most have none, and for a cold owner that
// answer is two reads of the disk on every replica. The leader has usually just read that
// owner, so it looks before it logs the request, and says so in the entry.
//
// That is only a short cut: a replica that looks gets the same outcome, for the same counted
// work. A row gets a name from a write, which gives it a later revision, or from a migration,
// which moves it between two names that a put looks under both of.

// WantsLook reports whether Look could spare the replicas anything.
func (s *State) WantsLook(req *wire.Request) bool {
	return s.strict() && s.MayLookAt(req.Owner) && slices.ContainsFunc(req.Ops, isPlainPut)
}

// MayLookAt reports whether the shard is open, and holds an owner.
func (s *State) MayLookAt(owner string) bool {
	return s.Founded() && !s.Closed() && s.rules.Range.Contains(s.Place(owner))
}

func isPlainPut(op wire.Op) bool { return op.Kind == wire.Put && op.Line == nil }

// Look returns what to log beside a request if none of its puts' names has a row, and
// otherwise nil. The reader goes with the State.
func (s *State) Look(r packed.Reader, req *wire.Request) *wire.Fresh {
	if !s.WantsLook(req) {
		return nil
	}
	v := barrier.Read(r, s.rules.Barrier(), s.time, 0)
	o, fresh := v.Owner(s.Place(req.Owner)), true
	for i := range req.Ops {
		// It goes on after a find, since that brings what the entry will need into the cache.
		if op := &req.Ops[i]; isPlainPut(*op) && o.Find(req.NameOf(op)) != nil {
			fresh = false
		}
	}
	if !fresh || v.Err() != nil {
		return nil
	}
	names := s.names().Moment(0)
	return &wire.Fresh{Revision: o.LastRevision(), Renames: names.Renames, Open: names.Open}
}

// findReplaced is find for a put.
func (w *writing) findReplaced(op *wire.Op, name memory.Name) *barrier.Row {
	fresh, names := w.fresh, w.names().Moment(0)
	if fresh == nil || !isPlainPut(*op) || fresh.Renames != names.Renames || fresh.Open != names.Open {
		return w.owner.Find(name)
	}
	return w.owner.FindAbove(name, fresh.Revision)
}
