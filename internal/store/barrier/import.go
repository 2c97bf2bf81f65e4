package barrier

import "github.com/lanternway/lethe/internal/base/memory"

// DeadlineOf returns the deadline that the policies in force would leave a record.
func (o *Owner) DeadlineOf(record *memory.Record) memory.Time {
	row := (&Carried{Record: *record, Renewal: Renewal{At: record.RenewedAt}}).row()
	return o.deadline(&row)
}

// ForExport is what a copy of the record needs beside its Header.
func (l Live) ForExport() *memory.ForExport {
	return &memory.ForExport{OwnDeadline: l.OwnDeadline(), Renewal: l.TTL(), RenewedAt: l.RenewedAt(), ReadAt: max(l.owner.Now, l.owner.present)}
}
