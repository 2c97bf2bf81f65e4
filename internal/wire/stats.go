package wire

import "github.com/lanternway/lethe/internal/base/codec"

// Stats are the Report of a GetStats. They count live records. Its Result has the Revision at which the next page begins, or none.
type Stats struct {
	Memories uint64 `json:"memories"`
	Bytes    uint64 `json:"bytes"` // of their keys, values and embeddings
}

// Code is the binary form.
func (s *Stats) Code(c *codec.Coder) {
	codec.Uint(c, &s.Memories)
	codec.Uint(c, &s.Bytes)
}
