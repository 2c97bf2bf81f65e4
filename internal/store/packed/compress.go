package packed

import (
	"sync"

	"github.com/klauspost/compress/zstd"
)

// Pages of lasting rows are most of a store, and are seldom read. So they are stored as Zstandard frames.

// compressedBit is in the size of an extent in a page table.
const compressedBit = 1 << 31

// frameMagic begins a compressed value, and may begin another.
var frameMagic = []byte{0x28, 0xb5, 0x2f, 0xfd}

var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithWindowSize(128<<10), zstd.WithEncoderConcurrency(1+maxHelpers))
		return e // those options are valid
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(64<<20))
		return d
	})
)

// addPage compresses only a page of lasting rows.
func addPage(add func(stream, func([]byte) []byte) extent, ref pageRef, compresses bool, encode func([]byte) []byte) extent {
	if !compresses || ref.stream() != lastingPages {
		return add(ref.stream(), encode)
	}
	frame := encoder().EncodeAll(encode(nil), nil)
	at := add(lastingPages, func(b []byte) []byte { return append(b, frame...) })
	at.compressed = true
	return at
}

// expand reports false if a compressed value is damaged.
func (e extent) expand(stored []byte) (value []byte, whole bool) {
	if !e.compressed {
		return stored, true
	}
	value, err := decoder().DecodeAll(stored, nil)
	return value, err == nil
}
