package kv

import (
	"bytes"
	"encoding/binary"
)

// A Key is built up from parts that sort as they compare. Its methods append,
// so a Key that is shared must be extended only through a copy. It is for
// package layout and for tests: the core asks layout for whole keys.
type Key []byte

// In starts a key in a space.
func In(space byte) Key { return append(make(Key, 0, 48), space) }

// Byte appends b.
func (k Key) Byte(b byte) Key { return append(k, b) }

// Bytes appends b.
func (k Key) Bytes(b []byte) Key { return append(k, b...) }

// Uint32 appends n.
func (k Key) Uint32(n uint32) Key { return binary.BigEndian.AppendUint32(k, n) }

// Uint64 appends n.
func (k Key) Uint64(n uint64) Key { return binary.BigEndian.AppendUint64(k, n) }

// A Span is the keys from Start up to, but not including, End.
type Span struct{ Start, End []byte }

// Contains reports whether the key lies in the span.
func (s Span) Contains(key []byte) bool {
	return bytes.Compare(s.Start, key) <= 0 && bytes.Compare(key, s.End) < 0
}

// Under returns the span of all keys that start with prefix, whose first byte
// is a space.
func Under(prefix []byte) Span {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return Span{prefix, end}
}
