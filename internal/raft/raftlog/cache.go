package raftlog

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// cachedEntryBytes is about what a cached entry takes besides its data.
const cachedEntryBytes = 128

// A Cache is the room that a node's logs share for entries that are yet to be applied.
// What does not fit is read back from the store.
type Cache struct{ Free int }

// keep caches as many of the entries as there is room for. Without a Cache there always is.
func (c *Cache) keep(slots []slot, entries []*raftpb.Entry) {
	for i, entry := range entries {
		if c != nil {
			size := cachedEntryBytes + len(entry.GetData())
			if size > c.Free {
				return
			}
			c.Free -= size
		}
		slots[i].cached = entry
	}
}

// Detach copies the last so many entries, as far as they are cached. A peer's
// are part of its mail, and would keep all of that in memory.
func (l *Log) Detach(count int) {
	slots, size := l.slots[len(l.slots)-count:], 0
	for i := range slots {
		size += len(slots[i].cached.GetData())
	}
	data, copies := make([]byte, 0, size), make([]struct {
		raftpb.Entry
		kind        raftpb.EntryType
		term, index uint64
	}, count)
	for i := 0; i < count && slots[i].cached != nil; i++ {
		entry, own, start := slots[i].cached, &copies[i], len(data)
		own.kind, own.term, own.index, data = entry.GetType(), entry.GetTerm(), entry.GetIndex(), append(data, entry.GetData()...)
		if own.Term, own.Index = &own.term, &own.index; entry.Type != nil {
			own.Type = &own.kind
		}
		if slots[i].cached = &own.Entry; entry.Data != nil {
			own.Data = slices.Clip(data[start:])
		}
	}
}

func (c *Cache) release(slots []slot) {
	for i := range slots {
		if entry := slots[i].cached; entry != nil && c != nil {
			c.Free += cachedEntryBytes + len(entry.GetData())
		}
		slots[i].cached = nil
	}
}
