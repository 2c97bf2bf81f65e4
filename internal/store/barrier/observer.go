package barrier

import "github.com/lanternway/lethe/internal/base/memory"

// An Observer hears what entries do to live records, in enough detail to do it again to an earlier copy of them.
// It hears nothing of erases, expiry and re-keys, which a restore works out from the evidence. It may keep none of what it is given.
type Observer interface {
	// Put is given a new record.
	Put(place memory.Hash, record Carried)
	// Ended is given a live revision that a write has replaced or cut short.
	Ended(place memory.Hash, revision uint64)
	// Amended is given what a touch, a renewal or a change of its thread has made of a revision, without its name and content.
	Amended(place memory.Hash, revision uint64, record Carried)
	// Moved is given a shared lifetime that has moved. A record that moves it follows.
	Moved(place memory.Hash, move LifetimeMove)
}

// A LifetimeMove is what a write or a renewal has made of a shared lifetime.
type LifetimeMove struct {
	Scope    memory.Hash
	Deadline memory.Time
	Renewal  Renewal
	Previous memory.Time // its renewal before, or zero if it begins anew, without its earlier rows
}

// bare is a listed row as it is carried, without its name and content.
func (o *Owner) bare(row *Row) Carried {
	live := Live{owner: o, row: row}
	record := Carried{Record: row.header(row.deadline), Epoch: row.epoch, Lineage: live.Lineage(), Renewal: row.renewal}
	record.Name, record.Pedigree = memory.Name{}, live.Pedigree()
	if row.sharing != nil {
		record.ExpiresWith = &row.sharing.origin
	}
	return record
}

func (o *Owner) observePut(row *Row, content *memory.Record) {
	if o.Observer != nil {
		record := o.bare(row)
		record.Name, record.Value, record.Embedding = row.name, content.Value, content.Embedding
		o.Observer.Put(o.place, record)
	}
}

func (o *Owner) observeEnded(row *Row) {
	if o.Observer != nil {
		o.Observer.Ended(o.place, row.revision)
	}
}

func (o *Owner) observeAmended(revision uint64, row *Row) {
	if o.Observer != nil {
		o.Observer.Amended(o.place, revision, o.bare(row))
	}
}

func (o *Owner) observeMove(s *sharedLifetime, deadline memory.Time, renewal Renewal) {
	if o.Observer != nil {
		o.Observer.Moved(o.place, LifetimeMove{Scope: s.scope, Deadline: deadline, Renewal: renewal, Previous: s.renewal.At})
	}
}
