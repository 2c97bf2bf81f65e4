package raftlog

import (
	"bytes"

	"go.etcd.io/raft/v3/raftpb"
)

// cachedEntryBytes is about what a cached entry takes besides its data.
const cachedEntryBytes = 128

// A Cache is the room that a node's logs share for entries that are yet to be applied.
// What does not fit is read back from the store.
type Cache struct{ Free int }

// keep returns the entry to cache, or nil if there is no room. Without a Cache there always is.
func (c *Cache) keep(entry *raftpb.Entry) *raftpb.Entry {
	if c == nil {
		return entry
	}
	size := cachedEntryBytes + len(entry.GetData())
	if size > c.Free {
		return nil
	}
	c.Free -= size
	// A peer's entry is part of its mail, and would keep all of that in memory.
	own := &struct {
		raftpb.Entry
		kind        raftpb.EntryType
		term, index uint64
	}{kind: entry.GetType(), term: entry.GetTerm(), index: entry.GetIndex()}
	if own.Term, own.Index, own.Data = &own.term, &own.index, bytes.Clone(entry.GetData()); entry.Type != nil {
		own.Type = &own.kind
	}
	return &own.Entry
}

func (c *Cache) release(slots []slot) {
	for i := range slots {
		if entry := slots[i].cached; entry != nil && c != nil {
			c.Free += cachedEntryBytes + len(entry.GetData())
		}
		slots[i].cached = nil
	}
}
