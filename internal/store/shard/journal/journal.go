// Package journal notes whatever would make a restore of an earlier backup wrong, and says
// which answers must wait until the backup target has those notes.
package journal

import (
	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard/rules"
	"github.com/lanternway/lethe/internal/wire"
)

// A Journal is a shard's notes. Every confirmation of what they tell is held back until the
// target has them: a write's by the node, through what Record returns, and an order's by HoldBack.
type Journal struct {
	backup.Journal
	// The last notes that these depend on.
	Era       uint64 `json:"era"`
	Shortened uint64 `json:"shortened"`
	Part      uint64 `json:"part"` // or the reach of a restore
	Marks     uint64 `json:"marks,omitzero"`
	// Held is what is reported of the rules until the target has their Era.
	Held *heldRules `json:"held,omitzero"`
}

// A Shard is a journal with what its indexes need of the same state. None of it may be changed.
type Shard struct {
	Journal       *Journal
	Rules         *rules.Rules
	Time          memory.Time // the logged one
	MigrationStep uint64
}

type heldRules struct {
	Fences    memory.PerFleet[wire.Fence] `json:"fences"`
	Policies  uint64                      `json:"policies"`
	Migration wire.Progress               `json:"migration"`
}

// HoldBack takes out of a report what a restore might not yet find.
func (j *Journal) HoldBack(report *wire.ShardReport) {
	if held := j.Held; held != nil {
		report.Fences, report.Policies, report.Migration = held.Fences, held.Policies, held.Migration
		report.Backup.Loaded = false
	}
	if j.Part > j.Shipped {
		report.Backup.Part, report.Backup.Loaded = wire.Part{}, false
	}
}

// NoteBehind returns a note that is no earlier than any of the request's first attempt.
func (j *Journal) NoteBehind(req *wire.Request) uint64 {
	if req.Erases() {
		return j.Last.Note
	}
	return j.Shortened
}

// NoteEra notes the rules of a range, the rest of which may have gone to a child.
func (j *Journal) NoteEra(b kv.Batch, now memory.Time, r *rules.Rules, kept wire.Range, child wire.GroupID) {
	j.Append(b, backup.Note{Time: now, Era: &backup.Era{Range: kept, Rules: r.Ordered(), Child: child}})
}

// HoldAt has reports show the rules from before the last note, until the target has that.
func (j *Journal) HoldAt(before *rules.Rules, migration wire.Progress) {
	if j.Era = j.Last.Note; j.Held == nil {
		j.Held = &heldRules{before.Fences, before.PolicyRevision, migration}
	}
}

// ForChild returns the journal of a shard that the last note has split off. The parent keeps the earlier
// notes of both halves, and the child's first note waits for those, so that one stands in for all of them.
func (j *Journal) ForChild(id wire.GroupID) Journal {
	splitChild := *j
	splitChild.Journal = backup.Journal{Stream: j.Stream, Last: backup.Position{Shard: id}, Parent: j.Last}
	splitChild.Era, splitChild.Shortened, splitChild.Part = 1, 1, 1
	splitChild.Marks = min(splitChild.Marks, 1)
	if splitChild.Held != nil {
		splitChild.Held = new(*splitChild.Held)
		splitChild.Held.Migration.Counts = wire.Counts{}
	}
	return splitChild
}

// Arrived takes in that the target has the notes up to one.
func (j *Journal) Arrived(b kv.Batch, upTo uint64) {
	if j.Forget(b, upTo); j.Shipped >= j.Era {
		j.Held = nil
	}
}
