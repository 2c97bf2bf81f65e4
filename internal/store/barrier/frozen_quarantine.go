package barrier

import (
	"iter"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A migration that began below store floor 5 keeps a copy of each moved row in quarantine.

func (r *Row) mayHaveCopy() bool { return r.movedAt != 0 && r.flags&rekeyed == 0 }

// Quarantine keeps a copy of the row where no read looks. The copy holds its
// own value, whatever the size, and shares the row's embedding.
func (l Live) Quarantine() {
	kept := *l.row
	kept.flags, kept.inline = kept.flags&^valueApart, l.Value()
	l.owner.batch.Set(l.owner.key(layout.QuarantinePart, kept.revision), kept.encode())
}

// Quarantined returns the quarantined row with this revision, or nil.
func (o *Owner) Quarantined(revision uint64) *Row { return o.load(layout.QuarantinePart, revision) }

// Kept returns the record's quarantined copy with the lifetime that renewals have since given it, or nil.
func (l Live) Kept() *Row {
	kept := l.owner.Quarantined(l.row.revision)
	if kept != nil && l.owner.Plain {
		kept.renewal, kept.deadline = l.row.renewal, l.row.deadline
	}
	return kept
}

// Quarantine yields the quarantined rows, from the given revision down.
func (o *Owner) Quarantine(from uint64) iter.Seq[*Row] { return o.scan(layout.QuarantinePart, from, 0) }

// Release deletes a quarantined row whose record has met the given fate.
func (o *Owner) Release(kept *Row, fate Fate) {
	o.batch.Delete(o.key(layout.QuarantinePart, kept.revision))
	o.leftOut.count(fate)
}

// Rename stores the record under another name and layout. It keeps its epoch,
// revision, deadline and times.
func (l Live) Rename(name memory.Name, value []byte) {
	o, row := l.owner, *l.row
	o.unlink(&row)
	row.name, row.movedAt = name, o.Now
	if o.setValue(&row, value); row.due == 0 && !o.isKeyed(row.revision) {
		o.schedule(&row, l.expiresAt) // it can no longer just lapse
	}
	o.store(&row)
	o.link(&row)
}
