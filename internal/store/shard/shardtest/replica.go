// Package shardtest is one replica of a shard in memory, for the tests of a node's parts.
package shardtest

import (
	"cmp"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// Dawn is when a Replica is founded.
var Dawn = memory.TimeOf(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))

// A Replica holds every owner, at the newest store floor.
type Replica struct {
	Keys  *memkv.Store
	Store *packed.Store

	t     testing.TB
	state *shard.State
	index uint64
}

// New returns a founded Replica.
func New(t testing.TB) *Replica { return NewAt(t, memory.StoreVersion) }

// NewAt is New at a store floor.
func NewAt(t testing.TB, floor memory.Version) *Replica {
	r := &Replica{t: t, Keys: memkv.New(), state: shard.Unfounded(1, memory.StoreVersion)}
	var err error
	if r.Store, err = packed.Open(r.Keys, packed.Options{MemoryBytes: 16 << 20}); err != nil {
		t.Fatal(err)
	}
	e := wire.JSONEntry(wire.FoundEntry, wire.Founding{Range: wire.Everywhere, Hasher: memory.Hasher{Key: memory.Hash{1}}, Fences: memory.Versions{App: versions.App, Store: floor}})
	e.Time = Dawn
	r.Apply(e)
	return r
}

var versions = memory.Versions{App: 1, Store: memory.StoreVersion}

// State returns that after the last entry.
func (r *Replica) State() *shard.State { return r.state }

// Apply applies and commits the next entry.
func (r *Replica) Apply(e *wire.Entry) shard.Outcome {
	r.t.Helper()
	r.index++
	b := r.Store.Batch()
	next, outcome, err := r.state.Apply(b, r.index, e)
	if err = cmp.Or(err, b.Commit()); err != nil {
		r.t.Fatal(err)
	}
	r.state = next
	return outcome
}

// Read runs f on a snapshot of the keys.
func (r *Replica) Read(f func(kv.Reader) error) error {
	snapshot := r.Keys.Snapshot()
	return cmp.Or(f(snapshot), snapshot.Close())
}

// Request returns one of an owner that is in time for the first minute.
func Request(id byte, owner string, ops ...wire.Op) *wire.Request {
	return &wire.Request{Lease: wire.Token{ID: 1, Versions: versions}, Shard: 1, ID: memory.Hash{id}, Owner: owner, Ops: ops, NotAfter: Dawn.Add(time.Minute)}
}
