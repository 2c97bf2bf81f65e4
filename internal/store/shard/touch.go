package shard

import (
	"bytes"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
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

// Rewritten returns about the most that a request's touches may write, since it does not carry their rows.
func (s *State) Rewritten(req *wire.Request) (bytes int) {
	for i := range req.Ops {
		if req.Ops[i].Kind == wire.Touch {
			bytes += barrier.MaxInlineBytes
		}
	}
	return min(bytes, maxWorkBytes/2) // they read as much
}
