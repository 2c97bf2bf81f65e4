package control

import (
	"slices"

	"github.com/lanternway/lethe/internal/kv"
	"github.com/lanternway/lethe/internal/wire"
)

// A stored map has a key for each member and each shard, so that a change costs
// the same in a cluster of any size. These bytes follow its prefix.
const (
	headPart   = 'h' // wire.Map, without members and shards
	memberPart = 'm' // id: wire.Member
	shardPart  = 's' // the range's first point: wire.Shard
)

func partKey(prefix kv.Key, part byte) kv.Key { return slices.Clone(prefix).Byte(part) }

// SaveMap brings the map under a prefix up to date by a delta from Map.Since.
func SaveMap(b kv.Batch, prefix kv.Key, delta *wire.Map) {
	head := *delta
	head.Members, head.Shards = nil, nil
	b.Set(partKey(prefix, headPart), wire.JSON(head))
	for _, member := range delta.Members {
		b.Set(partKey(prefix, memberPart).Uint64(uint64(member.ID)), wire.JSON(member))
	}
	for _, shard := range delta.Shards {
		b.Set(partKey(prefix, shardPart).Uint32(shard.Range.First), wire.JSON(shard))
	}
}

// LoadMap returns the map under a prefix, or nil if there is none.
func LoadMap(r kv.Reader, prefix kv.Key) (m *wire.Map, err error) {
	l := &loader{reader: r}
	if each(l, partKey(prefix, headPart), func(head *wire.Map) { m = head }); m != nil {
		each(l, partKey(prefix, memberPart), func(member *wire.Member) { m.Members = append(m.Members, *member) })
		each(l, partKey(prefix, shardPart), func(shard *wire.Shard) { m.Shards = append(m.Shards, *shard) })
	}
	return m, l.err
}
