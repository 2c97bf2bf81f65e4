package imports

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// Frozen, as frozen_v4.go says.
//
// Where a line or an earlier copy lacks a pedigree, nothing ties the names together that a
// re-key at its source has given it. But a re-key keeps the times, and they can rule it out.

// An exposure is the copies that the owner has had.
type exposure struct {
	copies  []exposedCopy
	tooMany bool // to look through in one entry, though an erase may have met one
}

type exposedCopy struct {
	erase.Imported
	lookedUp, live bool
	createdAt      memory.Time // of its record, if that is live
}

// mayHaveGoneUnderOtherName reports whether a line with new content may be of the same record as such a copy, which has gone.
func (im *Import) mayHaveGoneUnderOtherName(c *candidate) bool {
	line, place := c.Line, im.owner.Place()
	if len(line.Clusters) > 0 && isRenamedInFile(c, line.Clusters[0]) {
		return false
	}
	knownName := c.imported != nil || hasFirstName(line) // then only a later file can have had another
	if im.mayBeLostCopy(c, knownName) {
		return true
	}
	if knownName && !precedesUntracedCopy(im.entry.Batch, place, line) {
		return false
	}
	if im.exposed == nil {
		im.exposed = im.findExposure()
	}
	for i := range im.exposed.copies {
		earlier := &im.exposed.copies[i]
		if (!knownName || line.ExportedAt < earlier.ExportedAt) && mayBeSameRecord(line, &earlier.Imported) && earlier.endedContentOf(im.owner, line) {
			return true
		}
	}
	return im.exposed.tooMany && c.imported == nil
}

// mayBeLostCopy reports whether an erase may have met a copy of the line whose evidence a restore has lost.
// A re-key of its name here passes for the source's, unless it is known not to be.
func (im *Import) mayBeLostCopy(c *candidate, knownName bool) bool {
	written, rekeyedHere := earliestContent(c.Line), len(c.names) > 1
	if earliestWrite(written) > memory.Time(im.rules.RevisionBase) {
		return false
	} else if !knownName && !rekeyedHere {
		return im.mayBeErased(c, written)
	}
	lost := im.importedAs(erase.LostCopies)
	return lost != nil && c.Line.Record != memory.Hash{} && earliestWrite(written) <= lost.UpdatedAt &&
		(!rekeyedHere || lost.Revision == uint64(len(im.rules.Renames)))
}

// mayBeSameRecord leaves two pedigrees to wasSavedElsewhere.
func mayBeSameRecord(line *wire.Line, earlier *erase.Imported) bool {
	olderFile := line.ExportedAt < earlier.ExportedAt // never so within one file, whose pages are read in order
	switch {
	case line.Pedigree.WrittenAt != 0 && earlier.WrittenAt != 0, hasFirstName(line) && !olderFile:
		return false
	case line.ExportedAt != 0 && line.ExportedAt == earlier.ExportedAt: // one read has shown both
		return false
	case line.UpdatedAt == 0: // store version 2 gave no times
		return line.Revision == earlier.Revision || olderFile && line.Revision < earlier.Revision
	case earlier.UpdatedAt == 0:
		return line.Revision == earlier.Revision || line.Revision > earlier.Revision && earliestContent(line) <= earlier.Dated
	}
	existed := earliestUpdate(line) <= earlier.UpdatedAt && earliestContent(line) <= max(earlier.UpdatedAt, earlier.ExportedAt)
	return existed && (earlier.UpdatedAt <= line.UpdatedAt || olderFile)
}

// earliestUpdate is the least updated_at that the line's content can have had. An edit keeps that of the write which it changes.
func earliestUpdate(line *wire.Line) memory.Time {
	return min(earliestContent(line), cmp.Or(line.CreatedAt, line.UpdatedAt))
}

// hasFirstName reports whether a pedigree shows that no re-key had met the line by its export.
func hasFirstName(line *wire.Line) bool {
	p := line.Pedigree
	return p != nil && p.WrittenAt != 0 && !p.Rekeyed
}

// lastUntracedExport goes by the last import if that evidence is missing, as below store floor 4.
func lastUntracedExport(r kv.Reader, place memory.Hash) (at memory.Time, noted bool) {
	var evidence erase.Imported
	if stored := r.Get(layout.Imported(place, erase.UntracedCopies)); stored != nil && codec.Decode(stored, &evidence) == nil {
		return evidence.ExportedAt, true
	}
	var imports erase.Imports
	if stored := r.Get(layout.Imports(place)); stored != nil && codec.Decode(stored, &imports) == nil && imports.Last != 0 {
		at = imports.Last.Add(ClockError)
	}
	return at, false
}

// precedesUntracedCopy reports whether a later file may have brought a line's record under a later name.
func precedesUntracedCopy(r kv.Reader, place memory.Hash, line *wire.Line) bool {
	at, _ := lastUntracedExport(r, place)
	return line.Record != memory.Hash{} && line.ExportedAt < at
}

func (im *Import) noteUntraced(line *wire.Line, imported *erase.Imported) {
	at, noted := lastUntracedExport(im.entry.Batch, im.owner.Place())
	if wasCopy(imported) && !hasFirstName(line) && imported.ExportedAt > at {
		at, noted = imported.ExportedAt, false
	}
	if !noted {
		im.entry.Batch.Set(layout.Imported(im.owner.Place(), erase.UntracedCopies), codec.Append(nil, &erase.Imported{ExportedAt: at}))
	}
}

// wasCopy reports whether evidence is that of a line from another cluster which had not expired.
func wasCopy(earlier *erase.Imported) bool {
	return earlier.Record != memory.Hash{} && earlier.Fate != erase.TooLate
}

// endedContentOf reports whether a copy that fits a line has gone, or is a later write of the line's record and so may have replaced it.
func (e *exposedCopy) endedContentOf(o *barrier.Owner, line *wire.Line) bool {
	if !e.lookedUp && e.SavedAs != 0 {
		if row := o.Row(e.SavedAs); row != nil {
			if live, fate := o.Judge(row); fate == barrier.Alive {
				e.live, e.createdAt = true, live.Header().CreatedAt
			}
		}
	}
	e.lookedUp = true
	return !e.live || e.createdAt == line.CreatedAt && e.UpdatedAt > line.UpdatedAt
}

// Scopes are spread evenly, so the first sampledCopies show if there are far too many.
const sampledCopies = 256

func (im *Import) findExposure() *exposure {
	found, looks := new(exposure), 0
	erasedAt := erase.TimeOf(im.entry.Batch, im.owner.Place(), im.epoch, im.entry.Time)
	if im.imports.First == 0 {
		return found
	}
	for scope, earlier := range erase.AllImported(im.entry.Batch, im.owner.Place(), memory.Hash{}) {
		if looks++; looks > erase.MaxLooks || looks == sampledCopies && scope.Point() < math.MaxUint32/(2*erase.MaxLooks)*sampledCopies {
			return &exposure{tooMany: erasedAt >= im.imports.First}
		}
		if wasCopy(&earlier) {
			found.copies = append(found.copies, exposedCopy{Imported: earlier})
		}
	}
	return found
}

// hasUnknownAncestors reports whether a line names an ancestor that is not live here and was never
// imported, although its owner's records have been here before.
func (im *Import) hasUnknownAncestors(c *candidate) bool {
	if c.Line.Record == (memory.Hash{}) || im.imports.First == 0 && !im.hasBeenHere(c.Line) {
		return false
	}
	return slices.ContainsFunc(c.Ancestors, func(ancestor memory.Source) bool {
		name := ancestor.Of(im.req.Owner)
		_, alive := im.owner.Alive(name)
		return !alive && (im.entry.Erases.LookedTooLong() || im.lastImport(im.entry.Erases.NamesOf(name)) == nil)
	})
}

// mayBeErased is isErased for an erase of any names.
func (im *Import) mayBeErased(c *candidate, written memory.Time) bool {
	line := new(*c.Line)
	line.UpdatedAt = written
	return erase.TimeOf(im.entry.Batch, im.owner.Place(), im.epoch, im.entry.Time) >= im.coveredFrom(line, im.imports.First != 0, im.imports.First)
}
