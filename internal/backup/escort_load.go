package backup

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/wire"
)

// A restore of the latest writes takes the escorts that lie beyond its increments. They come
// before those, newest first, and each record takes the place of all older ones of its name.

// A placedEscort is one that a restore has come across, without its records.
type placedEscort struct {
	Escort
	place memory.Hash
}

// wantsEscort reports whether one has records that a route lacks, and for which the later evidence speaks.
func (l *Loader) wantsEscort(r *route, e *placedEscort) bool {
	lost := func(f wire.Fork) bool { return e.wasLost(e.place, f) }
	if !l.plan.Escorts || e.Time <= r.Until || e.Time > l.plan.Time || slices.ContainsFunc(l.plan.Forks, lost) {
		return false
	}
	at := wire.Range{First: e.place.Point(), Last: e.place.Point()}
	tookEscorts := func(start wire.Reach) bool { return start.Escorts && start.Range.Overlaps(at) }
	for i, starts := range l.source.starts {
		if e.Time > l.source.startOf(i, at) && !slices.ContainsFunc(starts, tookEscorts) {
			return false
		}
	}
	return true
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
		ch.item.place, ch.item.escorted = e.place, true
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

// isNewest is given each record that has passed its proof, and so has its final name.
func (o *owner) isNewest(it *item) bool {
	name := it.record.Name
	if o.escorted[name] {
		return false
	}
	if it.escorted {
		put(&o.escorted, name.Clone(), true)
	}
	return true
}
