package shard

import (
	"fmt"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/migrate"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// While a migration is open a record has two names, and is stored under one of
// them. This file takes requests to the stored name, and rows back to the name
// that was asked for.

// layOut gives a record the name and value that it is to be stored under. It
// refuses one that a migration could not move.
func (s *State) layOut(record *memory.Record) *memory.Error {
	run := &s.work.Migration
	if !run.Closed() && !run.Open() {
		return nil
	}
	if problem := s.taken(record.Name); problem != "" {
		return s.errUnmovable(problem)
	}
	side := s.rules.Mapping().Side(record.Name)
	if side == rekey.Neither {
		return nil
	}
	name, value, problem := migrate.Translate(s.rules.Mapping(), record.Name, record.Value)
	if problem != "" {
		return s.errUnmovable(problem)
	}
	if run.Open() && side != run.Toward() {
		record.Name, record.Value = name, value
	}
	return nil
}

// taken is migrate.Takes for a migration that is being prepared. Once that is active
// the names are its own, and no record that is written can have had them.
func (s *State) taken(live ...memory.Name) (problem string) {
	if !s.strict() || !s.work.Migration.Closed() {
		return ""
	}
	return migrate.Takes(s.rules.Mapping(), s.names(), live...)
}

func (s *State) errUnmovable(problem string) *memory.Error {
	return memory.Errorf(memory.Conflict,
		"migration %q covers this record, and %s; change it, or wait until the migration ends", s.rules.Migration.Name, problem)
}

// layout stands for the re-keys whose new names the caller is shown. It is alike in all shards that have come as far.
func (r *reading) layout() []byte {
	count, last := 0, ""
	for i := range r.rules.Renames {
		if m := &r.rules.Renames[i]; m.State == wire.NewNames || m.State == wire.BothNames && r.req.Lease.Versions.App >= m.Version {
			count, last = count+1, m.Name
		}
	}
	sum := r.rules.Hasher.Text(fmt.Sprint("layout ", count, " ", last))
	return sum[:]
}

// shownAs picks which of a record's live names a scan shows: the one that fits
// what was asked for or, if both do, the one of the caller's version.
func (r *reading) shownAs(stored memory.Name, fits func(memory.Name) bool) (memory.Name, bool) {
	open := r.view.Names.Open()
	if open == nil {
		return stored, fits(stored)
	}
	other, ok := r.twins.Of(open, stored)
	switch {
	case !ok || !fits(other):
		return stored, fits(stored)
	case !fits(stored):
		return other, true
	}
	wantsNew := r.req.Lease.Versions.App >= r.rules.Migration.Version
	if wantsNew == (r.rules.Mapping().Side(stored) == rekey.New) {
		return stored, true
	}
	return other, true
}
