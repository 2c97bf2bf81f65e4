package barrier

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
)

// This file lets the survivor of a repair take on the erases and deadlines that it has missed.

// AdoptErase is RecordErase for one that was made earlier, so that its receipt holds. It hides no row.
func (o *Owner) AdoptErase(e erase.Evidence, migration uint64) {
	o.state.Record(o.batch, o.place, e, migration)
}

// ErasesBetween is RecentErases up to an epoch.
func (o *Owner) ErasesBetween(after, upTo uint64, from memory.Time) erase.Dossier {
	then := erase.State{Epoch: upTo}
	return then.Recent(o.reader, o.place, after, from)
}

// Outline is Carry without the content.
func (l Live) Outline() Carried {
	record := l.Header()
	record.ExpiresAt, record.ExpiresWith = l.OwnDeadline(), l.ExpiresWith()
	return Carried{record, l.Epoch(), l.Lineage(), l.row.renewal}
}

// CutTo gives the record the deadline of its changed Outline, which is no later than its own. If the outline
// is still in a thread, that is the thread's deadline too. Otherwise the record leaves its thread.
func (l Live) CutTo(outline *Carried) {
	o, row := l.owner, *l.row
	leaves := row.sharing != nil && outline.ExpiresWith == nil
	if outline.ExpiresAt == row.deadline && !leaves {
		return
	}
	if leaves {
		o.unshare(&row)
		l.row = &row // so that its deadline moves no thread
	}
	row.encoded, row.cutAt = nil, o.Now
	row.deadline, row.renewal = outline.ExpiresAt, Renewal{row.refreshedAt(), outline.Renewal.TTL}
	o.state.Shortened = o.takeRevision()
	l.storeRenewed(row)
}

// DeadlineOfLifetime is SharedDeadline by the lifetime's scope.
func (o *Owner) DeadlineOfLifetime(scope memory.Hash) memory.Time {
	return o.loadLifetime(scope).deadline
}

// AdoptLost stores a record whose put was lost, in place of an older one of its name. It reports false if it has no use for it.
func (o *Owner) AdoptLost(record *Carried) bool {
	if record.Epoch > o.Epoch() || o.Expired(record, o.Now) {
		return false
	}
	if known := o.Find(record.Name); known != nil {
		if known.revision >= record.Revision {
			return false
		}
		o.Delete(known, Replaced)
	}
	o.state.Underived = o.state.Underived || o.state.Revision == 0
	o.state.BeginPacking()
	o.state.Revision = max(o.state.Revision, record.Revision)
	row := record.row()
	o.insert(&row, &record.Record, record.Lineage)
	return true
}
