package migrate

import (
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// A rollback is proven in two passes. Audit shows that every erase since the
// migration began has left its evidence, and changes nothing, so the rollback
// can still be refused. Restore then holds each row against that evidence, in
// the entry that restores it. It does not trust that the erases did their work.

// audit looks for an epoch without evidence.
func (p pass) audit(o *barrier.Owner, from uint64) uint64 {
	evidence, done := o.Gather(p.Seq, from == barrier.Newest)
	if !done {
		return 1 // anything but the owner's start
	}
	p.EpochsAudited += evidence.Found
	if evidence.Missing != 0 && p.Gap == nil {
		p.Gap = &wire.Gap{Shard: o.Shard, Place: o.Place(), Epoch: evidence.Missing}
	}
	return 0
}

// restore starts from the rows in use, never from the quarantine, so a
// quarantined row comes back only as the newest revision of a record that lives.
func (p pass) restore(o *barrier.Owner, from uint64) uint64 {
	evidence, done := o.Gather(p.Seq, false)
	if !done {
		return from
	}
	next := o.Visit(o.All(from), func(row *barrier.Row) {
		switch live, fate := prove(o, evidence, row); {
		case fate != barrier.Alive:
			o.Delete(row, fate)
		case p.mapping.Side(live.Name()) == rekey.New:
			p.restoreRow(o, evidence, live)
		default:
			o.Skip()
		}
	})
	if next == 0 {
		// What is still in quarantine belongs to no record, and is left out.
		for kept := range o.Quarantine(barrier.Newest) {
			_, fate := prove(o, evidence, kept)
			o.Release(kept, fate)
		}
	}
	return next
}

// restoreRow puts a proven row back under its old name: from quarantine if it
// has a copy there that passes the same proof, and otherwise by mapping it back.
func (p pass) restoreRow(o *barrier.Owner, evidence erase.Dossier, live barrier.Live) {
	p.Restored++
	if kept := live.Kept(); kept != nil {
		o.Release(kept, barrier.Alive)
		old, fate := prove(o, evidence, kept)
		if twin, _ := p.mapping.Twin(live.Name()); fate == barrier.Alive && old.Name() == twin && evidence.Whole() {
			live.Rename(old.Name(), old.Value())
			return
		}
	}
	p.MappedBack++
	p.flip(o, live)
}

// prove passes a row that the barrier lets through and that, by the evidence,
// no erase has reached under any of its names, or its ancestors', since it was written.
func prove(o *barrier.Owner, evidence erase.Dossier, row *barrier.Row) (barrier.Live, barrier.Fate) {
	live, fate := o.Judge(row)
	if fate == barrier.Alive && evidence.Found > 0 && o.Erased(evidence, live.Name(), live.Lineage(), live.Epoch()) {
		return barrier.Live{}, barrier.Erased
	}
	return live, fate
}
