package imports

import (
	"bytes"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/wire"
)

// A line that this cluster exported is never saved anew. It can only edit the very write that it was read from.

const exportAnew = "export anew, and edit that file"

var (
	errOutdatedEdit = memory.Errorf(memory.Conflict, "a re-key has renamed fields since the export, so this line may be no edit, but out of date; "+exportAnew)
	errForeignEdit  = memory.Errorf(memory.Conflict, "this write is here already, and differs from the line by an edit or a re-key; to change it, "+exportAnew)
)

// judgeOwn judges a line that this cluster exported. Its record is still here, or has died.
func (im *Import) judgeOwn(c *candidate) (wire.Verdict, *memory.Error) {
	verdict := wire.LineChanged
	if c.alive && im.isSameWrite(c, c.live) {
		verdict, c.Line.Pedigree = im.judgeEdit(c, c.live), nil
	} else if im.isErased(c, c.Line.UpdatedAt) {
		verdict = wire.LineErased
	}
	switch {
	case c.Lifetime.Deadline <= im.entry.Time:
		return wire.LineExpired, nil
	case verdict != wire.LineSaved:
	case im.hasSameBytes(c, c.live):
		c.Line.Pedigree = im.pedigreeOf(c.live)
	case im.mayHaveOtherFields(c):
		return "", errOutdatedEdit
	}
	return verdict, nil
}

// mayHaveOtherFields reports whether a re-key may have changed the live record's value since the line's export.
func (im *Import) mayHaveOtherFields(c *candidate) bool {
	movedAt := c.live.MovedAt()
	if base := im.rules.RevisionBase; c.live.Revision() <= base {
		movedAt = max(movedAt, memory.Time(base)) // a backup does not keep it
	}
	return len(c.names) > 1 && movedAt > c.Line.ExportedAt && slices.ContainsFunc(im.rules.Renames, func(r wire.Rename) bool { return len(r.Fields) > 0 })
}

// isSameWrite reports whether a live record is the one that a line was copied from or to.
func (im *Import) isSameWrite(c *candidate, live barrier.Live) bool {
	line, sameTime := c.Line, live.Header().UpdatedAt == c.Line.UpdatedAt
	switch last := c.imported; {
	case c.ours: // revisions count by place, so without a time the line may be a former holder's
		return live.Revision() == line.Revision && (sameTime || line.UpdatedAt == 0 && line.Revision > line.Former.Revision)
	case last != nil:
		return live.Revision() == last.SavedAs && line.ExportedAt >= last.ExportedAt &&
			line.Record == last.Record && line.Revision == last.Revision && line.UpdatedAt == last.UpdatedAt
	default:
		return sameTime
	}
}

// judgeEdit lets a line that was edited in the file change its record. The record
// keeps its deadline where that may be newer than the line's: a renewal or a
// restore can have moved it, and a line without times may have a policy's.
func (im *Import) judgeEdit(c *candidate, live barrier.Live) wire.Verdict {
	old := live.Header()
	if c.Line.UpdatedAt == 0 || live.Revision() <= im.rules.RevisionBase || live.RenewedAt() > c.Line.RenewedAt {
		c.Lifetime.Deadline, c.Line.RenewedAt, c.Line.Renewal = live.OwnDeadline(), live.RenewedAt(), live.TTL()
	}
	c.Line.UpdatedAt = old.UpdatedAt
	c.edited = c.imported == nil || c.Line.ExportedAt == c.imported.ExportedAt
	if c.Lifetime.Deadline == live.OwnDeadline() && im.hasSameBytes(c, live) {
		c.found = old
		return wire.LineUnchanged
	}
	return wire.LineSaved
}

func (im *Import) hasSameBytes(c *candidate, live barrier.Live) bool {
	return c.Unindexed == live.Header().Unindexed && bytes.Equal(c.Embedding.Floats(), live.Embedding().Floats()) &&
		bytes.Equal(memory.OnOneLine(c.Value), memory.OnOneLine(im.owner.ValueAs(live, c.names[0])))
}
