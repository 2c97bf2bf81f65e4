package feed

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Cursor is the text of the place after an erase. It has a checksum, since a damaged one could skip erases.
func Cursor(after wire.ErasureID) string {
	data := codec.Append(nil, &after)
	return "e" + base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))) // never a leading dash
}

// Parse reads a Cursor. The empty one stands at the start of the retention.
func Parse(cursor string, now memory.Time) (after wire.ErasureID, _ *memory.Error) {
	if cursor == "" {
		return wire.ErasureID{Time: max(now.Add(-wire.ErasuresKept), 0)}, nil
	}
	data, _ := base64.RawURLEncoding.DecodeString(cursor[1:]) // the comparison shows any error
	if codec.Decode(data[:max(len(data)-crc32.Size, 0)], &after) != nil || Cursor(after) != cursor {
		return after, memory.Errorf(memory.InvalidRequest, "cursor is not one that the feed of erases returned")
	}
	return after, nil
}
