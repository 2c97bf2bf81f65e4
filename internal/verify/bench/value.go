package bench

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"

	"github.com/lanternway/lethe/internal/verify/ledger"
)

// A value's text ends with a checksum of all before it and of the record that it
// belongs to. So checking it reads no other memory, which would cost a client as
// much as receiving it.
const (
	valueEnd      = `"}`
	checksumBytes = 8
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (d *data) value(c collection, id ledger.ID) []byte {
	value := d.values.Of(int(c), id)
	text, checksum := d.split(value)
	binary.LittleEndian.PutUint64(checksum, d.checksum(crc32.Checksum(text, castagnoli), c, id))
	return value
}

func (d *data) isValue(value []byte, c collection, id ledger.ID) bool {
	if len(value) != d.ValueBytes || string(value[len(value)-len(valueEnd):]) != valueEnd {
		return false
	}
	text, checksum := d.split(value)
	return binary.LittleEndian.Uint64(checksum) == d.checksum(crc32.Checksum(text, castagnoli), c, id)
}

func (d *data) split(value []byte) (text, checksum []byte) {
	at := d.ValueBytes - len(valueEnd) - checksumBytes
	return value[:at], value[at:][:checksumBytes]
}

// checksum returns eight letters, each of which holds four bits.
func (d *data) checksum(ofText uint32, c collection, id ledger.ID) uint64 {
	const fourBits, letters = 0x0f0f0f0f0f0f0f0f, 0x6161616161616161
	sum := uint64(ofText ^ uint32(rand.NewPCG(d.Seed+uint64(c), uint64(id)).Uint64()))
	return (sum|sum>>4<<32)&fourBits + letters
}
