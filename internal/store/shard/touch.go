package shard

import (
	"bytes"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/migrate"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// takeOver gives a touch what it needs of the record that it replaces. Store version 4 copies it all.
func (w *writing) takeOver(live barrier.Live, record *memory.Record) {
	switch {
	case !w.owner.Plain:
		record.Value, record.Embedding, record.Unindexed = w.owner.ValueAs(live, record.Name), live.Embedding(), live.Header().Unindexed
	case w.mayRespell(live.Name()):
		record.Value = w.owner.ValueAs(live, record.Name)
	}
}

// mayRespell reports whether a re-key has yet to rename the fields of the value under a stored name.
func (s *State) mayRespell(stored memory.Name) bool {
	run := &s.work.Migration
	if !run.Closed() && !run.Open() || len(s.rules.Migration.Fields) == 0 {
		return false
	}
	side := s.rules.Mapping().Side(stored)
	return side != rekey.Neither && (run.Closed() || side != run.Toward())
}

func touch(live barrier.Live, record *memory.Record, lineage barrier.Lineage) (revision uint64, expiresAt memory.Time) {
	if record.Value != nil && bytes.Equal(record.Value, live.Value()) {
		record.Value = nil
	}
	return live.Touch(record, lineage)
}

// mayTouch is true of a line, which becomes a touch if it changes only the deadline.
func mayTouch(op wire.Op) bool { return op.Kind == wire.Touch || op.Line != nil }

// MayTouch reports whether a request may give a record a new revision without putting it.
func MayTouch(req *wire.Request) bool { return slices.ContainsFunc(req.Ops, mayTouch) }

// checkTouches refuses to touch a record that is in a migration's way, while the check is looking for those.
// That goes from an owner's newest revision down, and would miss one that is lifted past it.
func (st *step) checkTouches(place memory.Hash, req *wire.Request) (*memory.Error, error) {
	if !st.Inspects() || !st.work.Migration.Closed() || !MayTouch(req) {
		return nil, nil
	}
	v := barrier.Read(st.batch, st.rules.Barrier(), st.time, 0)
	o := v.Owner(place)
	for i, op := range req.Ops {
		if !mayTouch(op) {
			continue
		}
		live, alive := o.Alive(req.NameOf(&op))
		if !alive {
			continue
		}
		if problem := migrate.Collides(st.rules.Mapping(), o, live); problem != "" {
			return wire.InOp(st.errUnmovable(problem), i, len(req.Ops)), v.Err()
		}
	}
	return nil, v.Err()
}

// Rewritten returns about the most that a request's touches may write, since it does not carry their rows.
func (s *State) Rewritten(req *wire.Request) (bytes int) {
	for i := range req.Ops {
		if req.Ops[i].Kind == wire.Touch {
			bytes += barrier.MaxInlineBytes
		}
	}
	return min(bytes, maxWorkBytes/2) // they read as much
}
