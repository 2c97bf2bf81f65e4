package shard

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/migrate"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// An Inspection is a stretch of a migration's check that the leader makes alone, on any goroutine.
type Inspection struct {
	state *State
	rows  packed.Reader
	found inspected

	// AtDeadRow says that it has ended at a row which only a batch of NextMigrate can pass.
	AtDeadRow bool
	// Ahead is for the shard's next Inspection.
	Ahead Lookahead
}

// A Lookahead is the check of all rows from the first dead one on. Below store floor 6 a batch in the log misses some
// kinds of collision, so none is logged until this has shown that there are none of those.
type Lookahead struct{ found inspected }

// Clears reports whether a batch of the shard's check may be logged.
func (l Lookahead) Clears(s *State) bool {
	return s.StoreFence() >= memory.WholeVersion || l.found.Step == s.work.Migration.Step && l.found.Done && !l.found.OffTheLog
}

// isDue reports whether the check stands where it began, and waits for it.
func (l Lookahead) isDue(s *State) bool {
	run := &s.work.Migration
	return l.found.Step == run.Step && l.found.From == run.Cursor && l.found.Range == s.Range() && !l.Clears(s)
}

// inspected is the body of a CheckEntry.
type inspected struct {
	migrate.Finding
	Range wire.Range `json:"range"`
}

// Migrating reports whether the migration's step has work left.
func (s *State) Migrating() bool { return s.work.Migration.Running() }

// Inspects reports whether the migration's step goes on by Inspections.
func (s *State) Inspects() bool {
	run := &s.work.Migration
	return run.Phase == wire.Check && run.Running() && s.StoreFence() >= memory.PlainVersion
}

// Inspect begins one on the State's snapshot. It is given the Lookahead of the last, if any.
func (s *State) Inspect(rows packed.Reader, ahead Lookahead) *Inspection {
	return &Inspection{state: s, rows: rows, Ahead: ahead, found: inspected{s.work.Migration.NextFinding(), s.Range()}}
}

// Step looks at up to so many more rows. It returns how many, and whether another Step may follow.
func (in *Inspection) Step(rows int) (worked int, more bool, _ error) {
	s := in.state
	v := barrier.Read(in.rows, s.rules.Barrier(), s.time, 0)
	v.Allow(rows)
	run, ahead := &s.work.Migration, &in.Ahead.found
	if in.Ahead.isDue(s) {
		if !ahead.Done {
			run.Extend(&ahead.Finding, v, s.rules.Mapping(), true)
		}
		if ahead.Done && ahead.OffTheLog { // so the migration is refused, and dead rows may stay
			in.found = *ahead
		}
		return v.Worked(), !in.found.Done, v.Err()
	}
	atDeadRow := run.Extend(&in.found.Finding, v, s.rules.Mapping(), false)
	if in.AtDeadRow = atDeadRow && in.Ahead.Clears(s); atDeadRow && !in.AtDeadRow {
		*ahead = inspected{migrate.Finding{Step: run.Step, From: in.found.To, To: in.found.To}, s.Range()}
	}
	return v.Worked(), !atDeadRow && !in.found.Done, v.Err()
}

// Entry returns what it has found. That may be logged once the snapshot has closed without an error.
func (in *Inspection) Entry() *wire.Entry { return wire.JSONEntry(wire.CheckEntry, in.found) }

// takeInspection drops one from before a split, since the child counts its own rows.
func (st *step) takeInspection(in *inspected) error {
	if in.Range == st.rules.Range {
		st.work.Migration.Take(&in.Finding)
	}
	return nil
}

// migrationProgress is for the shard's report.
func (s *State) migrationProgress() wire.Progress {
	run := &s.work.Migration
	progress := run.Progress
	if run.Running() && s.StoreFence() >= memory.PlainVersion {
		progress.Covered.Point = run.Cursor.Place.Point()
	}
	return progress
}
