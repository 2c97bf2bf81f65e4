// Package legible shows stored bytes as someone with the disk could read them. Every test that
// searches for erased bytes goes through it, since a plain search passes over whatever is compressed.
package legible

import (
	"bytes"
	"iter"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
)

var frameMagic = []byte{0x28, 0xb5, 0x2f, 0xfd}

var decoder = sync.OnceValue(func() *zstd.Decoder {
	d, err := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(64<<20))
	if err != nil {
		panic(err)
	}
	return d
})

// Segment returns a segment's bytes, followed by the content of each Zstandard frame among them.
// It asks no root where those lie, so it also finds the dead ones.
func Segment(raw []byte) []byte {
	all := slices.Clip(raw)
	for rest := raw; ; rest = rest[1:] {
		at := bytes.Index(rest, frameMagic)
		if at < 0 {
			return all
		}
		rest = rest[at:]
		content, _ := decoder().DecodeAll(rest, nil) // it fails at whatever follows the frame
		all = append(all, content...)
	}
}

// Pairs yields all that a store without files holds.
func Pairs(r kv.Reader) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, value := range r.Scan(layout.Everything()) {
			if layout.SegmentParts().Contains(key) {
				value = Segment(value)
			}
			if !yield(key, value) {
				return
			}
		}
	}
}
