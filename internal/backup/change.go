package backup

import (
	"bytes"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
)

// A change is one thing that a write or a renewal has done. It holds the result, so a restore
// needs none of the rules by which the entry applied. Erases are in the evidence.
type change struct {
	kind  changeKind
	place memory.Hash
	time  memory.Time // logged, and so the same for all of a batch

	item     item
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
	codec.Fixed(c, ch.place[:])
	codec.Word(c, &ch.time)
	switch ch.kind {
	case itemAdded:
		ch.item.Code(c)
	case revisionEnded:
		codec.Uint(c, &ch.revision)
	case revisionAmended:
		codec.Uint(c, &ch.revision)
		ch.item.Code(c)
	case lifetimeMoved:
		codec.Fixed(c, ch.move.Scope[:])
		codec.Word(c, &ch.move.Deadline)
		ch.move.Renewal.Code(c)
		codec.Uint(c, &ch.move.First)
		codec.Int(c, &ch.move.Paused)
	default:
		c.Require(false)
	}
}

// A Recorder encodes the changes of a run of entries. The zero Recorder is ready.
type Recorder struct {
	coder codec.Coder
	kept  int // the bytes of the entries that have succeeded
	next  change
}

var _ barrier.Observer = (*Recorder)(nil)

// Begin starts an entry, whose changes count only if Keep follows.
func (r *Recorder) Begin(place memory.Hash, logged memory.Time) {
	r.coder, r.next.place, r.next.time = codec.Encoder(r.coder.Buffer()[:r.kept]), place, logged
}

// Keep ends an entry that has succeeded.
func (r *Recorder) Keep() { r.kept = len(r.coder.Buffer()) }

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

func (r *Recorder) add(kind changeKind) {
	r.next.kind = kind
	r.next.Code(&r.coder)
}

func (r *Recorder) addItem(kind changeKind, it item) {
	r.next.item = it
	r.add(kind)
	r.next.item = item{}
}

// Put implements barrier.Observer.
func (r *Recorder) Put(record barrier.Carried) { r.addItem(itemAdded, itemOf(record)) }

// Replaced implements barrier.Observer.
func (r *Recorder) Replaced(revision uint64) {
	r.next.revision = revision
	r.add(revisionEnded)
}

// Amended implements barrier.Observer.
func (r *Recorder) Amended(revision uint64, record barrier.Carried) {
	r.next.revision = revision
	r.addItem(revisionAmended, itemOf(record))
}

// Shared implements barrier.Observer.
func (r *Recorder) Shared(move barrier.LifetimeMove) {
	r.next.move = move
	r.add(lifetimeMoved)
}

// Set is given each key that the entry sets, and keeps the evidence of imports.
func (r *Recorder) Set(key, value []byte) {
	if !layout.IsAboutImports(key) {
		return
	}
	it, c := item{kind: importsItem}, codec.Decoder(value)
	if bytes.Equal(key, layout.Imports(r.next.place)) {
		it.imports.Code(&c)
	} else {
		it.imported.Code(&c)
		it = importedItemOf(layout.ScopeIn(key), it.imported)
	}
	r.addItem(itemAdded, it)
}
