package memory

import (
	"encoding/binary"
	"unsafe"
)

// DecodePlain decodes a record as Code does, but in a third of the time, if it is plain
// as nearly all of a page's are: it has a short name, and no ancestors, embedding or score.
// It returns the size of the binary form, or zero if that is for Code to decode or refuse.
func (r *Record) DecodePlain(buf []byte) (size int) {
	owner, rest := shortText(buf)
	namespace, rest := shortText(rest)
	key, rest := shortText(rest)
	length, n := binary.Uvarint(rest)
	if n <= 0 || length == 0 || length > uint64(len(rest)-n) {
		return 0
	}
	end := n + int(length)
	value := rest[n:end:end]
	revision, n := binary.Uvarint(rest[end:])
	// Three times, the flags, the embedding's length and the score.
	const flags, tailBytes = 3 * 8, 3*8 + 1 + 1 + 8
	if n <= 0 || len(rest)-end-n < tailBytes {
		return 0
	}
	tail, word := rest[end+n:][:tailBytes], binary.LittleEndian
	if tail[flags] > 1 || tail[flags+1] != 0 || word.Uint64(tail[flags+2:]) != 0 {
		return 0
	}
	r.Owner, r.Namespace.packed, r.Key, r.Value, r.Revision = owner, namespace, key, value, revision
	r.CreatedAt, r.UpdatedAt, r.ExpiresAt = Time(word.Uint64(tail)), Time(word.Uint64(tail[8:])), Time(word.Uint64(tail[16:]))
	r.Unindexed, r.Embedding, r.Score = tail[flags] == 1, nil, 0
	return len(buf) - len(rest) + end + n + tailBytes
}

// shortText splits off a string whose length takes one byte. Otherwise it leaves no rest.
func shortText(buf []byte) (text string, rest []byte) {
	if len(buf) == 0 || buf[0] >= 0x80 || int(buf[0])+1 >= len(buf) {
		return "", nil
	}
	return unsafe.String(&buf[1], int(buf[0])), buf[1+buf[0]:]
}
