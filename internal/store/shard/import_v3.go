package shard

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// judgeAsVersion3 is how a copy applies below store floor 4, and must not change.
// It takes updated_at for the time of the content, and any difference for an edit.
func (im *importing) judgeAsVersion3(c *candidate) wire.Verdict {
	if c.Lifetime.Deadline <= im.time {
		return wire.LineExpired
	}
	im.identify(c)
	live, alive := im.live(c.names[0])
	switch {
	case alive && im.isSameWrite(c, live):
		return im.judgeEdit(c, live)
	case im.isErased(c, c.Line.UpdatedAt):
		return wire.LineErased
	case c.ours, c.returned, c.wasSaved(), c.Line.Former.Imported >= earliestWrite(c.Line.UpdatedAt), alive && !c.supersedes(live):
		return wire.LineChanged
	case im.isCapped(c):
		return wire.LineExpired
	}
	return wire.LineSaved
}

// supersedes reports whether a line that has not been saved before is newer than a live record.
func (c *candidate) supersedes(live barrier.Live) bool {
	return c.hasSameSource() && live.Revision() == c.imported.SavedAs || c.Line.UpdatedAt > live.Header().UpdatedAt
}

// Neither is a needs_floor: at that, the command line and the gateway of version 3 save the line with a plain put.
var (
	errMisjudged = memory.Errorf(memory.Conflict, "below store floor %[1]d this line could revive a memory, undo a change or be lost; "+
		"upgrade every node, gateway and Go client of both clusters, run `lethe floor raise --fleet store %[1]d`, and export anew", memory.MendedVersion)
	errUnnoted = memory.Errorf(memory.Conflict, "the line has expired, and below store floor %[1]d nothing would keep out the write that it replaced; "+
		"leave it out and import no older file, or upgrade and run `lethe floor raise --fleet store %[1]d`", memory.MendedVersion)
)

// A Trial is what came of trying an entry.
type Trial struct{ Refusal *wire.Response }

// NeedsTrial is TriesImport.
func (s *State) NeedsTrial(req *wire.Request) bool { return s.TriesImport(req) }

// Try applies a WriteEntry to a batch that the caller then resets.
func (s *State) Try(b packed.Batch, e *wire.Entry) (trial Trial, _ error) {
	st := step{State: s.At(e.Time), work: *s.work, batch: b, trial: true}
	outcome, err := st.write(e.Body)
	if err == nil && st.misjudged {
		trial.Refusal = outcome.Response
	}
	return trial, err
}

// TriesImport reports whether a request has lines that only a trial can keep from being misjudged.
func (s *State) TriesImport(req *wire.Request) bool { return !s.keepsPedigrees() && req.Imports() }

// checkVersion3 refuses, in a trial, a line that store version 4 would treat differently.
func (im *importing) checkVersion3(op *wire.Op, verdict wire.Verdict) *memory.Error {
	if !im.trial {
		return nil
	}
	c, looks := im.candidateOf(op), im.looks
	right, refusal := im.judge(c)
	im.looks = looks // the entry will not spend them
	switch {
	case refusal != nil, c.latest && c.alive, (right == wire.LineSaved) != (verdict == wire.LineSaved):
		refusal = errMisjudged
	case c.latest && c.Line.CreatedAt != 0 && c.Line.CreatedAt < c.Line.UpdatedAt:
		refusal = errUnnoted
	}
	im.misjudged = refusal != nil
	return refusal
}
