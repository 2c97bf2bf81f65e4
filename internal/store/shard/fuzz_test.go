package shard_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// busy returns a shard with one of everything: a retired namespace, a migration
// half done, a pending erase, and an ended and an active policy.
func busy(t testing.TB) *bench {
	b := newBench(t)
	b.run(renaming("old", "notes"), wire.Check, wire.Move, wire.Commit)
	b.fill("ada", "notes/erased", 2, forever)
	b.fill("ada", "notes", 4, ttl(time.Hour))
	b.setPolicies(wire.Policy{Namespace: ns("old"), MaxTTLSeconds: 60})
	b.run(notesToEpisodic, wire.Check)
	b.begin(notesToEpisodic, wire.Move)
	b.apply(b.tick(), b.state.NextMigrate(2))
	b.ok("ada", eraseNamespace("old/erased"))
	return b
}

func (b *bench) copy(t testing.TB) *bench {
	copied := *b
	copied.replica = &replica{TB: t, store: b.store.copy(), id: b.id, state: b.state, index: b.index}
	return &copied
}

// A request that passes Check stops no replica, neither when it applies nor
// when a migration or the sweeper comes to what it wrote.
func FuzzRequest(f *testing.F) {
	start, d := busy(f), dice{rand.New(rand.NewPCG(1, 1))}
	for _, namespace := range []string{"old", "notes", "episodic/v2"} {
		name := memory.Name{Namespace: ns(namespace), Key: "note:0"}
		for range 12 {
			f.Add(codec.Append(nil, start.request("ada", d.op(name, start.now), d.op(name, start.now))))
		}
		f.Add(codec.Append(nil, start.request("ada", eraseNamespace(namespace))))
	}
	for _, kind := range []wire.OpKind{wire.EraseOwner, wire.ListOwners, wire.Locate} {
		f.Add(codec.Append(nil, start.request("ada", wire.Op{Kind: kind, Limit: 1})))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		req := new(wire.Request)
		if codec.Decode(data, req) != nil || shard.Check(req) != nil {
			return
		}
		b := start.copy(t)
		owners := kv.Under(kv.In(layout.OwnerSpace))
		before := b.dump(owners, layout.PackedRows(wire.Everywhere))
		if resp := b.send(req); resp.Err != nil && !slices.Equal(before, b.dump(owners, layout.PackedRows(wire.Everywhere))) {
			t.Fatalf("the request changed rows, but got %v", resp.Err)
		}
		b.send(req)
		b.finish()
		b.run(notesToEpisodic, wire.Audit, wire.Restore)
		b.wait(24 * time.Hour)
		b.sweep()
		b.reload()
	})
}

// Whatever a stored value decays into, the shard goes on or returns an error.
func FuzzStoredValue(f *testing.F) {
	start := busy(f)
	pairs := start.dump()
	for i, p := range pairs {
		f.Add(uint(i), []byte(p.Value))
	}
	f.Fuzz(func(t *testing.T, i uint, value []byte) {
		b := start.copy(t)
		b.store.plant(pair{pairs[i%uint(len(pairs))].Key, string(value)})
		var err error
		if b.view(func(s packed.Reader) { b.state, err = shard.Load(s, b.id, 1) }); err != nil {
			return
		}
		reads := b.request("ada", list("notes", 9), on(wire.Get, "notes/0"))
		if b.view(func(s packed.Reader) { _, _, err = readFrom(b.state, s, reads, 0, nil) }); err != nil {
			return
		}
		for _, e := range []*wire.Entry{
			writeEntry(b.request("ada", put("notes/1", `1`, forever))),
			b.state.NextMigrate(100),
			b.nextSweep(b.wait(2 * time.Hour)),
		} {
			if e == nil {
				continue
			}
			if _, err := b.try(b.now, e); err != nil {
				return
			}
		}
	})
}

func FuzzEntry(f *testing.F) {
	start := busy(f)
	for _, e := range []*wire.Entry{
		start.state.NextMigrate(3),
		start.nextSweep(start.now),
		writeEntry(start.request("ada", put("notes/k", `1`, forever))),
		wire.JSONEntry(wire.PolicyEntry, wire.Policies{Revision: 9, Active: []wire.Policy{{MaxTTLSeconds: 1}}}),
		wire.JSONEntry(wire.MigrationEntry, nextOrder(start.orders.Migration, notesToEpisodic, wire.Audit)),
	} {
		f.Add(uint8(e.Kind), e.Body)
	}
	f.Fuzz(func(t *testing.T, kind uint8, body []byte) {
		b := start.copy(t)
		if _, err := b.try(b.tick(), &wire.Entry{Kind: wire.EntryKind(kind), Body: body}); err == nil {
			b.reload()
		}
	})
}
