package wire

import "github.com/lanternway/lethe/internal/base/codec"

// A ShardLoad is a leader's measure of its shard. The control group's leader
// keeps the latest in memory; it is never logged.
type ShardLoad struct {
	Shard    GroupID
	Range    Range  // that was measured
	Bytes    uint64 // on one replica's disk, roughly
	Requests uint64 // a second, over the last ten or so

	// The points at which a split would best halve each figure. Zero means that no
	// split would help, or that the figure is too low to call for one.
	BytesCut, RequestsCut uint32
}

// Code is the binary form.
func (l *ShardLoad) Code(c *codec.Coder) {
	codec.Uint(c, &l.Shard)
	codec.Uint(c, &l.Range.First)
	codec.Uint(c, &l.Range.Last)
	codec.Uint(c, &l.Bytes)
	codec.Uint(c, &l.Requests)
	codec.Uint(c, &l.BytesCut)
	codec.Uint(c, &l.RequestsCut)
}
