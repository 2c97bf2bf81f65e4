package barrier

import (
	"iter"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// Each row is in the expiry index, and is filed anew if it is alive when due. That would be late for a
// lifetime that has been shortened. So that has an entry too, under its first revision with this bit.
const lifetimeBit = 1 << 63

// A dueLifetime is the value of such an entry.
type dueLifetime struct {
	scope   memory.Hash
	unswept uint64 // the revision at which its sweep goes on
	listed  bool   // as the lifetime was, which may have begun anew since
}

// Code is the binary form.
func (d *dueLifetime) Code(c *codec.Coder) {
	codec.Fixed(c, d.scope[:])
	codec.Uint(c, &d.unswept)
	if codec.Tail(c, d.listed) {
		codec.Bool(c, &d.listed)
	}
}

func (o *Owner) scheduleLifetime(s *sharedLifetime, due uint64) {
	if s.due != 0 {
		o.batch.Delete(layout.Expiry(s.due, o.place, s.first|lifetimeBit))
	}
	if s.due = due; due != 0 {
		o.batch.Set(layout.Expiry(due, o.place, s.first|lifetimeBit), codec.Append(nil, &dueLifetime{s.scope, Newest, s.listed}))
		o.batch.Set(layout.Calendar(o.Shard, due), nil)
	}
}

// reviewLifetime is Review for one that has come due. It reports false if the batch has ended first.
func (o *Owner) reviewLifetime(key, value []byte) (done bool) {
	var entry dueLifetime
	first := layout.RevisionIn(key) &^ lifetimeBit
	if codec.Decode(value, &entry) != nil {
		o.Corrupt(first, "has an entry in the expiry index that cannot be decoded")
		return false
	}
	if s := o.loadLifetime(entry.scope); s.first == first && s.deadline > o.Now {
		o.scheduleLifetime(s, dueAt(s.renewal.At, s.deadline))
		o.storeLifetime(s)
		clear(o.lifetimes)
		return true
	}
	if entry.unswept = o.Visit(o.unsweptRows(&entry, first), o.reap); entry.unswept != 0 {
		o.batch.Set(key, codec.Append(nil, &entry))
		return false
	}
	o.batch.Delete(key)
	return true
}

// unsweptRows yields rows among which are all of an ended lifetime's.
func (o *Owner) unsweptRows(entry *dueLifetime, first uint64) iter.Seq[*Row] {
	above := first - 1
	if entry.listed {
		return o.listedRows([]memory.Hash{entry.scope}, entry.unswept, above)
	}
	if o.Whole {
		above = 0 // so one pass takes the owner's other ended threads too, and with them their entries
	}
	return func(yield func(*Row) bool) { o.packedRows(nil, entry.unswept, above, yield) }
}
