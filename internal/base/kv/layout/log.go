package layout

import (
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/wire"
)

// A log's key is LogSpace, its group and a part. Only a header has its part
// before the group: the headers lie together, after all logs, so that they can be listed.
const (
	appliedPart = 'a' // : the index of the last entry that is in the state
	entryPart   = 'e' // index: the entry
	headerPart  = 'h' // group: term, vote, roster, and where the log begins
)

func groupLog(group wire.GroupID) kv.Key { return kv.In(LogSpace).Uint64(uint64(group)) }

// LogApplied is the key of a group's applied index.
func LogApplied(group wire.GroupID) []byte { return groupLog(group).Byte(appliedPart) }

// LogHeader is the key of a group's header.
func LogHeader(group wire.GroupID) []byte {
	return kv.In(LogSpace).Byte(headerPart).Uint64(uint64(group))
}

// LogHeaders spans the headers of all groups.
func LogHeaders() kv.Span { return kv.Under(kv.In(LogSpace).Byte(headerPart)) }

// GroupIn returns the group in a LogHeader key.
func GroupIn(key []byte) wire.GroupID { return wire.GroupID(lastNumber(key)) }

// The rest is how a store files the entries that it is given through
// kv.LogWriter. It is for stores, and for tools that search a whole disk.

// EntryKeyBytes is the length of an Entry key.
const EntryKeyBytes = 1 + numberBytes + 1 + numberBytes

// Entry is the key of one Raft entry.
func Entry(group wire.GroupID, index uint64) []byte {
	return groupLog(group).Byte(entryPart).Uint64(index)
}

// Entries spans a group's entries from lo up to, but not including, hi.
func Entries(group wire.GroupID, lo, hi uint64) kv.Span {
	return kv.Span{Start: Entry(group, lo), End: Entry(group, hi)}
}

// Logs spans every key of every log.
func Logs() kv.Span { return kv.Under(kv.In(LogSpace)) }

// IsEntry picks the Entry keys.
func IsEntry(key []byte) bool { return len(key) == EntryKeyBytes && key[0] == LogSpace }
