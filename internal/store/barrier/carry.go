package barrier

import (
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A Carried is a record on its way to another cluster. It was alive when it left,
// and its ExpiresAt is its own deadline, whatever the policies.
type Carried struct {
	memory.Record
	Epoch   uint64
	Lineage Lineage
	Renewal Renewal
}

// Code is the binary form, without the Lineage, the Renewal and the Pedigree.
func (r *Carried) Code(c *codec.Coder) {
	r.Record.Code(c)
	codec.Uint(c, &r.Epoch)
}

func (r *Carried) row() Row {
	return Row{
		revision: r.Revision, name: r.Name, epoch: r.Epoch, sharing: sharingOf(&r.Record),
		createdAt: r.CreatedAt, updatedAt: r.UpdatedAt, deadline: r.ExpiresAt, renewal: r.Renewal, pedigree: encodePedigree(r.Pedigree),
	}
}

// OwnDeadline is the deadline that the record was written with.
func (l Live) OwnDeadline() memory.Time { return l.row.deadline }

// Carry returns all of the record. It is valid for as long as the row is.
func (l Live) Carry() Carried {
	record := l.Header()
	record.Value, record.Embedding, record.ExpiresAt = l.Value(), l.Embedding(), l.OwnDeadline()
	record.Pedigree, record.ExpiresWith = l.Pedigree(), l.ExpiresWith()
	return Carried{record, l.Epoch(), l.Lineage(), l.row.renewal}
}

// Expired reports whether a record that lived under these rules until the given
// time would have expired by then.
func (r *Rules) Expired(record *Carried, at memory.Time) bool {
	o, row := Owner{view: &View{Rules: r, Now: at}}, record.row()
	_, fate := o.Judge(&row)
	return fate != Alive
}

// AdoptOwner stores an owner's counters as they were.
func (v *View) AdoptOwner(place memory.Hash, epoch, revision uint64) {
	o := v.Owner(place)
	if v.Strict {
		o.state.BeginPacking()
	}
	o.state.Epoch, o.state.Revision, o.state.Underived = epoch, revision, false
	o.Save()
}

// Adopt stores a record as it was. AdoptOwner comes first, and no other row may have its name.
func (v *View) Adopt(place memory.Hash, record *Carried) {
	o, row := v.Owner(place), record.row()
	leftToPass := v.Proven && v.Threads().Rekeyed()
	if live := (Live{owner: o, row: &row}); v.Whole && !leftToPass && live.SharesForeign() {
		if _, regrouped := live.home(); !regrouped {
			row.sharing = nil
		}
	}
	if row.sharing == nil || o.Row(row.revision) == nil { // a load that is repeated must not count it again
		o.insert(&row, &record.Record, record.Lineage)
	}
}

// WrittenSince offers the live records that were put or touched from a time on, newest first. It passes over those that are
// of no use alone: an imported line needs its evidence, and a step of a conversation the steps before it.
// It reports whether all were taken, within so many rows.
func (o *Owner) WrittenSince(since memory.Time, rows int, take func(Live) bool) (whole bool) {
	whole = true
	for row := range o.All(Newest) {
		imported := row.movedAt != 0 && row.flags&rekeyed == 0
		if row.namedAt() < since || row.updatedAt < since && !imported {
			break
		}
		if rows--; rows < 0 {
			return false
		}
		switch live, fate := o.Judge(row); {
		case fate != Alive:
		case imported || row.name.Namespace.InsideConversation():
			whole = false
		case !take(live):
			return false
		}
	}
	return whole
}
