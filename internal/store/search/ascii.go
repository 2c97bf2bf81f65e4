package search

import (
	"encoding/binary"
	"unicode/utf8"
	"unsafe"
)

// These functions look at eight bytes at a time, as one number.
const (
	lowBits  = 0x0101010101010101
	highBits = 0x8080808080808080
)

// asciiPrefix returns how many of the text's first bytes are ASCII.
func asciiPrefix(text string) (n int) {
	bytes := unsafe.Slice(unsafe.StringData(text), len(text))
	for n+8 <= len(bytes) && binary.LittleEndian.Uint64(bytes[n:])&highBits == 0 {
		n += 8
	}
	for n < len(text) && text[n] < utf8.RuneSelf {
		n++
	}
	return n
}

func isASCII(text string) bool { return asciiPrefix(text) == len(text) }

// lettersOf has a bit for each of the first 64 bytes of ASCII text, the first lowest,
// which is set for a letter or digit.
func lettersOf(text string) (letters uint64) {
	var block [64]byte
	copy(block[:], text)
	for i := 0; i < len(block); i += 8 {
		eight := binary.LittleEndian.Uint64(block[i:])
		found := between(eight|0x20*lowBits, 'a', 'z') | between(eight, '0', '9')
		letters |= (found >> 7) * 0x0102040810204080 >> 56 << i // gathers one bit of each byte
	}
	return letters
}

// between sets the high bit of each ASCII byte that lies from first to last.
func between(eight, first, last uint64) uint64 {
	return (eight + (0x80-first)*lowBits) &^ (eight + (0x7f-last)*lowBits) & highBits
}
