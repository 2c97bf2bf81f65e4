package feed

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A Cursor is how far a follower has come.
type Cursor struct {
	Cluster uint64
	After   wire.ErasureID
	// Gap is the latest restore or repair from before the follower's first page. Any later one may have taken entries from it.
	Gap   memory.Time
	first bool // it has had no page yet
}

// Start returns the Cursor at the start of the retention.
func Start(cluster uint64, now memory.Time) Cursor {
	return Cursor{Cluster: cluster, After: wire.ErasureID{Time: max(now.Add(-wire.ErasuresKept), 0)}, first: true}
}

// Code is the binary form.
func (c *Cursor) Code(coder *codec.Coder) {
	codec.Word(coder, &c.Cluster)
	c.After.Code(coder)
	codec.Word(coder, &c.Gap)
}

// String has a checksum, since a damaged cursor could skip erases. It never begins with a dash.
func (c Cursor) String() string {
	data := codec.Append(nil, &c)
	return "e" + base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// Parse reads a Cursor. The empty text is the Start.
func Parse(text string, cluster uint64, now memory.Time) (c Cursor, _ *memory.Error) {
	if text == "" {
		return Start(cluster, now), nil
	}
	data, _ := base64.RawURLEncoding.DecodeString(text[1:]) // the comparison shows any error
	if codec.Decode(data[:max(len(data)-crc32.Size, 0)], &c) != nil || c.String() != text {
		return c, memory.Errorf(memory.InvalidRequest, "cursor is not one that the feed of erases returned")
	}
	if c.Cluster != cluster {
		return c, lost("it is another cluster's, or from before this one was restored")
	}
	return c, nil
}

func lost(why string) *memory.Error {
	return memory.Errorf(memory.CursorLost, "the cursor is void, since %s; read a page without a cursor, then check every copy against the store, and go on from that page", why)
}
