package packed

import (
	"cmp"
	"fmt"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A source is where one reader gets values: from the caches, or else from its keys.
type source struct {
	store *Store
	keys  kv.Reader // nil if it must do without
	// The directories' versions at the reader's moment. Without them it neither fills nor trusts those.
	states, roots version
	passing       bool        // it goes over many owners, and leaves the cache of values as it is
	scrubber      kv.Scrubber // if it leaves the kernel's cache too
	cached        *Cached     // if it is one's
	loan          *loan       // or nil, if what it reads must never change
	tour          tour

	// What it has found missing. That may be a read error, so it is cached only at a good end.
	absent []absence
	missed bool
	err    error
}

type absence struct {
	from  *directory
	place memory.Hash
	as    version
}

func (s *source) failed() bool { return s.missed || s.err != nil }

func (s *source) get(d *directory, as version, place memory.Hash, key func(memory.Hash) []byte) []byte {
	if value, found := d.get(place, as); found {
		return value
	}
	if s.keys == nil {
		s.missed = true
		return nil
	}
	if as == latest { // but a commit may come between the read and the fill
		lock := s.store.committing.of(place)
		lock.RLock()
		as = d.version(place)
		lock.RUnlock()
	}
	value := s.keys.Get(key(place))
	if value != nil {
		d.fill(place, value, as)
	} else if as != noVersion {
		s.absent = append(s.absent, absence{d, place, as})
	}
	return value
}

func (s *source) state(place memory.Hash) []byte {
	state := s.get(&s.store.states, s.states, place, layout.EraseState)
	if state == nil && s.keys != nil && s.roots != noVersion { // no query will ask for its root, which a Cached needs
		s.get(&s.store.roots, s.roots, place, layout.Root)
	}
	return state
}

// end takes the error of the keys, and returns the reader's.
func (s *source) end(err error) error {
	if err = cmp.Or(err, s.err); err == nil {
		for _, a := range s.absent {
			a.from.fill(a.place, nil, a.as)
		}
	}
	s.absent = nil
	return err
}

// An owner is the rows of one place at one moment. It opens its values as they are needed.
type owner struct {
	*source
	place memory.Hash
	tail  []run

	root             root
	head             head
	hasRoot, hasHead bool
	expected         bool // the values that the root leads to
	// Sweeps and searches look up one row after another, mostly in the same values.
	lastRecent loaded
	lastParts  []loaded // a query asks the same few about each page
	lastLinks  []loaded
	walks      []walk // by shelf
}

type loaded struct {
	at    extent
	value []byte
}

// load returns a value in a segment. Those never change, so any cached one will do.
func (o *owner) load(at extent) []byte {
	cache, key := &o.store.values, cacheKey{o.place, at.id()}
	if value, found := cache.get(key, !o.passing, o.loan); found {
		return value
	}
	if o.missed = o.missed || o.keys == nil && !o.cached.mayLoad(); o.failed() || !o.check(at.size > checksumBytes, "the way to a value") {
		return nil
	}
	if !o.passing && !o.expected {
		o.expectAllBut(at)
	}
	value, whole, err := o.read(at)
	if o.err = err; !o.check(whole, "a value") {
		return nil
	}
	if !o.passing && o.store.roots.current(o.place, o.roots) {
		cache.add(key, value, o.loan)
	}
	return value
}

func (s *source) read(at extent) (value []byte, whole bool, err error) {
	switch {
	case s.scrubber != nil:
		return at.unwrap(s.scrubber.Read(at.segment, at.offset, at.size))
	case s.loan.hasRoom():
		stored := usedBuffer(int(at.size))
		return at.unwrap(stored, s.store.keys.ReadSegment(at.segment, at.offset, stored))
	}
	return at.read(s.store.keys)
}

func (o *owner) check(whole bool, what string) bool {
	if !whole && !o.failed() {
		damage := fmt.Errorf("%s of place %s is missing or cannot be decoded", what, o.place)
		o.store.keys.Condemn(damage) // now, since this reader may stay open for long
		o.err = fmt.Errorf("%w: %w", kv.ErrCorrupt, damage)
	}
	return whole
}

func (o *owner) openRoot() {
	if !o.hasRoot {
		o.setRoot(o.storedRoot())
	}
}

func (o *owner) storedRoot() []byte { return o.get(&o.store.roots, o.roots, o.place, layout.Root) }

func (o *owner) setRoot(value []byte) {
	if o.hasRoot = true; value != nil {
		c := codec.Decoder(value)
		if o.root.Code(&c); !o.check(c.Finish() == nil, "the root") {
			o.root = root{}
		}
	}
}

func (o *owner) openHead() {
	if o.hasHead || o.root.head.segment == 0 {
		return
	}
	o.hasHead = true
	o.setHead(o.load(o.root.head))
}

func (o *owner) setHead(value []byte) {
	c := codec.Decoder(value)
	if o.head.Code(&c); !o.check(c.Finish() == nil, "the head") {
		o.head = head{}
	}
}

func (o *owner) recent() run { return o.run(&o.lastRecent, o.root.recent) }

func (o *owner) page(s *shelf, i int) run { return o.run(&o.walkOf(s).page, s.pages.at(i).at) }

func (o *owner) run(last *loaded, at extent) run {
	if at.segment == 0 {
		return run{}
	}
	if at != last.at {
		*last = loaded{at, o.load(at)}
	}
	return o.runIn(last.value)
}

func (o *owner) runIn(value []byte) (r run) {
	c := codec.Decoder(value)
	if r.Code(&c); !o.check(c.Finish() == nil, "a run of rows") {
		return run{}
	}
	return r
}

func (o *owner) part(at extent) postings {
	for _, last := range o.lastParts {
		if last.at == at {
			return last.value
		}
	}
	part := o.load(at)
	if !o.check(len(part) > 0 && len(part)%postingBytes == 0, "a part of the index") {
		return nil
	}
	if o.passing { // any other reader has the cache
		o.lastParts = append(o.lastParts[max(len(o.lastParts)+1-MostIndexed, 0):], loaded{at, part})
	}
	return part
}

func (o *owner) newest(q *Query, onTop []run) (first Row, found bool) {
	o.each(q, onTop, func(row Row) bool {
		first, found = row, true
		return false
	})
	return first, found
}

// stateKey picks the keys that the cache of erase states follows.
func stateKey(key []byte) (memory.Hash, bool) {
	place, owned := layout.PlaceOf(key)
	return place, owned && layout.IsEraseState(key)
}
