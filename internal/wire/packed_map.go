package wire

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io"
	"math"
)

// HeadOnly is the Since of a MapRequest that asks for the map without its members and shards.
const HeadOnly = math.MaxUint64

// maxMapBytes is the JSON of about a million shards.
const maxMapBytes = 128 << 20

// PackMap compresses a delta's JSON, for MapReply.Packed.
func PackMap(delta []byte) []byte {
	var packed bytes.Buffer
	w, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // the level is valid
	_, _ = w.Write(delta)                                // a buffer takes all
	_ = w.Close()
	return packed.Bytes()
}

// Unpack fills in Delta, if the reply has it packed.
func (r *MapReply) Unpack() error {
	if r.Packed == nil {
		return nil
	}
	plain, err := gzip.NewReader(bytes.NewReader(r.Packed))
	if err != nil {
		return err
	}
	return json.NewDecoder(io.LimitReader(plain, maxMapBytes)).Decode(&r.Delta)
}
