package migrate

import "github.com/lanternway/lethe/internal/store/barrier"

// A migration that began below store floor 5 keeps a copy of each moved row in quarantine.

// moveWithCopy gives a row its new name and quarantines what it was.
func (p *pass) moveWithCopy(o *barrier.Owner, live barrier.Live) {
	live.Quarantine()
	p.rename(o, live)
}

func (p *pass) rename(o *barrier.Owner, live barrier.Live) {
	name, value, problem := Translate(p.mapping, live.Name(), live.Value())
	if problem != "" {
		o.Corrupt(live.Revision(), "cannot be moved: "+problem)
		return
	}
	live.Rename(name, value)
}

// dropQuarantine is the pass of a commit.
func dropQuarantine(o *barrier.Owner, from uint64) uint64 {
	return o.Visit(o.Quarantine(from), func(kept *barrier.Row) { o.Release(kept, barrier.Replaced) })
}

// restoreFromCopy puts a proven row back under its old name: from quarantine if it
// has a copy there that passes the same proof, and otherwise by mapping it back.
func (p *pass) restoreFromCopy(o *barrier.Owner, evidence *barrier.Proof, live barrier.Live) {
	if kept := live.Kept(); kept != nil {
		o.Release(kept, barrier.Alive)
		old, fate := prove(o, evidence, kept)
		if twin, _ := p.mapping.Twin(live.Name()); fate == barrier.Alive && old.Name() == twin && evidence.Whole() {
			live.Rename(old.Name(), old.Value())
			return
		}
	}
	p.MappedBack++
	p.rename(o, live)
}

// leaveOutCopies follows the restore of an owner's last row. What is still in quarantine belongs to no record.
func leaveOutCopies(o *barrier.Owner, evidence *barrier.Proof) {
	for kept := range o.Quarantine(barrier.Newest) {
		_, fate := prove(o, evidence, kept)
		o.Release(kept, fate)
	}
}
