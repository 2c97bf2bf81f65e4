package barrier

import "github.com/lanternway/lethe/internal/base/memory"

// An Observer hears what writes and renewals do to one owner's live records, in enough detail to do it
// again to an earlier copy of them. It reads nothing, and may keep none of what it is given.
type Observer interface {
	// Put is given a new record.
	Put(record Carried)
	// Replaced is given a live revision that has ended, and not by an erase.
	Replaced(revision uint64)
	// Amended is given what a touch or a renewal has made of a revision, without its name and content.
	Amended(revision uint64, record Carried)
	// Shared is given a shared lifetime that has moved.
	Shared(move LifetimeMove)
}

// A LifetimeMove is what a put or a renewal has made of a shared lifetime.
type LifetimeMove struct {
	Scope    memory.Hash
	Deadline memory.Time
	Renewal  Renewal
	First    uint64      // a row below this revision belongs to one that has ended
	Paused   memory.Time // its renewal before, or zero
}

// bare is a row as it is carried, without its name and content.
func (o *Owner) bare(row *Row) Carried {
	record := Carried{Record: row.header(row.deadline), Epoch: row.epoch, Renewal: row.renewal}
	record.Name, record.Pedigree = memory.Name{}, Live{owner: o, row: row}.Pedigree()
	return record
}

func (o *Owner) observePut(row *Row, content *memory.Record, lineage Lineage) {
	if o.Observer != nil {
		record := o.bare(row)
		record.Name, record.Value, record.Embedding, record.ExpiresWith, record.Lineage = row.name, content.Value, content.Embedding, content.ExpiresWith, lineage
		o.Observer.Put(record)
	}
}

func (o *Owner) observeReplaced(row *Row) {
	if o.Observer != nil {
		o.Observer.Replaced(row.revision)
	}
}

func (o *Owner) observeAmended(revision uint64, row *Row) {
	if o.Observer != nil {
		o.Observer.Amended(revision, o.bare(row))
	}
}

func (o *Owner) observeLifetime(s *sharedLifetime, deadline memory.Time, renewal Renewal) {
	if o.Observer != nil {
		o.Observer.Shared(LifetimeMove{Scope: s.scope, Deadline: deadline, Renewal: renewal, First: s.first, Paused: s.renewal.At})
	}
}
