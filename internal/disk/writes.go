package disk

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// writes is a list of sets and deletes, in one buffer.
type writes struct {
	list []write
	data []byte
}

type write struct {
	hash               uint64 // of the key
	start, keyEnd, end int
	deletes, replaced  bool
}

var keySeed = maphash.MakeSeed()

func hashOf(key []byte) uint64 { return maphash.Bytes(keySeed, key) }

// add appends a set or, if the value is nil, a delete.
func (ws *writes) add(hash uint64, key, value []byte) {
	start := len(ws.data)
	ws.data = append(append(ws.data, key...), value...)
	ws.list = append(ws.list, write{hash: hash, start: start, keyEnd: start + len(key), end: len(ws.data), deletes: value == nil})
}

func (ws *writes) key(w write) []byte { return ws.data[w.start:w.keyEnd] }

func (ws *writes) value(w write) []byte {
	if w.deletes {
		return nil
	}
	return ws.data[w.keyEnd:w.end]
}

// match returns a copy of the write's value, if it is to this key.
func (ws *writes) match(w write, key []byte) (value []byte, found bool) {
	if !bytes.Equal(ws.key(w), key) {
		return nil, false
	}
	return bytes.Clone(ws.value(w)), true
}

// sorted drops the replaced writes and orders the rest, which lets Pebble insert
// each next to the one before.
func (ws *writes) sorted() *writes {
	ws.list = slices.DeleteFunc(ws.list, func(w write) bool { return w.replaced })
	slices.SortFunc(ws.list, func(a, b write) int { return cmp.Or(bytes.Compare(ws.key(a), ws.key(b)), a.start-b.start) })
	return ws
}

func (ws *writes) copyTo(b *pebble.Batch) (err error) {
	for _, w := range ws.list {
		switch {
		case err != nil:
		case w.deletes:
			err = b.Delete(ws.key(w), nil)
		default:
			err = b.Set(ws.key(w), ws.value(w), nil)
		}
	}
	return err
}

func (ws *writes) reset() {
	if ws.list, ws.data = ws.list[:0], ws.data[:0]; cap(ws.data) > 4*maxPendingBytes {
		ws.data = nil
	}
}
