package wire

// A TargetIdentity tells a backup target from its copies. A part is zero if the target does not give it,
// or need not give every machine the same.
type TargetIdentity struct {
	Inode uint64 `json:"inode,omitzero"`
	Born  int64  `json:"born,omitzero"` // in milliseconds, since protocols round it

	Encrypted bool `json:"encrypted,omitzero"` // is known before any shard is told of the target
}

// Contradicts goes by the parts that both have, since the nodes may mount one share in different ways.
func (id TargetIdentity) Contradicts(other TargetIdentity) bool {
	return id.Inode != 0 && other.Inode != 0 && id.Inode != other.Inode || id.Born != 0 && other.Born != 0 && id.Born != other.Born
}

// A BackupKey is one that the target needs, or that a node holds. Only nodes that are up count.
type BackupKey struct {
	ID      string   `json:"id"`
	Needed  bool     `json:"needed"`
	Nodes   []NodeID `json:"nodes,omitempty"`
	FirstOn []NodeID `json:"first_on,omitempty"` // once that is every node, the target changes to it
}
