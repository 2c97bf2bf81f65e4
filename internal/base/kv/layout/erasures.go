package layout

import (
	"encoding/binary"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Erasure is the key of an entry in a shard's ledger.
func Erasure(id wire.GroupID, e wire.ErasureID) []byte {
	return shard(id).Byte(erasurePart).Uint64(uint64(e.Time)).Bytes(e.Place[:]).Uint64(e.Epoch)
}

// ErasuresAfter spans the entries that follow one.
func ErasuresAfter(id wire.GroupID, e wire.ErasureID) kv.Span {
	return kv.Span{Start: append(Erasure(id, e), 0), End: kv.Under(shard(id).Byte(erasurePart)).End}
}

// ErasureIn returns the id in an Erasure key.
func ErasureIn(key []byte) wire.ErasureID {
	const timeAt = shardEnd + 1
	return wire.ErasureID{Time: memory.Time(binary.BigEndian.Uint64(key[timeAt:])), Place: hashAt(key, timeAt+numberBytes), Epoch: lastNumber(key)}
}
