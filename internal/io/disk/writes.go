package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/spare"
)

// writes is a list of changes. Its data is their form in the commit log: for
// each, the kind, the lengths of the key and the value, and those two.
type writes struct {
	list   []write
	data   []byte
	keeper spare.Keeper

	// An index of the first writes. Only a long list has it.
	latest map[uint64]int // by the hash of a key, its last write, counted from 1
	spans  []int          // the writes that delete one, likewise
	marked int
}

type write struct {
	hash               uint64 // of the key
	start, keyEnd, end uint32
	kind               kind
}

type kind uint8

const (
	setKey kind = 1 + iota
	deleteKey
	deleteSpan // from the key to the value
)

var keySeed = maphash.MakeSeed()

func hashOf(key []byte) uint64 { return maphash.Bytes(keySeed, key) }

func (ws *writes) add(k kind, hash uint64, key, value []byte) {
	ws.data = binary.AppendUvarint(binary.AppendUvarint(append(ws.data, byte(k)), uint64(len(key))), uint64(len(value)))
	start := len(ws.data)
	ws.data = spare.Append(append(ws.data, key...), value)
	ws.list = append(ws.list, write{hash, uint32(start), uint32(start + len(key)), uint32(len(ws.data)), k})
}

var errUnknownWrite = errors.New("it holds a write that this binary cannot read")

// parse replaces the list with the one in data, which it keeps.
func (ws *writes) parse(data []byte) error {
	ws.list, ws.data, ws.marked = ws.list[:0], data, 0
	for at := 0; at < len(data); {
		k := kind(data[at])
		at++
		var lengths [2]int
		for i := range lengths {
			length, n := binary.Uvarint(data[at:])
			if n <= 0 || length > uint64(len(data)) {
				return errUnknownWrite
			}
			lengths[i], at = int(length), at+n
		}
		keyEnd, end := at+lengths[0], at+lengths[0]+lengths[1]
		if k < setKey || k > deleteSpan || end > len(data) {
			return errUnknownWrite
		}
		ws.list = append(ws.list, write{hashOf(data[at:keyEnd]), uint32(at), uint32(keyEnd), uint32(end), k})
		at = end
	}
	return nil
}

func (ws *writes) key(w write) []byte   { return ws.data[w.start:w.keyEnd] }
func (ws *writes) value(w write) []byte { return ws.data[w.keyEnd:w.end] }
func (ws *writes) span(w write) kv.Span { return kv.Span{Start: ws.key(w), End: ws.value(w)} }

func (ws *writes) setsEntry(w write) bool { return w.kind == setKey && layout.IsEntry(ws.key(w)) }

// changes reports whether a write sets or deletes the key.
func (ws *writes) changes(w write, hash uint64, key []byte) bool {
	if w.kind == deleteSpan {
		return ws.span(w).Contains(key)
	}
	return w.hash == hash && bytes.Equal(ws.key(w), key)
}

// leaves returns a copy of what a write leaves under its keys.
func (ws *writes) leaves(w write) []byte {
	if w.kind != setKey {
		return nil
	}
	return bytes.Clone(ws.value(w))
}

// lookup returns what the writes leave under a key, if any changes it.
func (ws *writes) lookup(hash uint64, key []byte) (value []byte, found bool) {
	for _, w := range slices.Backward(ws.list[:ws.reach(hash, key)]) {
		if ws.changes(w, hash, key) {
			return ws.leaves(w), true
		}
	}
	return nil, false
}

// reach returns how many writes there are up to the last that may change a key. Without it,
// a batch that looks up each key before it sets it would take quadratic time.
func (ws *writes) reach(hash uint64, key []byte) int {
	const short = 32
	if len(ws.list) <= short {
		return len(ws.list)
	}
	if ws.marked == 0 {
		ws.latest, ws.spans = make(map[uint64]int, len(ws.list)), ws.spans[:0]
	}
	for ; ws.marked < len(ws.list); ws.marked++ {
		if w := ws.list[ws.marked]; w.kind == deleteSpan {
			ws.spans = append(ws.spans, ws.marked+1)
		} else {
			ws.latest[w.hash] = ws.marked + 1
		}
	}
	last := ws.latest[hash]
	for _, at := range slices.Backward(ws.spans) {
		if at < last || ws.span(ws.list[at-1]).Contains(key) {
			return max(at, last)
		}
	}
	return last
}

func (ws *writes) copyTo(b *pebble.Batch, w write) error {
	switch w.kind {
	case deleteKey:
		return b.Delete(ws.key(w), nil)
	case deleteSpan:
		return b.DeleteRange(ws.key(w), ws.value(w), nil)
	default:
		return b.Set(ws.key(w), ws.value(w), nil)
	}
}

func (ws *writes) reset() {
	ws.list, ws.data, ws.latest, ws.marked = ws.list[:0], ws.keeper.Emptied(ws.data), nil, 0
}

// cut leaves the first n.
func (ws *writes) cut(n int) {
	if n == 0 {
		ws.reset()
		return
	}
	if ws.list, ws.data = ws.list[:n], ws.data[:ws.list[n-1].end]; n < ws.marked {
		ws.marked = 0
	}
}
