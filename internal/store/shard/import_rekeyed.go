package shard

import (
	"math"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// Where a line or an earlier copy lacks a pedigree, nothing ties the names together that a
// re-key at its source has given it. But a re-key keeps the times, and they can rule it out.

// An exposure is the copies that the owner has had.
type exposure struct {
	copies  []exposedCopy
	tooMany bool // to look through in one entry, though an erase may have met one; without one, see copySearch
}

type exposedCopy struct {
	erase.Imported
	spared bool // it has been looked up, and is live
}

// mayHaveGoneUnderOtherName reports whether a line whose name has had no import may be of the same record as such a copy, which has gone.
func (im *importing) mayHaveGoneUnderOtherName(c *candidate) bool {
	line := c.Line
	if c.imported != nil || line.Pedigree.WrittenAt != 0 && !line.Pedigree.Rekeyed || len(line.Clusters) > 0 && isRenamedInFile(c, line.Clusters[0]) {
		return false
	}
	if written := earliestContent(line); len(c.names) == 1 && earliestWrite(written) <= memory.Time(im.rules.RevisionBase) && im.mayBeErased(c, written) {
		return true // a restore may have lost the evidence of its copy
	}
	if im.exposed == nil {
		im.exposed = im.findExposure()
	}
	for i := range im.exposed.copies {
		if earlier := &im.exposed.copies[i]; !earlier.spared && mayBeSameRecord(line, &earlier.Imported) {
			if earlier.spared = isStillHere(im.owner, &earlier.Imported); !earlier.spared {
				return true
			}
		}
	}
	return im.exposed.tooMany
}

// mayBeSameRecord leaves two pedigrees to wasSavedElsewhere.
func mayBeSameRecord(line *wire.Line, earlier *erase.Imported) bool {
	switch {
	case line.Pedigree.WrittenAt != 0 && earlier.WrittenAt != 0:
		return false
	case line.ExportedAt != 0 && line.ExportedAt == earlier.ExportedAt: // one read has shown both
		return false
	case earlier.UpdatedAt == 0 || line.UpdatedAt == 0: // store version 2 gave no times
		return earlier.Revision == line.Revision
	}
	return earliestContent(line) <= earlier.UpdatedAt && earlier.UpdatedAt <= line.UpdatedAt
}

// wasCopy reports whether evidence is that of a line from another cluster which had not expired.
func wasCopy(earlier *erase.Imported) bool {
	return earlier.Record != memory.Hash{} && earlier.Fate != erase.TooLate
}

func isStillHere(o *barrier.Owner, earlier *erase.Imported) bool {
	if earlier.SavedAs == 0 {
		return false
	}
	row := o.Row(earlier.SavedAs)
	if row == nil {
		return false
	}
	_, fate := o.Judge(row)
	return fate == barrier.Alive
}

// Scopes are spread evenly, so the first sampledCopies show if there are far too many.
const sampledCopies = 256

func (im *importing) findExposure() *exposure {
	found, looks := new(exposure), 0
	erasedAt := erase.TimeOf(im.batch, im.owner.Place(), im.epoch, im.time)
	if im.imports.First == 0 {
		return found
	}
	for scope, earlier := range erase.AllImported(im.batch, im.owner.Place(), memory.Hash{}) {
		if looks++; looks > maxLooks || looks == sampledCopies && scope.Point() < math.MaxUint32/(2*maxLooks)*sampledCopies {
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
func (im *importing) hasUnknownAncestors(c *candidate) bool {
	if c.Line.Record == (memory.Hash{}) || im.imports.First == 0 && !im.hasBeenHere(c.Line) {
		return false
	}
	return slices.ContainsFunc(c.Ancestors, func(ancestor memory.Source) bool {
		name := ancestor.Of(im.req.Owner)
		_, alive := im.live(name)
		return !alive && (im.looks > maxLooks || im.lastImport(im.namesOf(name)) == nil)
	})
}
