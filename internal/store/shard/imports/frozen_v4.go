package imports

import (
	"cmp"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// The files named frozen apply the lines that were logged below store floor 5,
// and must keep their effect. Today's rule is in mirror.go.
//
// The rule of store version 4. Content comes in once: if it has never been here, is newer than
// all that is known under its name, and no erase has followed its put. After that, its
// lines can only move its deadline. A line that has expired applies like any other, and
// so ends what it replaces. One that cannot be told from a wrong one is refused.

const orForce = "; to import it as a write of its updated_at, remove its origin"

var (
	errOtherName      = memory.Errorf(memory.Conflict, "the memory may have been here under another name, and have been erased or have expired; re-key this cluster as the other was"+orForce)
	errOtherAncestors = memory.Errorf(memory.Conflict, "its ancestors may have been re-keyed, and erases here would know them by other names; re-key this cluster as the other was"+orForce)
	errUnknownEnd     = memory.Errorf(memory.Conflict, "the memory has gone from here, and since policies have changed or the cluster was upgraded or restored, more than its deadline may have ended it; "+
		"to import it as a new write, remove its origin and its times")
)

// judgeAsVersion4 returns a copy's verdict, or refuses it.
func (im *Import) judgeAsVersion4(c *candidate) (wire.Verdict, *memory.Error) {
	im.identify(c)
	c.live, c.alive = im.owner.Alive(c.names[0])
	if c.ours {
		return im.judgeOwn(c)
	}
	verdict, refusal := im.judgeForeign(c)
	return im.judgeLifetime(c, verdict, refusal)
}

// judgeForeign judges any other copy, as if it had not expired.
func (im *Import) judgeForeign(c *candidate) (wire.Verdict, *memory.Error) {
	strangeAncestors := im.hasStrangeAncestors(c)
	beenHere, line := im.adoptPedigree(c), c.Line
	if c.alive && im.holdsContent(c) {
		verdict, refusal := im.judgeDeadline(c)
		if verdict == wire.LineSaved && strangeAncestors && !(barrier.Lineage{Ancestors: im.originsOf(c.Ancestors)}).Includes(c.live.Lineage()) {
			return "", errOtherAncestors
		}
		return verdict, refusal
	}
	written := min(writtenAt(line), line.UpdatedAt) // an edit is later than the write that it changes
	switch {
	case im.isErased(c, written):
		return wire.LineErased, nil
	case line.Former.Imported >= earliestWrite(written), c.alive && !im.isNewerThanLive(c):
		return wire.LineChanged, nil
	case im.wasPutHere(c) && !c.hadDeadlineFromLine():
		return wire.LineChanged, nil
	case strangeAncestors && im.mayBeErased(c, written):
		return "", errOtherAncestors
	case c.wasSeen():
		return im.judgeSequel(c)
	case beenHere, im.wasSavedElsewhere(c), im.mayHaveGoneUnderOtherName(c):
		return "", errOtherName
	case im.cameUnderOtherName(c):
		return "", errLaterOwner
	case im.mayBeOlderContent(c):
		return "", errNoPedigree
	}
	return wire.LineSaved, nil
}

// wasPutHere reports whether the line's content was put under its name here, or is an edit of such content that has gone.
func (im *Import) wasPutHere(c *candidate) bool {
	p := c.Line.Pedigree
	return p.Record == im.pedigreeRecord(c.names[0]) || c.returned && (!c.alive || p.WrittenAt == 0)
}

// hadDeadlineFromLine reports whether the last line that applied under the name had this very content or, without a pedigree, this write.
func (c *candidate) hadDeadlineFromLine() bool {
	last, written := c.imported, c.Line.Pedigree.WrittenAt
	return last != nil && (written != 0 && last.WrittenAt == written || written == 0 && last.UpdatedAt == c.Line.UpdatedAt)
}

// holdsContent reports whether the live record has the line's content, or may have but for an edit.
func (im *Import) holdsContent(c *candidate) bool {
	held := im.pedigreeOf(c.live)
	if held.WrittenAt != 0 && c.Line.Pedigree.WrittenAt != 0 {
		if held.WrittenAt != c.Line.Pedigree.WrittenAt {
			return false
		}
		held.Record = cmp.Or(held.Record, im.pedigreeRecord(c.names[0])) // a row that a line has saved names it
		c.Line.Pedigree = held
		return true
	}
	updatedAt, sameWrite := c.live.Header().UpdatedAt, im.isSameWrite(c, c.live)
	if im.hasSameBytes(c, c.live) {
		return sameWrite || earliestContent(c.Line) <= updatedAt
	}
	// If one is an edit of the other, only the order of a source's revisions can tell which.
	return (sameWrite || c.Line.UpdatedAt == updatedAt) && !c.followsLive()
}

// followsLast reports whether the line is a later revision of the last one's record.
func (c *candidate) followsLast() bool {
	return c.hasSameSource() && c.Line.Revision > c.imported.Revision && c.Line.UpdatedAt >= c.imported.UpdatedAt
}

// followsLive reports whether the line is a later revision of what the live record is a copy of.
func (c *candidate) followsLive() bool { return c.isIntact() && c.followsLast() }

// isNewerThanLive gives a line the benefit of the doubt where a pedigree is missing.
func (im *Import) isNewerThanLive(c *candidate) bool {
	live := c.live.Header()
	return c.followsLive() || c.Line.UpdatedAt >= live.UpdatedAt && writtenAt(c.Line) > cmp.Or(im.pedigreeOf(c.live).WrittenAt, live.CreatedAt)
}

// wasSeen reports whether the last line under the name had this content, or later content.
func (c *candidate) wasSeen() bool {
	last, written := c.imported, c.Line.Pedigree.WrittenAt
	switch {
	case last == nil:
		return false
	case c.Line.UpdatedAt < last.UpdatedAt:
		return true
	case written == 0:
		return c.wasSaved()
	case last.WrittenAt == 0 && !c.alive: // that line may have had an edit, which keeps updated_at
		return written <= max(last.UpdatedAt, last.ExportedAt)
	}
	return written <= cmp.Or(last.WrittenAt, last.UpdatedAt)
}

// wasSavedElsewhere reports whether the content has come before, under a name that its source has re-keyed since.
func (im *Import) wasSavedElsewhere(c *candidate) bool {
	p := c.Line.Pedigree
	before := im.importedAs(p.Record)
	return before != nil && p.WrittenAt <= before.UpdatedAt
}

// judgeDeadline lets a later touch or renewal of the live content move its deadline.
func (im *Import) judgeDeadline(c *candidate) (wire.Verdict, *memory.Error) {
	line, live := c.Line, c.live
	updatedAt, renewedAt := live.Header().UpdatedAt, live.RenewedAt()
	if last := c.imported; c.isIntact() && (last.UpdatedAt != 0 || line.UpdatedAt == 0) {
		updatedAt = last.UpdatedAt // which may be ahead of this cluster's clock
	} else if last != nil {
		updatedAt = max(updatedAt, last.UpdatedAt) // a restore may have lost a touch
	}
	moves, longer := c.Lifetime.Deadline != live.OwnDeadline(), c.Lifetime.Deadline > live.OwnDeadline()
	current := max(line.UpdatedAt, line.RenewedAt) >= renewedAt // or a renewal here has followed it
	switch {
	case c.hasSameSource() && line.Revision < c.imported.Revision && line.UpdatedAt <= updatedAt, line.UpdatedAt < updatedAt && !im.isSameWrite(c, live):
		return wire.LineChanged, nil
	case !im.hasSameBytes(c, live):
		return "", errForeignEdit
	case line.UpdatedAt > updatedAt && (current || longer), // a touch
		line.UpdatedAt == updatedAt && line.RenewedAt > renewedAt && longer, // a renewal
		c.followsLive() && current && moves:                                 // an edit of the deadline, or a touch in store version 2
		if im.isErased(c, line.UpdatedAt) {
			return wire.LineErased, nil
		}
		if !current {
			line.RenewedAt = renewedAt // policies go on counting from it
		}
		return wire.LineSaved, nil
	case moves && line.UpdatedAt != 0 && line.RenewedAt == renewedAt && c.isIntact() && live.Revision() > im.rules.RevisionBase:
		return "", errForeignEdit
	}
	c.found = live.Header()
	return wire.LineUnchanged, nil
}

// judgeSequel lets content back in whose copy ran out here while its source kept it alive.
func (im *Import) judgeSequel(c *candidate) (wire.Verdict, *memory.Error) {
	line, last := c.Line, c.imported
	switch {
	case c.alive, writtenAt(line) < last.WrittenAt, last.Fate == erase.Rewritten:
		return wire.LineChanged, nil
	case last.Fate == erase.TooLate && line.UpdatedAt == last.UpdatedAt && line.RenewedAt >= last.RenewedAt && line.Revision >= last.Revision:
		return wire.LineSaved, nil // as when its deadline has been edited
	case !c.isLaterThanLast():
		return wire.LineChanged, nil
	case !im.ranOut(last) || min(line.Pedigree.WrittenAt, last.WrittenAt) == 0 && !c.hasSameSource():
		return "", errUnknownEnd
	case im.mayHaveGoneUnderOtherName(c):
		return "", errOtherName
	}
	return wire.LineSaved, nil
}

// isLaterThanLast reports whether the line has been written, edited or renewed since the last one under its name.
func (c *candidate) isLaterThanLast() bool {
	line, last := c.Line, c.imported
	renewedAt := last.RenewedAt
	if last.Fate == erase.Untracked && c.hasSameSource() {
		renewedAt = last.ExportedAt
	}
	return line.UpdatedAt > last.UpdatedAt || line.UpdatedAt == last.UpdatedAt && (line.RenewedAt > renewedAt || c.followsLast())
}

// ranOut reports whether nothing but its own lifetime can have ended a line's record, if no erase has.
func (im *Import) ranOut(last *erase.Imported) bool {
	restored := last.SavedAs != 0 && last.SavedAs <= im.rules.RevisionBase
	return last.Fate == erase.TooLate || last.Fate == erase.LeftAlone && last.Policies == im.rules.PolicyRevision && !restored
}
