package barrier

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/rekey"
)

// A migration moves only rows that map there and back byte for byte. So a moved row is its own
// quarantine: no copy is kept, and whatever ends the record leaves nothing to restore.

// LeftOut counts the moved rows whose record died while their migration was open.
type LeftOut struct{ Erased, Expired uint64 }

func (l *LeftOut) count(fate Fate) {
	switch fate {
	case Erased:
		l.Erased++
	case Expired:
		l.Expired++
	case Alive, Replaced:
	}
}

// LeftOut returns the counts of this View's edits.
func (v *View) LeftOut() LeftOut { return v.leftOut }

// MoveRows is a Visit of a Selection, in which rows may Move.
func (o *Owner) MoveRows(rows Selection, from uint64, visit func(*Row)) (next uint64) {
	before := o.state.Moved
	if next = o.Visit(o.Selected(rows, from), visit); o.state.Moved != before {
		o.Save()
	}
	o.batch.Rewritten(o.place, next == 0 && o.state.Moved.By == len(o.Names.renames))
	return next
}

// Move stores the record under its twin, which is on the given side. It keeps its epoch, revision,
// deadline and times, and its value if that is nil.
func (l Live) Move(twin memory.Name, side rekey.Side, value []byte) {
	o, row := l.owner, *l.row
	if moved := o.moved(); side == rekey.New {
		moved.Rows++
	} else if l.Moved() {
		moved.Drop()
	}
	o.unlink(&row)
	row.name, row.movedAt = twin, o.Now
	if row.flags |= rekeyed; value != nil {
		o.setValue(&row, value)
	}
	switch {
	case o.isKeyed(row.revision):
		o.store(&row)
		o.link(&row)
	case row.due == 0 && o.bucket(&row, l.expiresAt) != 0: // its value has outgrown it, so it needs a sweep
		o.reschedule(&row, l.expiresAt)
	default:
		o.batch.RewriteRow(o.place, row.stored, o.pack(&row))
	}
}

// Moved reports whether a migration has moved the record since it was written.
func (l Live) Moved() bool { return l.row.flags&rekeyed != 0 }

// moved is the owner's count for the open migration.
func (o *Owner) moved() *erase.Moved {
	if by := len(o.Names.renames); o.state.Moved.By != by {
		o.state.BeginPacking()
		o.state.Moved = erase.Moved{By: by}
	}
	return &o.state.Moved
}

// countEnded follows the end of a row that has the flag rekeyed.
func (o *Owner) countEnded(row *Row, fate Fate) {
	if open := o.Names.Open(); open != nil && open.Side(row.name) == rekey.New {
		o.leftOut.count(fate)
		o.moved().Drop()
		o.Save()
	}
}

// CountLapsed follows the restore of an owner's last row. Moved rows that have
// neither come back nor been deleted have lapsed.
func (o *Owner) CountLapsed() {
	if moved := &o.state.Moved; moved.By == len(o.Names.renames) && moved.Rows > 0 {
		o.leftOut.Expired, moved.Rows = o.leftOut.Expired+moved.Rows, 0
		o.Save()
	}
}
