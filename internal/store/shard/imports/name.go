package imports

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// A copy is judged by its name: against erases, policies, the live memory and the last line that
// was taken there. Content comes in if it is newer than all of those. After that, its lines only
// move its deadline. Where a missing pedigree leaves that open, the line is refused, never skipped.

var (
	errMayBeOlder = memory.Errorf(memory.Conflict, "nothing shows that this line is newer than what has been erased, ended or replaced here under its name, "+
		"as it was written below store floor 4 or this cluster was restored; to import it as a write of its updated_at, remove its origin")
	errMayBeHidden = memory.Errorf(memory.Conflict, "the memory has gone from here, and since policies have changed or the cluster was restored, more than its deadline may have ended it; "+
		"to import it as a new write, remove its origin and its times")
)

// judgeByName is right wherever a name has always meant the same memory.
func (im *Import) judgeByName(c *candidate) (wire.Verdict, *memory.Error) {
	line := c.Line
	c.imported = im.lastTaken(c.names)
	isLive := c.alive && im.isLiveContent(c)
	if im.findThread(c, isLive); isLive && c.thread != nil {
		return im.judgeLiveInThread(c)
	} else if isLive {
		return im.judgeNewDeadline(c)
	}
	earliest, latest := line.PutBetween(im.entry.Time)
	earliest, latest = min(earliest, line.UpdatedAt), min(latest, line.UpdatedAt) // an edit goes with the write that it changes
	switch taken := c.wasTaken(); {
	case latest != 0 && im.isErased(c, latest), taken && im.isErased(c, earliest):
		return wire.LineErased, nil
	case taken, im.isOurContent(c), im.endedWithOthers(c, earliest), latest != 0 && line.Former.Imported >= earliestWrite(latest):
		return wire.LineChanged, nil
	}
	verdict, refusal := im.judgeAge(c)
	if verdict != wire.LineSaved {
		return verdict, refusal
	}
	if im.isErased(c, earliest) || line.Former.Imported >= earliestWrite(earliest) || line.Pedigree == nil && im.mayHaveExported(c) {
		return "", errMayBeOlder
	}
	if im.mayHaveBeenHidden(c, max(earliest, 1)) && (line.UpdatedAt == 0 || !im.isCapped(c)) {
		return "", errMayBeHidden
	}
	return im.judgeEarlyErases(c, earliest, latest)
}

// judgeAge saves content that is newer than all that is known under its name.
func (im *Import) judgeAge(c *candidate) (wire.Verdict, *memory.Error) {
	line, last := c.Line, cmp.Or(c.imported, new(erase.Imported))
	earliest, latest := line.PutBetween(im.entry.Time)
	surely, perhaps := last.WrittenAt, latestPut(last) // when the newest content here was put
	if c.alive && !c.isIntact() {
		written := im.pedigreeOf(c.live).WrittenAt
		surely, perhaps = max(surely, written), max(perhaps, cmp.Or(written, c.live.Header().UpdatedAt))
	}
	switch {
	case earliest > perhaps, c.imported == nil && !c.alive:
	case c.isIntact() && c.isNextOfSource() && line.Pedigree == nil && last.WrittenAt == 0 && len(line.Clusters) <= 1: // its source has rewritten it
	case last.Fate == erase.TooLate && !c.alive && c.isSameLine(): // it has never been live here, and its deadline may have been edited
	case c.isKeptAlive():
		if restored := last.SavedAs != 0 && last.SavedAs <= im.rules.RevisionBase; restored || !im.rules.PoliciesAreAsIn(last.Policies) {
			return "", errMayBeHidden
		}
	case latest <= surely, line.Record == memory.Hash{}:
		return wire.LineChanged, nil
	default:
		return "", errMayBeOlder
	}
	return wire.LineSaved, nil
}

// knownPut is when a line's content was put, or zero if only a pedigree could tell.
func knownPut(line *wire.Line) memory.Time {
	if line.Pedigree == nil && line.Record != (memory.Hash{}) {
		return 0
	}
	return writtenAt(line)
}

// latestPut is when the content of a line that was taken was put, at the latest.
func latestPut(taken *erase.Imported) memory.Time {
	return cmp.Or(taken.WrittenAt, taken.UpdatedAt, taken.Dated)
}

// lastTaken returns the evidence of the newest content that lines have brought under any of the names, or nil.
func (im *Import) lastTaken(names []memory.Name) (last *erase.Imported) {
	for i := 0; i < len(names) && im.imports.First != 0; i++ {
		found := im.takenAs(im.entry.Erases.Scope(names[i].Namespace, names[i].Key))
		if found != nil && (last == nil || latestPut(found) > latestPut(last) || latestPut(found) == latestPut(last) && found.IsAfter(last)) {
			last = found
		}
	}
	return last
}

// takenAs spares an owner's first import a look in the store for each line.
func (im *Import) takenAs(scope memory.Hash) *erase.Imported {
	if im.allScopes != nil && !im.allScopes[scope] {
		return nil
	}
	return im.importedAs(scope)
}

// isOfLastSource reports whether the last line was read from the same record, which both clusters may have re-keyed since.
func (c *candidate) isOfLastSource() bool {
	last := c.imported
	return last != nil && last.Record != memory.Hash{} && (last.Record == c.Line.Record ||
		c.mirrored && slices.ContainsFunc(c.names, func(name memory.Name) bool { return c.Line.IsOf(name, last.Record) }))
}

func (c *candidate) isNextOfSource() bool {
	return c.isOfLastSource() && c.Line.Revision > c.imported.Revision
}

func (c *candidate) isSameLine() bool {
	last := c.imported
	return last != nil && c.Line.Record == last.Record && c.Line.Revision == last.Revision && c.Line.UpdatedAt == last.UpdatedAt && c.Line.RenewedAt == last.RenewedAt
}

// wasTaken reports whether this line, or a later one of its record, has been live here or ended what was.
func (c *candidate) wasTaken() bool {
	line, last := c.Line, c.imported
	switch {
	case !c.isOfLastSource(), c.isNextOfSource(), last.Fate == erase.TooLate && c.isSameLine():
		return false
	case line.UpdatedAt == 0:
		return line.Revision == last.Revision
	}
	return line.UpdatedAt <= last.UpdatedAt && writtenAt(line) <= latestPut(last) && line.RenewedAt <= max(last.RenewedAt, last.ExportedAt)
}

// isOurContent reports whether the line's content was put in this cluster, or is an edit of such content that has gone.
func (im *Import) isOurContent(c *candidate) bool {
	p := c.Line.Pedigree
	return c.returned && !c.alive || c.mirrored && p != nil && p.Been[len(p.Been)-1] == im.here
}

// isKeptAlive reports whether the last line's content ran out here, while its source has touched or renewed it.
func (c *candidate) isKeptAlive() bool {
	line, last := c.Line, c.imported
	return !c.alive && last != nil && last.Fate != erase.Rewritten && (last.Fate != erase.Touched || c.thread != nil) &&
		last.WrittenAt != 0 && last.WrittenAt == knownPut(line) &&
		(line.UpdatedAt > last.UpdatedAt || line.UpdatedAt == last.UpdatedAt && (line.RenewedAt > last.RenewedAt || c.isNextOfSource()))
}

// isLiveContent reports whether the live record has the line's content, but perhaps for an edit of the file.
func (im *Import) isLiveContent(c *candidate) bool {
	if held, written := im.pedigreeOf(c.live).WrittenAt, knownPut(c.Line); held != 0 && written != 0 {
		return held == written
	}
	return c.isIntact() && c.isSameLine() || im.hasSameBytes(c, c.live) && c.live.Lineage().Includes(barrier.Lineage{Ancestors: im.originsOf(c.Ancestors)})
}

// judgeNewDeadline makes a touch of a line that shows a later touch or renewal of the live content.
func (im *Import) judgeNewDeadline(c *candidate) (wire.Verdict, *memory.Error) {
	line, live, last := c.Line, c.live, cmp.Or(c.imported, new(erase.Imported))
	updatedAt := max(live.Header().UpdatedAt, last.UpdatedAt) // which may be ahead of this cluster's clock
	moves, longer := c.Lifetime.Deadline != live.OwnDeadline(), c.Lifetime.Deadline > live.OwnDeadline()
	current := refreshedAt(line) >= live.RenewedAt() // or a renewal here has followed it
	next := c.isIntact() && c.isNextOfSource()
	renewedAt := live.RenewedAt()
	if im.whole {
		renewedAt = max(renewedAt, last.RenewedAt) // likewise
	}
	switch {
	case !next && (line.UpdatedAt != 0 && line.UpdatedAt < cmp.Or(last.UpdatedAt, updatedAt) || !c.isIntact() && line.UpdatedAt < updatedAt):
		return wire.LineChanged, nil
	case !im.hasSameBytes(c, live):
		return "", errForeignEdit
	case refreshedAt(line) > max(updatedAt, renewedAt) && im.mayPrecedeTouch(c):
		return "", errCloseWords
	case line.UpdatedAt > updatedAt && (current || longer), // a touch
		line.UpdatedAt == updatedAt && line.RenewedAt > renewedAt && (longer || moves && live.ExpiresWith() != nil), // a renewal, or another's put
		next && current && moves: // an edit of the deadline, or a touch in store version 2
		im.makeTouch(c)
		c.renews = im.whole && line.UpdatedAt == updatedAt && line.RenewedAt > renewedAt && longer
		return wire.LineSaved, nil
	case moves && im.gaveLiveDeadline(c):
		return "", errForeignEdit
	}
	c.found = live.Header()
	return wire.LineUnchanged, nil
}

// mayPrecedeTouch reports whether only the clocks put the line after a touch here of the live record.
func (im *Import) mayPrecedeTouch(c *candidate) bool {
	touch := erase.Word{At: c.live.Header().UpdatedAt, Deadline: c.live.OwnDeadline()}
	return im.whole && !c.isIntact() && touch.At != im.pedigreeOf(c.live).WrittenAt && mayPrecede(c.word(), touch)
}

// gaveLiveDeadline reports whether the live record has its deadline from this very line.
func (im *Import) gaveLiveDeadline(c *candidate) bool {
	return c.Line.UpdatedAt != 0 && c.isIntact() && c.isSameLine() && c.Line.RenewedAt == c.live.RenewedAt() && c.live.Revision() > im.rules.RevisionBase
}

func (im *Import) makeTouch(c *candidate) {
	c.Kind, c.Ancestors, c.Sources = wire.Touch, nil, nil
	c.Line.Pedigree, c.Line.RenewedAt = im.pedigreeOf(c.live), max(c.Line.RenewedAt, c.live.RenewedAt()) // policies go on counting from that
	c.Line.Pedigree.Imported = true
}
