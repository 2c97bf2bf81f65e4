package wire

import "github.com/lanternway/lethe/internal/base/codec"

// A TargetIdentity tells a backup target from its copies. A part is zero if the target does not give it,
// or need not give every machine the same.
type TargetIdentity struct {
	Inode uint64 `json:"inode,omitzero"`
	Born  int64  `json:"born,omitzero"` // in milliseconds, since protocols round it
}

// Contradicts goes by the parts that both have, since the nodes may mount one share in different ways.
func (id TargetIdentity) Contradicts(other TargetIdentity) bool {
	return id.Inode != 0 && other.Inode != 0 && id.Inode != other.Inode || id.Born != 0 && other.Born != 0 && id.Born != other.Born
}

// A Sighting asks a voter whether the target that it sees has a shard's journal up to a note, or answers that.
// Without a Note it says unasked that its target is behind. To a node outside the shard it says what has been shipped.
// It is of store version 6.
type Sighting struct {
	Stream, Note uint64
	Adoptions    uint64 // unless it asks or answers: as many as the sender knew of
	Problem      string // empty for yes
}

// Code is the binary form.
func (s *Sighting) Code(c *codec.Coder) {
	codec.Word(c, &s.Stream)
	codec.Uint(c, &s.Note)
	codec.Uint(c, &s.Adoptions)
	codec.String(c, &s.Problem)
}
