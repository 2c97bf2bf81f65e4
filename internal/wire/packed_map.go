package wire

import (
	"bytes"
	"encoding/gob"
	"errors"
	"math"
)

// HeadOnly is the Since of a MapRequest that asks for the map without its members and shards.
const HeadOnly = math.MaxUint64

// PackShards encodes a map's shards for MapReply.Packed. A whole fleet reads them as it starts,
// and as JSON they would take each process many times longer.
func PackShards(shards []Shard) []byte {
	var packed bytes.Buffer
	_ = gob.NewEncoder(&packed).Encode(shards) // a buffer takes all, and a test tries every field
	return packed.Bytes()
}

// Unpack fills in the shards of Delta, if the reply has them packed.
func (r *MapReply) Unpack() error {
	switch {
	case r.Packed == nil:
		return nil
	case r.Delta == nil:
		return errors.New("the shards came without their map")
	}
	return gob.NewDecoder(bytes.NewReader(r.Packed)).Decode(&r.Delta.Shards)
}
