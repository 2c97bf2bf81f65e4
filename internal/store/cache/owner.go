package cache

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// What the bookkeeping weighs, beside keys and values.
const (
	ownerBytes = 320
	pairBytes  = 80
)

// minRoom lets the run of a new owner grow to a page or two.
const minRoom = 32 << 10

// maxSpillBytes bounds the single keys that writes add to an owner.
const maxSpillBytes = 4 << 20

// An owner is what is known of one place. Values are never changed in place, so
// a reader may keep them.
type owner struct {
	place memory.Hash
	used  atomic.Bool // since eviction last looked

	// Single keys. A nil value means that the store has none.
	state      []byte
	knowsState bool
	points     map[string][]byte // by the rest of the key
	pointBytes int64

	// One span of which every key is known: the newest rows, as a rule.
	span kv.Span
	run  []pair
	// Writes may grow the run's bytes up to room. Then its end is given up.
	runBytes, room int64
	// The span as it was when the owner was loaded whole. What the run has no room
	// for there is kept as single keys, or a busy owner's gets would all miss once.
	loaded kv.Span
	// complete says that no key there has been let go, so any other is absent. During
	// a migration most gets and puts look for a name that is.
	complete bool

	fills int // how often a read has missed
}

type pair struct{ key, value []byte }

// newPair copies a key and its value into one allocation.
func newPair(key, value []byte) pair {
	both := slices.Concat(key, value)
	return pair{both[:len(key):len(key)], both[len(key):]}
}

func (p pair) bytes() int64 { return int64(pairBytes + len(p.key) + len(p.value)) }

// isState picks the erase state. Every request reads it and every write sets it,
// so it is kept on followers too.
func isState(key []byte) bool { return layout.IsEraseState(key) }

func (o *owner) search(key []byte) (int, bool) {
	return slices.BinarySearchFunc(o.run, key, func(p pair, key []byte) int { return bytes.Compare(p.key, key) })
}

func (o *owner) get(key []byte) (value []byte, known bool) {
	switch {
	case isState(key):
		return o.state, o.knowsState
	case o.span.Contains(key):
		if i, found := o.search(key); found {
			return o.run[i].value, true
		}
		return nil, true
	}
	value, known = o.points[string(layout.AfterPlace(key))]
	return value, known || o.complete && o.loaded.Contains(key)
}

// learn keeps a single key's value.
func (o *owner) learn(key, value []byte) {
	if isState(key) {
		o.pointBytes += int64(len(value) - len(o.state))
		o.state, o.knowsState = value, true
		return
	}
	if o.forget(key); o.points == nil {
		o.points = map[string][]byte{}
	}
	o.points[string(layout.AfterPlace(key))] = value
	o.pointBytes += pair{key, value}.bytes()
}

func (o *owner) forget(key []byte) (wasKnown bool) {
	value, known := o.points[string(layout.AfterPlace(key))]
	if known {
		delete(o.points, string(layout.AfterPlace(key)))
		o.pointBytes -= pair{key, value}.bytes()
	}
	return known
}

// learnRun replaces the known span.
func (o *owner) learnRun(span kv.Span, run []pair) {
	o.span, o.run, o.runBytes, o.complete = span, run, 0, false
	for _, p := range run {
		o.runBytes += p.bytes()
	}
	o.room = max(o.room, 2*o.runBytes, minRoom)
}

func (o *owner) bytes() int64 { return ownerBytes + o.pointBytes + o.runBytes }

// write follows a commit. A nil value is a delete. It copies what it keeps.
func (o *owner) write(key, value []byte) {
	if isState(key) || (o.forget(key) || o.spills(key, value)) && value != nil {
		o.learn(key, bytes.Clone(value))
	}
	if !o.span.Contains(key) {
		return
	}
	i, found := o.search(key)
	if found {
		o.runBytes -= o.run[i].bytes()
		o.run = slices.Delete(o.run, i, i+1)
	}
	if value != nil {
		o.run = slices.Insert(o.run, i, newPair(key, value))
		o.runBytes += o.run[i].bytes()
	}
	for o.runBytes > o.room {
		last := o.run[len(o.run)-1]
		o.runBytes -= last.bytes()
		o.span.End = bytes.Clone(last.key)
		o.run = slices.Delete(o.run, len(o.run)-1, len(o.run))
		if o.spills(last.key, last.value) {
			o.learn(last.key, last.value)
		}
	}
}

// spills decides whether to keep a key that the run may have no place for.
func (o *owner) spills(key, value []byte) bool {
	if !o.loaded.Contains(key) || o.span.Contains(key) {
		return false
	}
	fits := o.pointBytes+int64(len(value)) <= maxSpillBytes
	o.complete = o.complete && fits
	return fits
}
