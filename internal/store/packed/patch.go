package packed

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/bits"

	"github.com/lanternway/lethe/internal/base/codec"
)

// A patch makes a row's new bytes of its old ones. It is their checksum and a series of steps.
// Each adds some bytes of its own, passes over some old ones, and keeps the next.

const (
	// Where the two differ, the next anchorBytes are looked for in the old ones, up to reachBytes on.
	anchorBytes = 8
	reachBytes  = 512
	// Most are near, where the search is several times as fast.
	nearBytes = 64
)

func appendPatch(patch, from, to []byte) []byte {
	patch = little.AppendUint32(patch, crc32.Checksum(to, castagnoli))
	for len(to) > 0 {
		passed, added := nextInCommon(from, to)
		kept := commonPrefix(from[passed:], to[added:])
		patch = append(binary.AppendUvarint(patch, uint64(added)), to[:added]...)
		patch = binary.AppendUvarint(binary.AppendUvarint(patch, uint64(passed)), uint64(kept))
		from, to = from[passed+kept:], to[added+kept:]
	}
	return patch
}

// nextInCommon returns where a stretch begins that both have, or else the end of to.
func nextInCommon(from, to []byte) (inFrom, inTo int) {
	for ; inTo+anchorBytes <= len(to); inTo += anchorBytes / 2 {
		reach := nearBytes
		if inTo >= nearBytes/2 {
			reach = reachBytes
		}
		if inFrom = bytes.Index(from[:min(len(from), reach)], to[inTo:inTo+anchorBytes]); inFrom < 0 {
			continue
		}
		for inFrom > 0 && inTo > 0 && from[inFrom-1] == to[inTo-1] {
			inFrom, inTo = inFrom-1, inTo-1
		}
		return inFrom, inTo
	}
	return 0, len(to)
}

func commonPrefix(a, b []byte) (n int) {
	size := min(len(a), len(b))
	for ; n+8 <= size; n += 8 {
		if differs := little.Uint64(a[n:]) ^ little.Uint64(b[n:]); differs != 0 {
			return n + bits.TrailingZeros64(differs)/8
		}
	}
	for n < size && a[n] == b[n] {
		n++
	}
	return n
}

// patched reports false if the patch is damaged, or was made for other bytes.
func patched(from, patch []byte) (to []byte, ok bool) {
	var sum [checksumBytes]byte
	c := codec.Decoder(patch)
	for codec.Fixed(&c, sum[:]); len(c.Buffer()) > 0; {
		var added []byte
		var passed, kept uint32
		codec.Bytes(&c, &added)
		codec.Uint(&c, &passed)
		if codec.Uint(&c, &kept); uint64(passed)+uint64(kept) > uint64(len(from)) {
			return nil, false
		}
		to, from = append(append(to, added...), from[passed:][:kept]...), from[passed+kept:]
	}
	return to, !c.Failed() && crc32.Checksum(to, castagnoli) == little.Uint32(sum[:])
}
