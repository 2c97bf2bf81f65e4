package memkv

import (
	"cmp"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/wire"
)

// Entries lie among the keys, so that a search of the whole store finds them too.

func (b *batch) AppendEntry(group wire.GroupID, index uint64, entry []byte) {
	b.Set(layout.Entry(group, index), entry)
}

func (b *batch) DropEntries(group wire.GroupID, lo, hi uint64) {
	if lo < hi {
		b.DeleteSpan(layout.Entries(group, lo, hi))
	}
}

// ReadEntries implements kv.LogReader.
func (s *Store) ReadEntries(group wire.GroupID, lo, hi uint64, use func(entry []byte) error) (err error) {
	snapshot := s.Snapshot()
	for _, entry := range snapshot.Scan(layout.Entries(group, lo, hi)) {
		if err = use(entry); err != nil {
			break
		}
	}
	return cmp.Or(snapshot.Close(), err)
}
