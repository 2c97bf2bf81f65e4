// Package rulestest is one owner's rows under some rules, without a shard, for the tests of a shard's parts.
package rulestest

import (
	"cmp"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard/rules"
	"github.com/lanternway/lethe/internal/wire"
)

// Now is the logged time of an Owner.
var Now = memory.TimeOf(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))

// An Owner is called "ana", and lives in a batch at the newest store floor.
type Owner struct {
	*barrier.Owner
	Rules *rules.Rules
	Batch packed.Batch
}

// New returns one without rows, in the cluster with some key.
func New(t testing.TB, cluster byte) *Owner {
	store, opening := packed.Open(memkv.New(), packed.Options{MemoryBytes: 1 << 20})
	r, err := (*rules.Rules)(nil).Amend(1, Now, func(r *rules.Rules) {
		r.Range, r.Hasher, r.Fences.Store.Version = wire.Everywhere, memory.Hasher{Key: memory.Hash{cluster}}, memory.StoreVersion
	})
	if err = cmp.Or(opening, err); err != nil {
		t.Fatal(err)
	}
	b := store.Batch()
	return &Owner{barrier.Edit(b, r.Barrier(), Now).Owner(r.Place("ana")), r, b}
}

// Name is that of a key in a namespace of one label.
func Name(label, key string) memory.Name {
	return memory.Name{Owner: "ana", Namespace: memory.NewNamespace(label), Key: key}
}

// Add stores a record under a new name.
func (o *Owner) Add(name memory.Name, ttl time.Duration) barrier.Live {
	o.Put(&memory.Record{Name: name, Value: []byte(`1`), ExpiresAt: Now.Add(ttl)}, barrier.Lineage{}, nil)
	o.Save()
	live, _ := o.Alive(name)
	return live
}

// Request returns one of the Owner's.
func Request(ops ...wire.Op) *wire.Request {
	return &wire.Request{Lease: wire.Token{Versions: memory.Versions{App: 1, Store: memory.StoreVersion}}, Owner: "ana", Ops: ops}
}
