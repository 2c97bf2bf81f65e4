package kv

import "github.com/lanternway/lethe/internal/wire"

// A store holds a Raft log for each group, beside its keys. Nearly all entries
// are dropped soon and never read, so it may keep them apart. An entry is opaque
// to it, and a range runs from lo up to, but not including, hi.

// A LogWriter is the part of a Batch that changes logs. Its writes are atomic and
// durable with the batch's others, but cannot be read before the commit.
type LogWriter interface {
	// AppendEntry stores a copy of an entry, in place of any at that index.
	AppendEntry(group wire.GroupID, index uint64, entry []byte)
	// DropEntries truncates a log's end, or trims its start.
	DropEntries(group wire.GroupID, lo, hi uint64)
}

// A LogReader is the part of a Store that reads logs. It finds them as last
// committed: they have no snapshots.
type LogReader interface {
	// ReadEntries calls use with each entry in the range, in order, and returns the
	// first error of the store or of use. An entry is valid only during its call.
	ReadEntries(group wire.GroupID, lo, hi uint64, use func(entry []byte) error) error
}
