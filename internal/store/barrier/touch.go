package barrier

import (
	"cmp"

	"github.com/lanternway/lethe/internal/base/memory"
)

// contentRevision is the one under which the row's large value and its embedding lie.
func (r *Row) contentRevision() uint64 { return cmp.Or(r.contentAt, r.revision) }

// Touch is Delete and Put for a record that gets a new deadline, from store version 5 on. What lies
// apart from the row is neither read nor written: the new row takes it over where it is. The record
// has a Value only if a re-key has changed that.
func (l Live) Touch(record *memory.Record, lineage Lineage) (revision uint64, expiresAt memory.Time) {
	o, old := l.owner, l.row
	o.unlist(old)
	if old.flags&rekeyed != 0 {
		o.countEnded(old, Replaced)
	} else if old.mayHaveCopy() {
		o.Release(old, Replaced)
	}
	row := o.nextRow(record, old)
	row.flags, row.inline = old.flags&(valueApart|hasEmbedding|unindexed), old.inline
	if row.flags&(valueApart|hasEmbedding) != 0 {
		row.contentAt = old.contentRevision()
	}
	if record.Value != nil {
		o.setValue(&row, record.Value)
	}
	expiresAt = o.list(&row, lineage)
	o.moveDeadline(l.expiresAt, expiresAt)
	o.observeAmended(old.revision, &row)
	return row.revision, expiresAt
}
