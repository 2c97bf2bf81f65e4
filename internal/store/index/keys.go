package index

import (
	"iter"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A KeySource is a selection in one snapshot, for lists by key. Under the same Rules of its
// Stamp a record joins it only by a write, and keeps its name for as long as its revision.
type KeySource interface {
	Stamp() Stamp
	// Sorted returns the records above a revision, in the order of their names. It gives up if they pass the Room.
	Sorted(above uint64, room Room) (_ []uint64, ok bool)
	// Name reports false if the record is no longer selected.
	Name(revision uint64) (memory.Source, bool)
	Compare(a, b memory.Source) int
	Allows(bytes int) bool
}

// Keys are the records of a selection in the order of their names. They hold only revisions, and each
// use looks those up. So they show nothing that has gone, and keep no name in memory.
type Keys struct {
	stamp     Stamp
	revisions []uint64
	missed    int // lookups that found a record gone, since all were sorted
	lacks     int // the bytes that it takes for another try, after there was no room
}

// Thresholds say when Keys are worth their work. No answer depends on them.
type Thresholds struct {
	PassedOver       int    // rows that a page scans in vain before it asks for Keys
	Unsorted         uint64 // revisions that a page looks through before they are added to the Keys
	LookupsPerInsert int    // about what it takes to find a record's place
}

// UsualThresholds fit the costs of rows and lookups.
var UsualThresholds = Thresholds{PassedOver: 256, Unsorted: 128, LookupsPerInsert: 16}

// RevisionBytes is what a record takes while Keys are made.
const RevisionBytes = 24

func (k *Keys) bytes() int { return 8 * cap(k.revisions) }

// Keys returns nil if the Index is of no use to this read. They are valid until the Index is given back.
func (x *Index) Keys(source KeySource, room Room, limits Thresholds) *Keys {
	k, now := &x.keys, source.Stamp()
	if !k.stamp.precedes(&now) { // they may lack what this older snapshot still has
		return nil
	}
	isStale := now.Rules != k.stamp.Rules || k.missed*rowsPerLookup > len(k.revisions)
	if !isStale && now.Revision-k.stamp.Revision <= limits.Unsorted {
		return k
	}
	if !room(max(k.bytes(), k.lacks)) {
		return nil
	}
	next := Keys{stamp: now}
	hasRoom := func(bytes int) bool {
		next.lacks = 2 * (2*k.bytes() + bytes)
		return room(2*k.bytes() + bytes)
	}
	ok := true
	if !isStale {
		next.revisions, ok = source.Sorted(k.stamp.Revision, hasRoom)
		isStale = len(next.revisions)*limits.LookupsPerInsert > len(k.revisions)
	}
	if ok && isStale {
		next.revisions, ok = source.Sorted(0, hasRoom)
	} else if ok {
		next.revisions = k.with(source, next.revisions)
		next.missed = k.missed
	}
	switch {
	case !source.Allows(0): // a scan may have been cut short
		return nil
	case !ok:
		*k = Keys{lacks: next.lacks}
		return nil
	}
	next.lacks = 0
	*k = next
	return k
}

// with returns the revisions with later records among them.
func (k *Keys) with(source KeySource, later []uint64) []uint64 {
	if len(later) == 0 {
		return k.revisions
	}
	all := make([]uint64, len(k.revisions)+len(later))
	end := len(k.revisions)
	for i, revision := range slices.Backward(later) {
		name, _ := source.Name(revision)
		isAfter := func(other memory.Source) bool { return source.Compare(other, name) > 0 }
		at := end
		if k.search(source, max(end-1, 0), end, isAfter) < end { // most keys rise, so the last place is tried first
			at = k.search(source, 0, end, isAfter)
		}
		copy(all[at+i+1:], k.revisions[at:end])
		all[at+i], end = revision, at
	}
	copy(all, k.revisions[:end])
	return all
}

// search returns a place that has all live records which are not isAfter before it, and no others.
func (k *Keys) search(source KeySource, low, high int, isAfter func(memory.Source) bool) int {
	for low < high {
		middle := (low + high) / 2
		probe := middle
		name, lives := k.name(source, probe)
		for !lives && probe+1 < high {
			probe++
			name, lives = k.name(source, probe)
		}
		if lives && !isAfter(name) {
			low = probe + 1
		} else {
			high = middle
		}
	}
	return low
}

func (k *Keys) name(source KeySource, place int) (memory.Source, bool) {
	name, lives := source.Name(k.revisions[place])
	if !lives {
		k.missed++
	}
	return name, lives
}

// UpTo is the revision above which records are not among them.
func (k *Keys) UpTo() uint64 { return k.stamp.Revision }

// From yields the live records from where isAfter begins to hold: those after that place, or those before it and backward.
func (k *Keys) From(source KeySource, isAfter func(memory.Source) bool, backward bool) iter.Seq2[uint64, memory.Source] {
	return func(yield func(uint64, memory.Source) bool) {
		place, step := k.search(source, 0, len(k.revisions), isAfter), 1
		if backward {
			place, step = place-1, -1
		}
		for ; place >= 0 && place < len(k.revisions); place += step {
			if name, lives := k.name(source, place); lives && !yield(k.revisions[place], name) {
				return
			}
		}
	}
}

// Due is a time before which none of the records ends.
func (v *View) Due() memory.Time { return v.due }

// Revisions yields those of the live records, the highest first.
func (v *View) Revisions(yield func(uint64) bool) {
	for record, revision := range slices.Backward(v.revisions) {
		if v.lives(record) && !yield(revision) {
			return
		}
	}
}
