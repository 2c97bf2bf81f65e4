package packed

import (
	"iter"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Most write-backs add a working memory or two, and merging those would read and write the whole recent
// value. So a tail of only new rows that lapse is stored by itself, as a link, which the root lists.
// A link's revisions are above all that were on disk before it, so it hides nothing. Once it has lapsed it leaves the root unread.
type link struct {
	at      extent
	lapsing lapsing
}

// A query reads every link. So an owner keeps few where it is read, and many where it is only written.
const (
	maxLinksWhereLed = 3
	maxLinks         = 24
	maxLinkedPages   = 2 // the bytes of them all
)

// SetLed says which places the node serves reads of. It keeps the slice.
func (s *Store) SetLed(places []wire.Range) { s.writeBack.led = places }

// links are in their binary form, oldest first. Each counts its times from the one before.
type links []byte

func (l *link) code(c *codec.Coder, before memory.Time) {
	later, span := l.lapsing.first-before, l.lapsing.last-l.lapsing.first
	l.at.Code(c)
	codec.Int(c, &later)
	codec.Int(c, &span)
	l.lapsing = lapsing{before + later, before + later + span}
}

func linksOf(all []link) links {
	c, before := codec.Encoder(nil), memory.Time(0)
	for _, l := range all {
		l.code(&c, before)
		before = l.lapsing.first
	}
	return c.Buffer()
}

// all ends with a link that cannot be read if they are damaged.
func (ls links) all() iter.Seq[link] {
	return func(yield func(link) bool) {
		var l link
		for c := codec.Decoder(ls); len(c.Buffer()) > 0; {
			if l.code(&c, l.lapsing.first); c.Failed() {
				yield(link{extent{segment: 1}, lapsing{1, memory.UntilErased}})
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
		if !l.lapsed(f.Now) {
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

// keepsLinks reports whether a write-back of some changes can leave the links apart from the recent value.
func (f *folding) keepsLinks(changes []entry) bool {
	r := &f.root
	if len(changes) == 0 {
		return len(r.links) > 0
	}
	knowsLast := r.last != 0 || r.recent.segment == 0
	allNew := knowsLast && changes[0].Revision > max(r.last, r.top)
	if !f.newForms || !allNew || lasting(changes) {
		return false
	}
	count, bytes := 1, sizeOf(changes)
	for l := range r.links.all() {
		if !l.lapsed(f.now) {
			count, bytes = count+1, bytes+int(l.at.size)
		}
	}
	fewEnough := count <= maxLinksWhereLed || !f.led && count <= maxLinks
	return fewEnough && bytes <= maxLinkedPages*f.sizes.page
}

// relink adds a link of some new rows, if there are any. It drops those that have lapsed, and rewrites those that a pass must.
func (f *folding) relink(added []entry) {
	var next []link
	store := func(rows []entry) {
		if rows = f.withoutLapsed(rows, 0); len(rows) > 0 {
			next = append(next, link{f.add(linked, func(b []byte) []byte { return appendRun(b, rows) }), lapsingOf(rows)})
		}
	}
	for l := range f.root.links.all() {
		switch {
		case l.lapsed(f.now):
			f.drop(l.at)
		case f.mustRewrite(l):
			f.drop(l.at)
			store(f.linked(l))
		default:
			next = append(next, l)
		}
	}
	f.result.warm = f.led && f.isCached()
	f.root.noteLast(added, true)
	store(added)
	f.root.links = linksOf(next)
}

func (f *folding) mustRewrite(l link) bool {
	return l.lapsing.due(f.now, f.thorough) || f.mustMove(l.at)
}

// unlink returns the rows of the links, for the recent value.
func (f *folding) unlink() (rows []entry) {
	for l := range f.root.links.all() {
		if f.drop(l.at); !l.lapsed(f.now) {
			rows = append(rows, f.linked(l)...)
		}
	}
	f.root.links = nil
	return rows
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
