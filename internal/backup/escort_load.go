package backup

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// A restore of the latest writes takes the escorts that lie beyond its increments. They come
// before those, newest first, and each record takes the place of all older ones of its name.

// A placedEscort is one that a restore has come across, without its records.
type placedEscort struct {
	Escort
	place memory.Hash
}

// An escortUse is what a restore does with one.
type escortUse uint8

const (
	noEscort escortUse = iota
	takenEscort
	// Its records are left out, but an earlier restore has taken them. So no older one of their names may outlive them.
	bindingEscort
)

// useOf takes one only if it has records that a route lacks, and for which the later evidence speaks.
func (l *Loader) useOf(r *route, e *placedEscort) escortUse {
	lost := func(f wire.Fork) bool { return e.wasLost(e.place, f) }
	if e.Time <= r.Until || e.Time > l.plan.Time || slices.ContainsFunc(l.plan.Forks, lost) {
		return noEscort
	}
	at := wire.Range{First: e.place.Point(), Last: e.place.Point()}
	tookEscorts := func(start wire.Reach) bool { return start.Escorts && start.Range.Overlaps(at) }
	takes, binds := l.plan.Escorts, false
	for i, starts := range l.source.starts {
		took := slices.ContainsFunc(starts, tookEscorts)
		takes, binds = takes && (took || e.Time <= l.source.startOf(i, at)), binds || took
	}
	switch {
	case takes:
		return takenEscort
	case binds:
		return bindingEscort
	}
	return noEscort
}

// nextEscort takes the newest that is left.
func (l *Loader) nextEscort(p *partReader) error {
	e := p.rewind.escorts[len(p.rewind.escorts)-1]
	if p.rewind.escorts = p.rewind.escorts[:len(p.rewind.escorts)-1]; !p.notes.covers(e.place) {
		return nil
	}
	records, err := l.source.readEscort(&e)
	for i := 0; i < len(records) && err == nil; i++ {
		ch := change{kind: itemAdded, time: e.Time + 1, item: itemOf(records[i])} // after an era that began at that time
		ch.item.place, ch.item.escort = e.place, l.useOf(p.route, &e)
		err = l.takeChange(p, &ch)
	}
	return err
}

func (s *source) readEscort(e *placedEscort) (_ []barrier.Carried, err error) {
	if s.lastRun.name != e.run {
		if s.lastRun.notes, err = getOne[[]Note](s.bucket, e.run); err != nil {
			return nil, err
		}
		s.lastRun.name = e.run
	}
	for _, note := range s.lastRun.notes {
		if note.Place == e.place && note.Escort != nil && note.Escort.Time == e.Time {
			e.Escort = *note.Escort
		}
	}
	if err := s.escortKeys.open(s.bucket, s.Stream, &e.Escort); err != nil {
		return nil, err
	}
	return e.records()
}

// proveEscorted is prove for an owner who may have escorts, and also reports false for a record that a newer one has replaced.
func (o *owner) proveEscorted(it *item, written memory.Time, pauses []pause, deadlines *span, tally *wire.Tally) bool {
	record, counted := &it.record, wire.Tally{}
	var name memory.Name
	if it.escort != noEscort {
		name, deadlines.from, o.escorted = o.finalName(*record, written), o.after(written-1), true
	}
	alive := o.prove(record, written, pauses, deadlines, &counted)
	if end, replaced := o.replacedUntil[record.Name]; alive && replaced {
		if alive, counted.Restored = end > o.chapters[len(o.chapters)-1].ended, 0; alive {
			deadlines.own, counted.Restored = deadlines.own.orSooner(ending{end, record.UpdatedAt}), 1
			deadlines.give(record)
		}
	}
	switch {
	case it.escort == bindingEscort && alive:
		put(&o.replacedUntil, name, record.ExpiresAt)
	case it.escort != noEscort:
		put(&o.replacedUntil, name, 0)
	}
	if it.escort == bindingEscort {
		return false
	}
	tally.Add(counted)
	return alive
}

// finalName is the one that prove gives a record, if that lives so long.
func (h *history) finalName(record barrier.Carried, written memory.Time) memory.Name {
	last := &h.chapters[len(h.chapters)-1]
	reached := stage(h.chapters[h.chapterOf(&Note{Time: written})].Renames)
	for ; reached < stage(last.Renames); reached++ {
		last.advance(&record, reached)
	}
	if reached%2 == 1 {
		turn(&record, last.mappings[reached/2], rekey.Old)
	}
	return record.Clone()
}
