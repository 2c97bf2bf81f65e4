package barrier

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A Renewal is what a row keeps once its deadline is no longer just its last
// write plus its TTL. Most rows have the zero Renewal.
type Renewal struct {
	At  memory.Time // of the latest, or zero
	TTL time.Duration
}

// Code is the binary form.
func (r *Renewal) Code(c *codec.Coder) {
	codec.Int(c, &r.At)
	codec.Int(c, &r.TTL)
}

// refreshedAt is when the row's lifetime last began. Policies count from there.
func (r *Row) refreshedAt() memory.Time { return max(r.updatedAt, r.renewal.At) }

// RenewedAt is when the record was last renewed, or zero.
func (l Live) RenewedAt() memory.Time { return l.row.renewal.At }

// TTL is the lifetime that a renewal gives the record: the one that it was written
// with, or 292 years if that was longer. It is zero if it is kept until erased.
func (l Live) TTL() time.Duration {
	if l.row.deadline == memory.UntilErased {
		return 0
	}
	return cmp.Or(l.row.renewal.TTL, l.row.deadline.Sub(l.row.updatedAt))
}

// RenewedDeadline is the record's own once it has been renewed.
func (l Live) RenewedDeadline() memory.Time {
	return max(l.row.deadline, min(l.owner.Now.Add(l.TTL()), memory.LastTime))
}

// Renew begins the record's lifetime again, and returns the deadline that policies
// leave it. Its revision stays, and so does its place in every list.
func (l Live) Renew() (expiresAt memory.Time) {
	o, row := l.owner, *l.row
	row.renewal = Renewal{o.Now, l.TTL()}
	row.deadline = l.RenewedDeadline()
	return l.storeRenewed(row)
}

// RenewAs is Renew for a copy, which takes the lifetime that its source has given it or its thread.
func (l Live) RenewAs(record *memory.Record) (expiresAt memory.Time) {
	row := *l.row
	row.deadline, row.pedigree = record.ExpiresAt, encodePedigree(record.Pedigree)
	row.renewal = Renewal{max(record.RenewedAt, row.refreshedAt()), record.TTL}
	row.renewal.TTL = Live{row: &row}.TTL()
	l.owner.takeRevision() // by which readers tell that a shortening has followed them
	return l.storeRenewed(row)
}

func (l Live) storeRenewed(row Row) (expiresAt memory.Time) {
	o := l.owner
	if l.Moves() != nil {
		o.renewShared(&row)
	} else if row.sharing != nil {
		o.unshare(&row)
	}
	expiresAt = o.deadline(&row)
	o.reschedule(&row, expiresAt)
	o.observeAmended(row.revision, &row)
	if row.movedAt != 0 && !o.Plain {
		// A rollback of store version 4 judges the quarantined copy by its own deadline.
		if kept := o.Quarantined(row.revision); kept != nil {
			kept.renewal, kept.deadline = row.renewal, row.deadline
			o.batch.Set(o.key(layout.QuarantinePart, kept.revision), kept.encode())
		}
	}
	return expiresAt
}
