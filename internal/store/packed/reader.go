package packed

import (
	"cmp"
	"fmt"
	"iter"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A source is where one reader gets values: from the caches, or else from its keys.
type source struct {
	store *Store
	keys  kv.Reader // nil if it may use only memory
	// The caches' versions at the reader's moment. Without them it neither fills the
	// caches, nor trusts them for the values that change.
	states, values version

	// What it has found missing. That may be a read error, so it is cached only at a good end.
	absent []absence
	missed bool
	err    error
}

type absence struct {
	cache *cache
	key   cacheKey
	as    version
}

func (s *source) failed() bool { return s.missed || s.err != nil }

func (s *source) get(c *cache, as version, key cacheKey, stored func() []byte) []byte {
	if value, found := c.get(key, as); found {
		return value
	}
	if s.keys == nil {
		s.missed = true
		return nil
	}
	if as == latest { // but a commit may come between the read and the fill
		lock := s.store.committing.of(key.place)
		lock.RLock()
		as = c.version(key.place)
		lock.RUnlock()
	}
	value := s.keys.Get(stored())
	if value != nil {
		c.fill(key, value, as)
	} else if as != noVersion {
		s.absent = append(s.absent, absence{c, key, as})
	}
	return value
}

func (s *source) state(place memory.Hash) []byte {
	return s.get(&s.store.states, s.states, cacheKey{place: place}, func() []byte { return layout.EraseState(place) })
}

// end takes the error of the keys, and returns the reader's.
func (s *source) end(err error) error {
	if err = cmp.Or(err, s.err); err == nil {
		for _, a := range s.absent {
			a.cache.fill(a.key, nil, a.as)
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
	// Sweeps and searches look up one row after another, mostly in the same values.
	lastRecent, lastPage loaded
}

type loaded struct {
	at    extent
	value []byte
}

// load returns a value in a segment. Those never change, so any cached one will do.
func (o *owner) load(at extent) []byte {
	cache, key := &o.store.values, cacheKey{o.place, at.id()}
	if value, found := cache.get(key, o.values); found {
		return value
	}
	if o.missed = o.missed || o.keys == nil; o.failed() || !o.check(at.size > checksumBytes, "the way to a value") {
		return nil
	}
	value, whole, err := at.read(o.store.keys)
	if o.err = err; !o.check(whole, "a value") {
		return nil
	}
	cache.fill(key, value, o.values)
	return value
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
		o.setRoot(o.get(&o.store.values, o.values, cacheKey{place: o.place}, func() []byte { return layout.Root(o.place) }))
	}
}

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
	c := codec.Decoder(o.load(o.root.head))
	if o.head.Code(&c); !o.check(c.Finish() == nil, "the head") {
		o.head = head{}
	}
}

func (o *owner) recent() run        { return o.run(&o.lastRecent, o.root.recent) }
func (o *owner) page(at extent) run { return o.run(&o.lastPage, at) }

func (o *owner) run(last *loaded, at extent) (r run) {
	if at.segment == 0 {
		return r
	}
	if at != last.at {
		*last = loaded{at, o.load(at)}
	}
	c := codec.Decoder(last.value)
	if r.Code(&c); !o.check(c.Finish() == nil, "a run of rows") {
		return run{}
	}
	return r
}

func (o *owner) part(at extent) postings {
	part := o.load(at)
	if !o.check(len(part) > 0 && len(part)%postingBytes == 0, "a part of the index") {
		return nil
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

// A Cached reads one owner from memory alone, without a lock or an allocation. If it lacks
// anything it has Missed, and nothing that it returned may be used.
type Cached struct {
	source
	owner  owner
	erases []byte
	rows   int
}

// maxCachedRows keeps a read of memory short enough to run where it arrived.
const maxCachedRows = 1024

// Open takes an owner as of now. No commit to that place may be under way.
func (c *Cached) Open(s *Store, place memory.Hash) {
	*c = Cached{source: source{store: s, states: latest, values: latest}}
	// The tail comes first. A write-back in between then leaves its rows in both, not in neither.
	c.owner = owner{source: &c.source, place: place, tail: s.tails.get(place).runs}
	c.owner.openRoot()
	c.erases = c.state(place)
}

// Missed reports whether it has lacked anything.
func (c *Cached) Missed() bool { return c.failed() }

// Get implements Reader.
func (c *Cached) Get(key []byte) []byte {
	if place, ok := stateKey(key); ok && place == c.owner.place {
		return c.erases
	}
	c.missed = true
	return nil
}

// Scan implements Reader.
func (c *Cached) Scan(kv.Span) iter.Seq2[[]byte, []byte] {
	c.missed = true
	return func(func(key, value []byte) bool) {}
}

// Rows implements Reader.
func (c *Cached) Rows(q Query, yield func(Row) bool) {
	c.missed = c.missed || q.Place != c.owner.place
	c.owner.each(&q, nil, func(row Row) bool {
		c.rows++
		c.missed = c.missed || c.rows > maxCachedRows
		return yield(row)
	})
}

// Newest implements Reader.
func (c *Cached) Newest(q Query) (Row, bool) {
	c.missed = c.missed || q.Place != c.owner.place
	return c.owner.newest(&q, nil)
}
