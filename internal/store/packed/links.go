package packed

import (
	"iter"
	"math"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Working memories lapse all day, and a purge rewrites each value that has a lapsed row. So new rows that lapse
// stay out of the recent value and the head. They lie in links, which the root lists, oldest first.
//
// No other value on disk has a linked row's revision, so a link hides nothing. Once it has lapsed it leaves the root unread.
type link struct {
	at              extent
	lapsing         lapsing
	lowest, highest uint64 // of its revisions
}

// A linkBudget bounds an owner's links. A query reads them all, so it is small where the owner is read.
type linkBudget struct {
	links int
	bytes int // of them all
	full  int // a join takes in no more once it has so many bytes, since a purge rewrites a link whole
}

const (
	maxLinksWhereLed = 3
	maxLinks         = 24
	// A link is joined with the later ones once it has no more than so many times their bytes.
	joinsAt = 4
)

func (f *folding) linkBudget() linkBudget {
	if f.led {
		return linkBudget{links: maxLinksWhereLed, bytes: 4 * f.sizes.page, full: f.sizes.page / 2}
	}
	return linkBudget{links: maxLinks, bytes: 10 * f.sizes.page, full: f.sizes.page / 3}
}

// SetLed says which places the node serves reads of. It keeps the slice.
func (s *Store) SetLed(places []wire.Range) { s.writeBack.led = places }

// links are in their binary form. Each counts its times and revisions from the one before.
type links []byte

func (l *link) code(c *codec.Coder, before link) {
	later, span := l.lapsing.first-before.lapsing.first, l.lapsing.last-l.lapsing.first
	above, width := l.lowest-before.highest, l.highest-l.lowest
	l.at.Code(c)
	codec.Int(c, &later)
	codec.Int(c, &span)
	codec.Uint(c, &above)
	codec.Uint(c, &width)
	l.lapsing = lapsing{before.lapsing.first + later, before.lapsing.first + later + span}
	l.lowest, l.highest = before.highest+above, before.highest+above+width
}

func linksOf(all []link) links {
	c, before := codec.Encoder(nil), link{}
	for _, l := range all {
		l.code(&c, before)
		before = l
	}
	return c.Buffer()
}

// all ends with a link that cannot be read if they are damaged.
func (ls links) all() iter.Seq[link] {
	return func(yield func(link) bool) {
		var l link
		for c := codec.Decoder(ls); len(c.Buffer()) > 0; {
			if l.code(&c, l); c.Failed() {
				yield(link{extent{segment: 1}, lapsing{1, memory.UntilErased}, 0, math.MaxUint64})
				return
			}
			if !yield(l) {
				return
			}
		}
	}
}

func (l link) lapsed(now memory.Time) bool { return l.lapsing.last <= now }

// lapsing is that of all their rows.
func (ls links) lapsing() (all lapsing) {
	for l := range ls.all() {
		all.include(l.lapsing)
	}
	return all
}

// linkCursors adds a cursor for each link in which a Query has a lead.
func (o *owner) linkCursors(f *filter, cursors []cursor) []cursor {
	i := 0
	for l := range o.root.links.all() {
		if i == len(o.lastLinks) {
			o.lastLinks = append(slices.Grow(o.lastLinks, maxLinksWhereLed), loaded{})
		}
		if !l.lapsed(f.Now) && l.lowest <= f.From && l.highest > f.Above {
			if c := f.cursor(o.run(&o.lastLinks[i], l.at)); c.next != 0 {
				cursors = append(cursors, c)
			}
		}
		i++
	}
	return cursors
}

func (o *owner) linked(l link) []entry {
	rows := o.run(new(loaded), l.at)
	return rows.entries()
}

// isCached reports whether the cache has a value that the root leads to.
func (o *owner) isCached() bool {
	for at := range o.root.values() {
		if !o.lacks(at) {
			return true
		}
	}
	return false
}
