package backup

import (
	"bytes"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
)

// A change is one thing that an entry has done to a live record. It holds the result, so a restore
// needs none of the rules by which the entry applied. Erases are in the evidence.
type change struct {
	kind changeKind
	time memory.Time // logged, and so the same for all of a batch

	item     item // every kind has its place
	revision uint64
	move     barrier.LifetimeMove
}

type changeKind uint8

const (
	itemAdded       changeKind = 1 + iota // item: a record, or the evidence of an import
	revisionEnded                         // revision
	revisionAmended                       // revision, item: a record without name and content
	lifetimeMoved                         // move
)

// Code is the binary form.
func (ch *change) Code(c *codec.Coder) {
	codec.Uint(c, &ch.kind)
	codec.Word(c, &ch.time)
	switch ch.kind {
	case itemAdded:
		ch.item.Code(c)
	case revisionEnded:
		codec.Fixed(c, ch.item.place[:])
		codec.Uint(c, &ch.revision)
	case revisionAmended:
		ch.item.Code(c)
		codec.Uint(c, &ch.revision)
	case lifetimeMoved:
		codec.Fixed(c, ch.item.place[:])
		codec.Fixed(c, ch.move.Scope[:])
		codec.Word(c, &ch.move.Deadline)
		ch.move.Renewal.Code(c)
		codec.Int(c, &ch.move.Previous)
	default:
		c.Require(false)
	}
}

// TimeOfFirst returns the logged time of the first of a Recorder's changes.
func TimeOfFirst(changes []byte) memory.Time {
	var first change
	c := codec.Decoder(changes)
	first.Code(&c)
	return first.time
}

// A Recorder encodes the changes of a run of entries. The zero Recorder is ready.
type Recorder struct {
	coder codec.Coder
	kept  int // the bytes of the entries that have succeeded
	next  change
}

var _ barrier.Observer = (*Recorder)(nil)

// Begin starts an entry, whose changes count only if Keep follows.
func (r *Recorder) Begin(logged memory.Time) {
	r.coder, r.next.time = codec.Encoder(r.coder.Buffer()[:r.kept]), logged
}

// Keep ends an entry that has succeeded, and reports whether it has changed anything.
func (r *Recorder) Keep() (changed bool) {
	before := r.kept
	r.kept = len(r.coder.Buffer())
	return r.kept > before
}

// Take returns the changes that count, and begins anew.
func (r *Recorder) Take() (changes []byte) {
	buffer := r.coder.Buffer()
	if r.kept > 0 {
		changes = slices.Clone(buffer[:r.kept])
	}
	if cap(buffer) > loadBytes {
		buffer = nil
	}
	r.coder, r.kept = codec.Encoder(buffer[:0]), 0
	return changes
}

func (r *Recorder) add(kind changeKind, place memory.Hash) {
	r.next.kind, r.next.item.place = kind, place
	r.next.Code(&r.coder)
}

func (r *Recorder) addItem(kind changeKind, place memory.Hash, it item) {
	r.next.item = it
	r.add(kind, place)
	r.next.item = item{}
}

// Put implements barrier.Observer.
func (r *Recorder) Put(place memory.Hash, record barrier.Carried) {
	r.addItem(itemAdded, place, itemOf(record))
}

// Ended implements barrier.Observer.
func (r *Recorder) Ended(place memory.Hash, revision uint64) {
	r.next.revision = revision
	r.add(revisionEnded, place)
}

// Amended implements barrier.Observer.
func (r *Recorder) Amended(place memory.Hash, revision uint64, record barrier.Carried) {
	r.next.revision = revision
	r.addItem(revisionAmended, place, itemOf(record))
}

// Moved implements barrier.Observer.
func (r *Recorder) Moved(place memory.Hash, move barrier.LifetimeMove) {
	r.next.move = move
	r.add(lifetimeMoved, place)
}

// Set is given each key that a write sets, and keeps the evidence of imports.
func (r *Recorder) Set(key, value []byte) {
	if !layout.IsAboutImports(key) {
		return
	}
	place, it := layout.PlaceIn(key), item{kind: importsItem}
	c := codec.Decoder(slices.Clone(value)) // or the value of every key would escape to the heap
	if bytes.Equal(key, layout.Imports(place)) {
		it.imports.Code(&c)
	} else {
		it.imported.Code(&c)
		it = importedItemOf(layout.ScopeIn(key), it.imported)
	}
	r.addItem(itemAdded, place, it)
}
