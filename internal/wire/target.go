package wire

import "github.com/lanternway/lethe/internal/base/codec"

// A TargetIdentity tells a backup target from its copies. A part is zero if the target does not give it,
// or need not give every machine the same.
type TargetIdentity struct {
	Inode uint64 `json:"inode,omitzero"`
	Born  int64  `json:"born,omitzero"` // in milliseconds, since protocols round it

	// From store floor 7. Both are known before any shard is told of the target.
	Encrypted bool   `json:"encrypted,omitzero"`
	DataKey   string `json:"data_key,omitzero"` // the id of its latest
}

// OfAnyCopy returns what every copy of the target shares, however old.
func (id TargetIdentity) OfAnyCopy() TargetIdentity { return TargetIdentity{Encrypted: id.Encrypted} }

// Unchecked leaves out the parts that take a request to compare.
func (id TargetIdentity) Unchecked() TargetIdentity {
	id.Inode, id.Born = 0, 0
	return id
}

// TargetKeys are the ids of the keys of an encrypted target.
type TargetKeys struct {
	Operator string `json:"operator"` // opens the target
	Data     string `json:"data"`     // encrypts what is written from now on
}

// A BackupKey is one that the target needs, or that a node holds. Only nodes that are up count.
type BackupKey struct {
	ID      string   `json:"id"`
	Needed  bool     `json:"needed"`
	Nodes   []NodeID `json:"nodes,omitempty"`
	FirstOn []NodeID `json:"first_on,omitempty"` // once that is every node, the target changes to it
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
	First        uint64 // from store floor 7: the run that ends at the Note begins here, and its mark may be on its way
}

// Code is the binary form.
func (s *Sighting) Code(c *codec.Coder) {
	codec.Word(c, &s.Stream)
	codec.Uint(c, &s.Note)
	codec.Uint(c, &s.Adoptions)
	codec.String(c, &s.Problem)
	if codec.Tail(c, s.First != 0) {
		codec.Uint(c, &s.First)
	}
}

// KeysSaved says that a voter of the control group has saved a revision of the API keys at the target that it sees.
// It is of store version 7.
type KeysSaved struct{ Stream, Adoptions, Revision uint64 }

// Code is the binary form.
func (k *KeysSaved) Code(c *codec.Coder) {
	codec.Word(c, &k.Stream)
	codec.Uint(c, &k.Adoptions)
	codec.Uint(c, &k.Revision)
}
