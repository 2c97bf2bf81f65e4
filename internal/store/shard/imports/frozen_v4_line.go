package imports

import (
	"cmp"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// Frozen, as frozen_v4.go says.

// lineAsVersion4 saves or skips one line below store floor 5.
func (im *Import) lineAsVersion4(op *wire.Op, result *wire.Result) *memory.Error {
	if op.Line.IsNotice() {
		return im.takeNotice(op.Line)
	}
	if err := cmp.Or(im.rules.CheckName(im.req.NameOf(op)), im.checkClock(op.Line)); err != nil {
		return err
	}
	c := im.candidateOf(op)
	var verdict wire.Verdict
	var refusal *memory.Error
	switch {
	case !op.Line.Copies():
		verdict = im.judgeNewWrite(c)
	case im.rules.KeepsPedigrees():
		verdict, refusal = im.judgeAsVersion4(c)
	default:
		verdict = im.judgeAsVersion3(c)
	}
	if im.entry.Erases.LookedTooLong() {
		return errTooManyLooks
	}
	result.Report = []byte(verdict)
	switch {
	case refusal != nil:
		return refusal
	case c.latest:
		im.noteImport(op, c, im.end(c), 0)
	case verdict != wire.LineSaved:
		result.Revision, result.ExpiresAt = c.found.Revision, c.found.ExpiresAt
		if im.imports.First != 0 && (verdict == wire.LineUnchanged || verdict == wire.LineChanged) {
			im.noteFormerOwners(c.formerOwners) // an earlier file may have brought the record without them
		}
	default:
		if err := im.entry.Put(&c.Op, result); err != nil {
			return err
		}
		if op.Line.Copies() && !c.ours {
			im.noteImport(op, c, erase.LeftAlone, result.Revision)
			im.noteFormerOwners(c.formerOwners)
		}
	}
	return nil
}

func (im *Import) noteImport(op *wire.Op, c *candidate, fate erase.CopyFate, savedAs uint64) {
	line, place := op.Line, im.owner.Place()
	imported := erase.Imported{Record: line.Record, Revision: line.Revision, UpdatedAt: line.UpdatedAt, ExportedAt: line.ExportedAt}
	imported.First, imported.Dated = firstRecord(line), dateOf(c.Line, im.entry.Time)
	if !c.edited { // or the file that it was edited from could undo the edit
		imported.SavedAs = savedAs
	}
	if im.rules.KeepsPedigrees() {
		p := c.Line.Pedigree
		imported.Sequel = erase.Sequel{Fate: fate, WrittenAt: p.WrittenAt, RenewedAt: line.RenewedAt, Policies: im.rules.PolicyRevision}
		if im.noteUntraced(line, &imported); wasCopy(&imported) && p.Rekeyed {
			im.entry.Notes.Rekeyed(c.names[0], len(im.rules.Renames))
		}
		if p.Record != (memory.Hash{}) && fate != erase.TooLate && !im.wasSavedElsewhere(c) { // or it would forget later content
			im.entry.Batch.Set(layout.Imported(place, p.Record), codec.Append(nil, &erase.Imported{UpdatedAt: p.WrittenAt}))
		}
	}
	im.noteLine(line, c, &imported)
}

// wasSaved reports whether this line, or a later one of its record, has been saved here.
func (c *candidate) wasSaved() bool {
	switch last := c.imported; {
	case last == nil:
		return false
	case c.hasSameSource():
		return c.Line.Revision <= last.Revision && (last.UpdatedAt == 0 || c.Line.UpdatedAt <= last.UpdatedAt)
	default:
		return c.Line.UpdatedAt <= last.UpdatedAt
	}
}

func (c *candidate) hasSameSource() bool {
	return c.imported != nil && c.Line.Record != memory.Hash{} && c.Line.Record == c.imported.Record
}
