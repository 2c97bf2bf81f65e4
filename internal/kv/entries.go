package kv

// EntryKeyBytes is the length of the key of a Raft entry: LogSpace, the group,
// one byte and the index.
const EntryKeyBytes = 1 + 8 + 1 + 8

// IsEntry picks the keys of Raft entries. Nearly all are deleted soon and never
// read, so a Store may keep them apart. They are as durable and as atomic as any
// key, but a read may find them as last committed, whatever its Snapshot or Batch
// holds.
func IsEntry(key []byte) bool { return len(key) == EntryKeyBytes && key[0] == LogSpace }
