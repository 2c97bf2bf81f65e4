package wire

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
