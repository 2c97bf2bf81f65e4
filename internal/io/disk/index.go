package disk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/wire"
)

// entries finds the Raft entries that lie in the commit log. They hide any with
// the same keys in Pebble, which gets only those that outlive their file.
//
// A log grows at its end and is cut at its start, so each is a sorted slice.
type entries struct {
	mu   sync.Mutex
	logs []*logIndex // by prefix; none is empty
}

// prefixBytes is the part of an entry's key that comes before its index.
const prefixBytes = layout.EntryKeyBytes - 8

type logIndex struct {
	prefix    [prefixBytes]byte
	slots     []slot // by index
	rewritten bool   // they may not lie in that order
}

type slot struct {
	index uint64
	extent
}

// An extent is where an entry lies.
type extent struct {
	size, checksum uint32
	at             position
}

func (e extent) end() position { return e.at + position(e.size) }

func (e extent) check(value []byte) error {
	if checksum(value, e.at) != e.checksum {
		return fmt.Errorf("the Raft entry at position %x of the commit log fails its checksum", e.at)
	}
	return nil
}

type entryRef struct {
	key [layout.EntryKeyBytes]byte
	extent
}

func (l *logIndex) ref(i int) entryRef {
	ref := entryRef{extent: l.slots[i].extent}
	binary.BigEndian.PutUint64(ref.key[copy(ref.key[:], l.prefix[:]):], l.slots[i].index)
	return ref
}

func indexIn(key []byte) uint64 { return binary.BigEndian.Uint64(key[prefixBytes:]) }

func (l *logIndex) search(index uint64) (i int, found bool) {
	if n := len(l.slots); n == 0 || l.slots[n-1].index < index {
		return n, false
	}
	return slices.BinarySearchFunc(l.slots, index, func(s slot, index uint64) int { return cmp.Compare(s.index, index) })
}

// within returns the range of slots whose keys lie in a span.
func (l *logIndex) within(span kv.Span) (lo, hi int) {
	from := func(key []byte) int {
		if order := bytes.Compare(l.prefix[:], key[:min(len(key), prefixBytes)]); order > 0 {
			return 0
		} else if order < 0 {
			return len(l.slots)
		}
		return sort.Search(len(l.slots), func(i int) bool {
			ref := l.ref(i)
			return bytes.Compare(ref.key[:], key) >= 0
		})
	}
	return from(span.Start), from(span.End)
}

func (l *logIndex) cut(lo, hi int) {
	if lo == 0 {
		l.slots = l.slots[hi:]
	} else {
		l.slots = slices.Delete(l.slots, lo, hi)
	}
}

// The methods from here to follow need the lock.

func (e *entries) search(key []byte) (i int, found bool) {
	return slices.BinarySearchFunc(e.logs, key[:prefixBytes], func(l *logIndex, prefix []byte) int { return bytes.Compare(l.prefix[:], prefix) })
}

// locate returns a nil log if there is no such entry.
func (e *entries) locate(key []byte) (l *logIndex, i int) {
	if at, found := e.search(key); found {
		if i, found := e.logs[at].search(indexIn(key)); found {
			return e.logs[at], i
		}
	}
	return nil, 0
}

func (e *entries) set(key []byte, where extent) {
	at, found := e.search(key)
	if !found {
		e.logs = slices.Insert(e.logs, at, &logIndex{prefix: [prefixBytes]byte(key)})
	}
	l, s := e.logs[at], slot{indexIn(key), where}
	switch i, found := l.search(s.index); {
	case i == len(l.slots):
		l.slots = append(l.slots, s)
	case found:
		l.slots[i], l.rewritten = s, true
	default:
		l.slots, l.rewritten = slices.Insert(l.slots, i, s), true
	}
}

func (e *entries) dropEmptyLogs() {
	e.logs = slices.DeleteFunc(e.logs, func(l *logIndex) bool { return len(l.slots) == 0 })
}

// follow takes in the writes that lie at a position of the log.
func (e *entries) follow(ws *writes, at position) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, w := range ws.list {
		switch {
		case w.kind == deleteSpan && mayHoldEntries(ws.span(w)):
			for _, l := range e.logs {
				l.cut(l.within(ws.span(w)))
			}
			e.dropEmptyLogs()
		case ws.setsEntry(w):
			start := at + position(w.keyEnd)
			e.set(ws.key(w), extent{size: w.end - w.keyEnd, checksum: checksum(ws.value(w), start), at: start})
		case w.kind == deleteKey && layout.IsEntry(ws.key(w)):
			if l, i := e.locate(ws.key(w)); l != nil {
				l.cut(i, i+1)
				e.dropEmptyLogs()
			}
		}
	}
}

func (e *entries) within(span kv.Span) (refs []entryRef) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, l := range e.logs {
		for i, end := l.within(span); i < end; i++ {
			refs = append(refs, l.ref(i))
		}
	}
	return refs
}

func (e *entries) find(key []byte) (ref entryRef, found bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if l, i := e.locate(key); l != nil {
		return l.ref(i), true
	}
	return ref, false
}

// firstOf returns where the first of a log's entries lies.
func (e *entries) firstOf(group wire.GroupID) (at position, found bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	i, found := e.search(layout.Entry(group, 0))
	if found {
		at = e.logs[i].slots[0].at
	}
	return at, found
}

// bytesBetween adds up the entries that lie in a part of the commit log. It may miss some that were rewritten.
func (e *entries) bytesBetween(start, end position) (bytes int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, l := range e.logs {
		i := sort.Search(len(l.slots), func(i int) bool { return l.slots[i].at >= start })
		for ; i < len(l.slots) && l.slots[i].at < end; i++ {
			bytes += int(l.slots[i].size)
		}
	}
	return bytes
}

// before returns the entries that lie before a position, in that order.
func (e *entries) before(end position) (refs []entryRef) {
	e.mu.Lock()
	for _, l := range e.logs {
		for i, s := range l.slots {
			if s.at <= end { // it points past its key, so an empty entry can lie at the very end
				refs = append(refs, l.ref(i))
			} else if !l.rewritten {
				break
			}
		}
	}
	e.mu.Unlock()
	slices.SortFunc(refs, func(a, b entryRef) int { return cmp.Compare(a.at, b.at) })
	return refs
}

// forget drops the refs, except where an entry has been replaced since.
func (e *entries) forget(refs []entryRef) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, ref := range refs {
		if l, i := e.locate(ref.key[:]); l != nil && l.slots[i].extent == ref.extent {
			l.cut(i, i+1)
		}
	}
	e.dropEmptyLogs()
}
