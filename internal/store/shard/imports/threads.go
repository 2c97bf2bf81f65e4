package imports

import (
	"cmp"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// The rule for threads, from store version 6 on. Every move of a thread's deadline is a dated word, and the
// thread has the deadline of the latest. A line with a later word moves the whole thread, and may end it.
// Any other takes the thread's deadline in place of its own. Only an end of the thread keeps lines out.

var (
	errThreadEnded = memory.Errorf(memory.Conflict, "since this line was put, its thread may have ended here by a deadline that a write here gave it; "+
		"to import it as a new write, remove its origin and its times")
	errThreadWentOn = memory.Errorf(memory.Conflict, "this line's deadline, or a later one of its thread, has passed, but the thread has gone on, perhaps with it; export anew, and import that file")
	errCloseWords   = memory.Errorf(memory.Conflict, "this line got its deadline within 2 s of a write here that gave another, so the clocks cannot tell which came last; "+
		"touch the memory in the cluster whose deadline is to count, and export anew")
)

func refreshedAt(line *wire.Line) memory.Time { return max(line.UpdatedAt, line.RenewedAt) }

func (c *candidate) word() erase.Word {
	return erase.Word{At: refreshedAt(c.Line), Deadline: c.Lifetime.Deadline}
}

// findThread finds that of the live record if the line is of its content, or else the one that the line names.
func (im *Import) findThread(c *candidate, isLiveContent bool) {
	switch {
	case !im.whole:
	case isLiveContent && c.live.Moves() != nil:
		c.thread = im.threadOf(*c.live.Moves(), im.entry.Time)
	case !isLiveContent && c.ExpiresWith != nil:
		c.thread = im.threadNamedBy(c)
	}
}

func (im *Import) threadNamedBy(c *candidate) *thread {
	return im.threadOf(im.owner.Threads().Origin(c.names[0], *c.ExpiresWith), im.entry.Time)
}

// isMovedBy reports whether a line's word is the latest. So is the last one itself if a restore has left the thread less.
func (t *thread) isMovedBy(word erase.Word) bool {
	if t.Here { // a line that may precede it, and says the same, leaves it the last
		return word.At > t.Last.At.Add(ClockError) || mayPrecede(word, t.Last)
	}
	return word.At > t.Last.At || word.At == t.Last.At && (!t.live || word == t.Last && word.Deadline > t.deadline)
}

// mayPrecede reports whether a word that is dated after a write here may have come before it, and says otherwise.
func mayPrecede(word, here erase.Word) bool {
	apart := max(word.Deadline, here.Deadline).Add(-ClockError) > min(word.Deadline, here.Deadline)
	return apart && word.At > here.At && word.At <= here.At.Add(ClockError)
}

// goesOnFrom reports whether the thread lives, with lines that were put before a word's deadline.
func (t *thread) goesOnFrom(word erase.Word) bool { return t.Since != 0 && t.Since < word.Deadline }

// judgeLiveInThread makes a touch of a line of the live content, if it shows one or moves the thread.
func (im *Import) judgeLiveInThread(c *candidate) (wire.Verdict, *memory.Error) {
	t, word, held := c.thread, c.word(), c.live.Header()
	updatedAt := max(held.UpdatedAt, cmp.Or(c.imported, new(erase.Imported)).UpdatedAt)
	switch moves := t.isMovedBy(word); {
	case !moves && c.Line.UpdatedAt < updatedAt:
		return wire.LineChanged, nil
	case !im.hasSameBytes(c, c.live), word.At == t.Last.At && !t.Here && word != t.Last && !t.inferred:
		return "", errForeignEdit
	case moves, c.Line.UpdatedAt > updatedAt:
		im.makeTouch(c)
		c.renews = c.Line.UpdatedAt <= updatedAt
		c.Line.UpdatedAt = max(c.Line.UpdatedAt, held.UpdatedAt)
		return wire.LineSaved, nil
	}
	c.found = held
	return wire.LineUnchanged, nil
}

// judgeInThread amends the verdict by name, and gives the line the deadline that its thread is to have.
func (im *Import) judgeInThread(c *candidate, word erase.Word, verdict wire.Verdict, refusal *memory.Error) (wire.Verdict, *memory.Error) {
	t, comes := c.thread, verdict == wire.LineSaved && c.bringsContent()
	if comes || verdict == wire.LineChanged && c.ranOutHere() {
		if verdict, refusal := im.judgeByEnds(c, word); verdict != wire.LineSaved {
			if refusal != nil && t.goesOnFrom(word) {
				c.Lifetime.Deadline = t.deadline // so that it does not pass for expired
			}
			return verdict, refusal
		}
	}
	switch {
	case verdict == wire.LineChanged, verdict == wire.LineErased:
	case t.isMovedBy(word):
		if t.Here && t.Last.Deadline > im.entry.Time && mayPrecede(word, t.Last) {
			c.Lifetime.Deadline = t.Last.Deadline
			return "", errCloseWords
		}
		if c.moves = word; t.live {
			if t.renewal.At > word.At { // a read here has renewed it since
				c.Lifetime.Deadline = max(word.Deadline, t.deadline)
			}
			c.Line.RenewedAt = max(c.Line.RenewedAt, t.renewal.At+1)
		}
	case !t.live:
		c.Lifetime.Deadline = min(word.Deadline, t.Last.Deadline)
	case word.Deadline > im.entry.Time, t.goesOnFrom(word), !c.bringsContent():
		c.Lifetime.Deadline, c.Line.RenewedAt, c.Line.Renewal = t.deadline, t.renewal.At, t.renewal.TTL
		if comes && word.Deadline <= min(t.Last.At, im.entry.Time) {
			return "", errThreadWentOn
		}
	}
	return verdict, refusal
}

// judgeByEnds saves content unless an end of its thread has taken it, or would have.
func (im *Import) judgeByEnds(c *candidate, word erase.Word) (wire.Verdict, *memory.Error) {
	put, _ := c.Line.PutBetween(im.entry.Time)
	put = earliestWrite(min(put, c.Line.UpdatedAt))
	t, ranOut := c.thread, c.ranOutHere()
	isNew := !ranOut && earliestWrite(t.Lapsed) > memory.Time(im.rules.RevisionBase) // or a restore may have lost its import
	switch {
	case ranOut && (put <= t.cut || put <= t.Ended && c.imported.SavedAs > im.rules.RevisionBase):
		return wire.LineChanged, nil
	case put <= t.Ended, put <= t.cut && im.rules.RevisionBase != 0:
		return "", errThreadEnded
	case word.At > t.Lapsed && (!ranOut || c.imported.SavedAs != 0 || c.isKeptAlive()): // or it has been skipped as expired
	case isNew && (word.At == t.Lapsed || t.Since != 0 && t.Since <= t.Lapsed): // others have outlived that word
	case t.goesOnFrom(word):
		return "", errThreadWentOn
	default:
		return wire.LineChanged, nil
	}
	return wire.LineSaved, nil
}

// ranOutHere reports whether the line's content has been here, and has gone with no other in its place.
func (c *candidate) ranOutHere() bool {
	last := c.imported
	return !c.alive && last != nil && (last.Fate == erase.LeftAlone || last.Fate == erase.Touched) && last.WrittenAt == knownPut(c.Line)
}

// noteInThread follows a line that was taken.
func (im *Import) noteInThread(c *candidate) {
	t, now := c.thread, im.entry.Time
	ends := c.Lifetime.Deadline <= now
	if c.latest && !ends { // a policy has ended this line alone
		return
	}
	if c.moves.At != 0 && (c.moves != t.Last || t.Here) {
		if ends && t.live {
			im.entry.Notes.Lifetime(t.scope, now)
			im.owner.EndShared(t.origin)
		}
		im.entry.Notes.Word(t.scope, c.moves, false)
		t.Hear(c.moves, false)
	} else if t.Here && t.Since == 0 && !ends && c.Lifetime.Deadline != memory.UntilErased {
		im.entry.Notes.Word(t.scope, erase.Word{At: t.Last.At, Deadline: c.Lifetime.Deadline}, true) // which may be sooner than the lines' own
	}
	if put := writtenAt(c.Line); !ends {
		t.Since = min(cmp.Or(t.Since, put), put)
	}
	im.storeWords(im.entry.Batch, t)
}

// putOwn applies an edit of this cluster's own line. If that moves a thread, it is a word that is given here and now.
func (im *Import) putOwn(c *candidate, result *wire.Result) *memory.Error {
	if t := im.threadEditedBy(c); t != nil {
		c.Line.RenewedAt = max(c.Line.RenewedAt, t.renewal.At+1) // which outdates the others' lines, and has no policy count anew
		t.Hear(erase.Word{At: im.entry.Time, Deadline: c.Lifetime.Deadline}, true)
		im.storeWords(im.entry.Batch, t)
		im.storeSummary()
	}
	return im.entry.Put(&c.Op, result)
}

func (im *Import) threadEditedBy(c *candidate) *thread {
	if !im.whole || c.ExpiresWith == nil || c.Lifetime.Deadline == c.live.OwnDeadline() {
		return nil
	}
	return im.threadNamedBy(c)
}
