package disk

import (
	"cmp"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/wire"
)

// A Raft entry is written as a key, so that it shares a frame of the commit log
// with the rest of its batch. entries.go keeps it out of Pebble from there on.

func (b *batch) AppendEntry(group wire.GroupID, index uint64, entry []byte) {
	b.Set(layout.Entry(group, index), entry)
}

func (b *batch) DropEntries(group wire.GroupID, lo, hi uint64) {
	b.DeleteSpan(layout.Entries(group, lo, hi))
}

// ReadEntries implements kv.LogReader.
func (s *Store) ReadEntries(group wire.GroupID, lo, hi uint64, use func(entry []byte) error) (err error) {
	for _, entry := range s.entriesIn(layout.Entries(group, lo, hi)) {
		if err = use(entry); err != nil {
			break
		}
	}
	return cmp.Or(s.Err(), err)
}
