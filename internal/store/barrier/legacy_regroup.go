package barrier

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// Store version 5 chose a put's lifetime by its key too, so a row may have one that the puts into its thread
// no longer move, or that another thread's do. One pass brings such rows into their threads. It ends none
// sooner, and prolongs one only as a write to its thread has asked since the pass began.

// Regroup is that pass, from a revision down. It tells of each row that it has changed, and returns what Visit does.
func (o *Owner) Regroup(from uint64, began memory.Time, changed func(before, after Live)) (next uint64) {
	wentByKeys := o.Threads().WentByKeys()
	return o.visitShared(from, func(row *Row, live Live) {
		after := *row
		homes := live.homes()
		switch at := slices.IndexFunc(homes, func(home memory.Namespace) bool { return o.takesIn(o.lifetime(home), row, began) }); {
		case at >= 0:
			o.moveTo(homes[at], &after)
		case live.SharesForeign():
			o.unshare(&after)
		case wentByKeys: // so that takesIn finds it, should its lifetime end during the pass
			o.batch.Set(layout.Descendant(o.place, o.lifetime(row.sharing.origin).scope, row.revision), nil)
			return
		default:
			o.Skip()
			return
		}
		changed(live, Live{owner: o, row: &after})
		o.reschedule(&after, o.deadline(&after))
		o.observeAmended(after.revision, &after)
	})
}

// visitShared is Visit for the live rows that share a lifetime.
func (o *Owner) visitShared(from uint64, visit func(*Row, Live)) (next uint64) {
	return o.Visit(o.All(from), func(row *Row) {
		if row.sharing == nil {
			o.Skip()
		} else if live, alive := o.Reap(row); alive {
			visit(row, live)
		}
	})
}

// home returns the origin of the lifetime that the row should have in place of its own.
func (l Live) home() (_ memory.Namespace, has bool) {
	return l.owner.Threads().Home(l.row.name, l.row.sharing.origin)
}

// TouchedWith returns the lifetime that a touch gives the record, or nil for its own. Like a put, it mends the record.
func (l Live) TouchedWith() *memory.Namespace {
	if l.owner.Whole && l.row.sharing != nil {
		if home, has := l.home(); has {
			return &home
		}
	}
	return l.Moves()
}

// CopiedWith returns the lifetime that a copy of the record is to have. That is its thread's once a write has given the two one deadline.
func (l Live) CopiedWith() *memory.Namespace {
	if o := l.owner; o.Whole && l.row.sharing != nil && o.Threads().WentByKeys() {
		if home, has := l.home(); has && l.isInPartOf(home) && o.lifetime(home).isThatOf(l.row) {
			return &home
		}
	}
	return l.ExpiresWith()
}

func (s *sharedLifetime) isThatOf(row *Row) bool {
	return s.deadline == row.deadline && s.renewal.At == row.refreshedAt()
}

// RenewParts follows a Renew that has moved a lifetime. The parts of that thread which had the same deadline go along, and are returned.
func (l Live) RenewParts() []memory.Namespace {
	o, home := l.owner, *l.TouchedWith()
	parts := o.Threads().Parts(l.row.name, home)
	if len(parts) == 0 {
		return nil
	}
	parts = slices.DeleteFunc(append(parts, home), func(part memory.Namespace) bool { return l.Shares(&part) || o.SharedDeadline(part) != l.row.deadline })
	for _, part := range parts {
		o.MovePart(part, l.row.sharing.origin)
	}
	return parts
}

// homes returns the lifetimes that the row had better have, the best first. It needs no spare if its own can serve as a part.
func (l Live) homes() []memory.Namespace {
	threads := l.owner.Threads()
	switch home, has := l.home(); {
	case !has:
		return nil
	case l.isInPartOf(home):
		return []memory.Namespace{home}
	default:
		return append([]memory.Namespace{home}, threads.Spares(home)...)
	}
}

func (l Live) isInPartOf(home memory.Namespace) bool {
	return !l.SharesForeign() && slices.Contains(l.owner.Threads().Parts(l.row.name, home), l.row.sharing.origin)
}

// MovePart gives a live part of a thread the lifetime that a write has just given that thread.
func (o *Owner) MovePart(part, home memory.Namespace) {
	given, s := *o.lifetime(home), o.lifetime(part)
	o.moveLifetime(s, given.deadline, given.renewal)
	o.storeLifetime(s)
}

// takesIn reports whether a row can join a lifetime. That must not reach back over rows with which it has ended.
// The pass has deleted or listed those that it met, and any newer one was listed when it was put.
func (o *Owner) takesIn(s *sharedLifetime, row *Row, began memory.Time) bool {
	lastEnded := Newest
	if s.deadline > o.Now {
		prolonged := s.deadline >= row.deadline && s.renewal.At > max(began, row.refreshedAt())
		if lastEnded = s.first - 1; !s.isThatOf(row) && !prolonged {
			return false
		}
	}
	for range o.listedRows([]memory.Hash{s.scope}, lastEnded, row.revision) {
		return false
	}
	return true
}

// moveTo has a row share another lifetime. The caller stores it.
func (o *Owner) moveTo(origin memory.Namespace, row *Row) {
	o.leave(row)
	if s := o.lifetime(origin); s.due != 0 && s.deadline > o.Now { // its entry goes by its first revision
		o.scheduleLifetime(s, 0)
		s.first = min(s.first, row.revision)
		o.scheduleLifetime(s, dueAt(s.renewal.At, s.deadline))
	}
	if len(o.lifetime(origin).pauses) > 0 {
		row.movedAt = o.Now // it has just been judged alive, and was in none of them
	}
	row.sharing = &sharing{origin: origin, lead: row.sharing.lead}
	o.join(row)
}
