package control

import (
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/wire"
)

// SaveMap brings a stored map up to date by a delta from Map.Since.
func SaveMap(b kv.Batch, at layout.Map, delta *wire.Map) {
	head := *delta
	head.Members, head.Shards = nil, nil
	b.Set(at.Head(), wire.JSON(head))
	for _, member := range delta.Members {
		b.Set(at.Member(member.ID), wire.JSON(member))
	}
	for _, shard := range delta.Shards {
		b.Set(at.Shard(shard.Range), wire.JSON(shard))
	}
}

// LoadMap returns a stored map, or nil if there is none.
func LoadMap(r kv.Reader, at layout.Map) (m *wire.Map, err error) {
	l := &loader{reader: r}
	if each(l, at.HeadSpan(), func(head *wire.Map) { m = head }); m != nil {
		each(l, at.Members(), func(member *wire.Member) { m.Members = append(m.Members, *member) })
		each(l, at.Shards(), func(shard *wire.Shard) { m.Shards = append(m.Shards, *shard) })
	}
	return m, l.err
}
