package migrate

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// A rollback is proven in two passes. Audit shows that every erase since the
// migration began has left its evidence, and changes nothing, so the rollback
// can still be refused. Restore then holds each row against that evidence, in
// the entry that restores it. It does not trust that the erases did their work.

// audit looks for an epoch without evidence.
func (p *pass) audit(o *barrier.Owner, from uint64) uint64 {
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

// restore goes through the rows in use, so only the newest revision of a record that lives comes back.
func (p *pass) restore(o *barrier.Owner, from uint64) uint64 {
	dossier, done := o.Gather(p.Seq, false)
	if !done {
		return from
	}
	evidence := o.Prove(p.Seq, dossier, p.Copyless)
	next := o.MoveRows(p.reach.of(o), from, func(row *barrier.Row) {
		if live, fate := prove(o, evidence, row); fate != barrier.Alive {
			o.Delete(row, fate)
		} else if side, twin, _ := p.twins.Pair(p.mapping, live.Name()); side == rekey.New {
			p.restoreRow(o, evidence, live, twin)
		} else {
			o.Skip()
		}
	})
	switch {
	case next != 0:
	case p.Copyless:
		o.CountLapsed()
	default:
		leaveOutCopies(o, evidence)
	}
	return next
}

// restoreRow puts a proven row back under its old name.
func (p *pass) restoreRow(o *barrier.Owner, evidence *barrier.Proof, live barrier.Live, twin memory.Name) {
	if p.Restored++; !p.Copyless {
		p.restoreFromCopy(o, evidence, live)
		return
	}
	// Evidence that has been lost since the audit proves nothing. The row is then only known to be visible.
	if !live.Moved() || !evidence.Whole() {
		p.MappedBack++
	}
	p.flip(o, live, twin)
}

// prove passes a row that the barrier lets through and that, by the evidence,
// no erase has reached under any of its names, or its ancestors', since it was written.
func prove(o *barrier.Owner, evidence *barrier.Proof, row *barrier.Row) (barrier.Live, barrier.Fate) {
	live, fate := o.Judge(row)
	if fate == barrier.Alive && evidence.Found > 0 && evidence.Erased(live.Name(), live.Lineage(), live.Epoch()) {
		return barrier.Live{}, barrier.Erased
	}
	return live, fate
}
