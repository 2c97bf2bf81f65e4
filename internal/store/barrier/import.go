package barrier

import (
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// DeadlineOf returns the deadline that the policies in force would leave a record.
func (o *Owner) DeadlineOf(record *memory.Record) memory.Time {
	if len(o.policies) == 0 {
		return record.ExpiresAt
	}
	row := (&Carried{Record: *record, Renewal: Renewal{At: record.RenewedAt}}).row()
	return o.deadline(&row)
}

// SharedRenewal is the last of a shared lifetime, or zero if no row has it.
func (o *Owner) SharedRenewal(origin memory.Namespace) Renewal { return o.lifetime(origin).renewal }

// EndShared ends all rows of a shared lifetime now.
func (o *Owner) EndShared(origin memory.Namespace) {
	if s := o.lifetime(origin); s.deadline > o.Now {
		o.takeRevision()
		o.moveLifetime(s, o.Now, s.renewal)
		o.storeLifetime(s)
	}
}

// ForExport is what a copy of the record needs beside its Header.
func (l Live) ForExport() *memory.ForExport {
	return &memory.ForExport{OwnDeadline: l.OwnDeadline(), Renewal: l.TTL(), RenewedAt: l.RenewedAt(), ReadAt: max(l.owner.Now, l.owner.present)}
}

// MovedAt is when the record was last moved or imported, or zero.
func (l Live) MovedAt() memory.Time { return l.row.movedAt }

// Pedigree is the one that the record was stored with, or nil.
func (l Live) Pedigree() *memory.Pedigree {
	if l.row.pedigree == nil {
		return nil
	}
	p := new(memory.Pedigree)
	if codec.Decode(l.row.pedigree, p) != nil {
		l.owner.Corrupt(l.row.revision, "has a pedigree that cannot be decoded")
	}
	return p
}

func encodePedigree(p *memory.Pedigree) []byte {
	if p == nil {
		return nil
	}
	return codec.Append(make([]byte, 0, 64), p)
}
