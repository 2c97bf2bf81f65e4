// Package kv is the ordered store as the core sees it. Package disk implements
// it on Pebble, and package memkv in memory. Package layout makes its keys.
//
// Read errors are sticky, so that the core need not check each one: after a
// failure, reads find nothing, and Close or Commit returns the error. Nothing
// that was read may be used until one of those has returned nil.
package kv

import (
	"iter"
	"time"
)

// A Store is one node's storage. Its methods are safe for concurrent use.
//
// Commits are visible at once and become durable in order: a crash keeps the
// batches up to some point, each whole, and at least those before the last Sync.
type Store interface {
	LogReader
	Segments
	// Snapshot returns the state as of now.
	Snapshot() Snapshot
	// SnapshotOf is Snapshot for a reader that keeps to one Place and its annexes, and can be cheaper.
	SnapshotOf(place Place) Snapshot
	// Batch starts a set of writes. Those that are open together must not depend on each other's keys.
	Batch() Batch
	// Ingest stores many pairs, which come in order, after all commits so far. It returns once they
	// are durable, and a crash before that may keep any of them. It is slow, but holds up no commit.
	// Nothing may read or write those keys meanwhile.
	Ingest(pairs iter.Seq2[[]byte, []byte]) error
	// Sync returns once every earlier commit is durable. It is slow, so a node
	// calls it off its loop.
	Sync() error
	// Purge returns once no file holds what was deleted or overwritten before the
	// call. It waits for the snapshots that are open at the call.
	Purge(Rest) error
	// Size estimates the bytes that a span takes. Replicas may differ on it, and
	// it may read the disk, so a node calls it off its loop too.
	Size(span Span) uint64
	// Free returns the bytes that its disk still has room for. It is as slow as Size.
	Free() uint64
	// KeptBack returns how much of that it needs to compact and purge. It is as slow.
	KeptBack() uint64
	// Behind reports whether more commits would soon have to wait for the disk. It is quick.
	Behind() bool
	// Err returns the failure of any read so far, which lasts. It is as quick.
	Err() error
}

// A Place is the hash under which an owner's keys lie.
type Place [16]byte

// A Reader reads keys in order. It is for one goroutine at a time.
type Reader interface {
	// Get returns the key's value, or nil if there is none. The caller may keep
	// it but not change it. An empty value is not nil.
	Get(key []byte) []byte
	// Scan yields the keys in the span with their values. Both are valid only
	// until the loop's next turn. Gets and scans may be nested in the loop.
	Scan(span Span) iter.Seq2[[]byte, []byte]
}

// A Snapshot is an unchanging view of a Store.
type Snapshot interface {
	Reader
	// Close releases the snapshot and returns the first read error.
	Close() error
}

// A Batch is an atomic set of writes. Each of its reads sees every commit before that read, with
// those writes on top. A scan does not see what is written while it runs.
type Batch interface {
	Reader
	LogWriter
	// Set and Delete copy their arguments.
	Set(key, value []byte)
	Delete(key []byte)
	// DeleteSpan is for long runs of keys that are not read again soon.
	DeleteSpan(span Span)
	// Keep puts the writes so far beyond the reach of Reset.
	Keep()
	// Reset drops the writes since the last Keep. A read error stays.
	Reset()
	// Commit applies the writes and ends the batch. After a read error it
	// applies nothing.
	Commit() error
	// Discard ends the batch with no write, not even a kept one. It returns any read error.
	Discard() error
}

// A Rest says how long to pause after a step of work. With nil there are no pauses.
type Rest func(worked time.Duration) time.Duration
