package shard

import (
	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard/imports"
	"github.com/lanternway/lethe/internal/store/shard/rules"
	"github.com/lanternway/lethe/internal/wire"
)

// A shard that lacks a mark asks for it in its report. The control group orders it for all shards,
// and calls it settled once they have reported it, which they do when the backup target has it.

func (st *step) wantMarks(marks ...wire.Mark) error {
	if wire.Marks(marks).Beyond(st.rules.KnownMarks()) == nil {
		return nil
	}
	return st.amend(func(r *rules.Rules) { r.WantedMarks = r.WantedMarks.With(marks...).Beyond(r.Marks.All()) })
}

func (st *step) setMarks(order *wire.MarksOrder) error {
	if order.Revision <= st.rules.Marks.Revision {
		return nil
	}
	if j, news := &st.work.Journal, order.All().Beyond(st.rules.Marks.All()); j.On() && news != nil {
		j.Append(st.batch, backup.Note{Time: st.time, Marks: news})
		j.Marks = j.Last.Note
	}
	return st.amend(func(r *rules.Rules) { r.Marks, r.WantedMarks = *order, r.WantedMarks.Beyond(order.All()) })
}

// reportMarks holds up the round until the survey has found all that it must add.
func (s *State) reportMarks(report *wire.ShardReport) {
	if j := &s.work.Journal; s.work.Survey.Began == 0 && j.Marks <= j.Shipped {
		report.Marks = s.rules.Marks.Revision
	}
	report.WantedMarks = s.rules.WantedMarks
}

// marksForBackup stand for all that the shard has taken so far.
func (s *State) marksForBackup() wire.Marks {
	if began := s.work.Survey.Began; began != 0 {
		return s.rules.KnownMarks().With(unknownImports(began))
	}
	return s.rules.KnownMarks()
}

// restoreMarks follows the start of a restore. Below store floor 5 an import left nothing at the target.
func (st *step) restoreMarks(plan *wire.RestorePlan) error {
	if plan.Marked || st.StoreFence() < memory.PlainVersion {
		return st.wantMarks(plan.Marks...)
	}
	return st.wantMarks(plan.Marks.With(unknownImports(st.time))...)
}

// unknownImports stands for imports from anywhere, up to a time on this cluster's clock.
func unknownImports(until memory.Time) wire.Mark {
	return wire.Mark{Until: until.Add(imports.ClockError)}
}
