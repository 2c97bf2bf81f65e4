package shard

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/migrate"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// While a migration is open a record has two names. This file says which it is stored under.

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

// checkFindable refuses a put that the check of a migration would have counted, since LangGraph would lose sight of it.
func (s *State) checkFindable(req *wire.Request) *memory.Error {
	if run := &s.work.Migration; !run.Closed() && !run.Open() {
		return nil
	}
	for i := range req.Ops {
		if op := &req.Ops[i]; op.Kind == wire.Put {
			problem := migrate.Hides(s.rules.Mapping(), req.NameOf(op))
			if problem == "" && s.StoreFence() >= memory.WholeConversations && s.work.Migration.Phase != wire.Restore {
				problem = migrate.Unthreads(s.rules.Mapping(), s.names(), req.NameOf(op), op.Unindexed)
			}
			if problem != "" {
				return wire.InOp(s.errUnmovable(problem), i, len(req.Ops))
			}
		}
	}
	return nil
}

func (s *State) errUnmovable(problem string) *memory.Error {
	return memory.Errorf(memory.Conflict,
		"migration %q covers this record, and %s; change it, or wait until the migration ends", s.rules.Migration.Name, problem)
}
