package barrier

import (
	"cmp"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
)

// Save writes the owner's erase state, which Put and the erases change.
func (o *Owner) Save() {
	c := codec.Encoder(o.buffer[:0])
	o.state.Code(&c)
	o.buffer = c.Buffer()
	o.batch.Set(o.keyOfState(o.place), o.buffer)
}

// Put stores a record under the next revision, together with its entry in the
// expiry index. No row may have its name. The record's ExpiresAt is its own
// deadline; Put returns the one that policies leave it. Replaced is the live row
// that it takes over from, or nil. Store version 2 knows neither that nor a TTL.
func (o *Owner) Put(record *memory.Record, lineage Lineage, replaced *Row) (revision uint64, expiresAt memory.Time) {
	row := o.nextRow(record, replaced)
	if expiresAt = o.insert(&row, record, lineage); replaced != nil {
		o.moveDeadline(o.deadline(replaced), expiresAt)
	}
	o.observePut(&row, record)
	return row.revision, expiresAt
}

func (o *Owner) takeRevision() uint64 {
	if o.Strict {
		o.state.Underived = o.state.Underived || o.state.Revision == 0
		o.state.BeginPacking()
	}
	o.state.Revision = max(o.state.Revision, o.RevisionBase) + 1
	return o.state.Revision
}

// nextRow returns a record's row under the next revision, without its content.
func (o *Owner) nextRow(record *memory.Record, replaced *Row) Row {
	row := Row{
		revision:  o.takeRevision(),
		name:      record.Name,
		epoch:     o.state.Epoch,
		createdAt: cmp.Or(record.CreatedAt, o.Now),
		updatedAt: cmp.Or(record.UpdatedAt, o.Now),
		deadline:  record.ExpiresAt,
		renewal:   Renewal{record.RenewedAt, record.TTL},
		pedigree:  encodePedigree(record.Pedigree),
		sharing:   sharingOf(record),
		fresh:     o.Plain,
	}
	if replaced != nil {
		row.first, row.previous = replaced.First(), replaced.revision
		if row.cutAt = replaced.cutAt; o.Whole && o.deadlineOnceListed(&row) < replaced.deadline {
			row.cutAt = o.Now
		}
	}
	if row.sharing != nil {
		row.sharing.lead = o.leadOf(row.name, row.revision)
	}
	if row.updatedAt < o.Now {
		row.movedAt = o.Now // it is imported, and no earlier erase or ended policy has met it
	}
	return row
}

// insert stores a row with its record's content.
func (o *Owner) insert(row *Row, record *memory.Record, lineage Lineage) (expiresAt memory.Time) {
	if record.Unindexed {
		row.flags |= unindexed
	}
	if len(record.Embedding) > 0 {
		row.flags |= hasEmbedding
		o.setBody(embeddingBody, row.revision, record.Embedding)
	}
	o.setValue(row, record.Value)
	return o.list(row, lineage)
}

// list stores a row whose content is in place, and the ways to it.
func (o *Owner) list(row *Row, lineage Lineage) (expiresAt memory.Time) {
	if row.sharing != nil {
		o.join(row)
	}
	expiresAt = o.deadline(row)
	o.setLineage(row, lineage)
	o.schedule(row, expiresAt)
	o.store(row)
	o.link(row)
	return expiresAt
}

// Delete removes a row with all that belongs to it, its quarantined copy included.
func (o *Owner) Delete(row *Row, why Fate) {
	if why == Replaced {
		o.observeEnded(row)
	}
	o.unlist(row)
	if row.flags&valueApart != 0 {
		o.deleteBody(valueBody, row.contentRevision())
	}
	if row.flags&hasEmbedding != 0 {
		o.deleteBody(embeddingBody, row.contentRevision())
	}
	if row.flags&rekeyed != 0 {
		o.countEnded(row, why)
	} else if row.mayHaveCopy() {
		if kept := o.Quarantined(row.revision); kept != nil {
			o.Release(kept, why)
		}
	}
}

// unlist undoes list.
func (o *Owner) unlist(row *Row) {
	if row.sharing != nil {
		o.leave(row)
	}
	if o.remove(row); row.flags&derived != 0 {
		o.countDerived(row)
		o.dropLineage(row)
	}
}

// Reap judges a row, and deletes it if it is dead.
func (o *Owner) Reap(row *Row) (live Live, alive bool) {
	live, fate := o.Judge(row)
	if fate != Alive {
		o.Delete(row, fate)
	}
	return live, fate == Alive
}

func (o *Owner) setValue(row *Row, value []byte) {
	if len(value) > MaxInlineBytes || len(value) > maxKeyedInlineBytes && o.isKeyed(row.revision) {
		o.setBody(valueBody, row.contentRevision(), value)
		row.flags, row.inline = row.flags|valueApart, nil
		return
	}
	if row.flags&valueApart != 0 {
		o.deleteBody(valueBody, row.contentRevision())
	}
	row.flags, row.inline = row.flags&^valueApart, value
}

// RecordErase raises the epoch and leaves the evidence of an erase of this
// scope. Migration counts the open migration, and is zero if none is open.
func (o *Owner) RecordErase(scope memory.Hash, migration uint64) {
	o.state.Record(o.batch, o.place, erase.Evidence{Time: o.Now, Scope: scope}, migration)
}
