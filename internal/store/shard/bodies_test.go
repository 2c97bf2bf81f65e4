package shard_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

func withBodies(path, text string) wire.Op {
	op := put(path, `{"text":"`+strings.Repeat(text, 1+barrier.MaxInlineBytes/len(text))+`"}`, forever)
	op.Embedding = memory.VectorOf([]float32{1, float32(len(text))})
	return op
}

func (b *bench) looseBodies(owner string) int {
	place := b.state.Place(owner)
	return len(b.dump(kv.Under(partOf(place, byte(layout.ValuePart))), kv.Under(partOf(place, byte(layout.EmbeddingPart)))))
}

// bodies also counts those in annexes, whose revisions have the top bit.
func (b *bench) bodies(owner string) int {
	count := b.looseBodies(owner)
	for _, p := range b.rowsOf(b.state.Place(owner)) {
		_, revision, _ := layout.PackedRowIn([]byte(p.Key))
		count += int(revision >> 63)
	}
	return count
}

func TestBodiesKeepTheirKeysBelowFloor7(t *testing.T) {
	b := newBenchAt(t, memory.AnnexedBodies-1)
	b.ok("ana", withBodies("notes/1", "one"))
	b.apply(b.tick(), shard.Convert(100))
	if keys, rows := b.looseBodies("ana"), len(b.dump(layout.PackedRows(wire.Everywhere))); keys != 2 || rows != 1 {
		t.Errorf("the state has %d bodies with keys, and %d rows", keys, rows)
	}
}

func TestAConversionMovesEveryBodyBesideWrites(t *testing.T) {
	b, want := newBenchAt(t, memory.AnnexedBodies-1), map[string]wire.Op{}
	save := func(key int, text string) {
		op := withBodies(fmt.Sprint("notes/", key), text)
		b.ok("ana", op)
		b.ok("bo", op)
		want[op.Key] = op
	}
	check := func() {
		t.Helper()
		op := list("", wire.MaxLimit)
		op.WithEmbeddings = true
		got := records(b.ok("ana", op))
		for _, r := range got {
			if !bytes.Equal(r.Value, want[r.Key].Value) || !bytes.Equal(r.Embedding, want[r.Key].Embedding) {
				t.Fatalf("%s has %.20q and %v", r.Key, r.Value, r.Embedding)
			}
		}
		found := records(b.ok("ana", wire.Op{Kind: wire.Search, Embedding: memory.VectorOf([]float32{1, 0}), Limit: 100}))
		if len(got) != len(want) || len(found) != len(want) {
			t.Fatalf("of %d records, a list has %d and a search %d", len(want), len(got), len(found))
		}
	}
	const count = 24
	for key := range count {
		save(key, fmt.Sprint("old ", key))
	}
	b.fenceStore(memory.AnnexedBodies)
	for step := 0; b.state.Converting(); step++ {
		switch path := fmt.Sprint("notes/", step); {
		case step > 10*count:
			t.Fatal("the conversion does not end")
		case step >= count:
		case step%4 == 0:
			save(step, "new")
		case step%4 == 1:
			b.ok("ana", on(wire.EraseKey, path))
			delete(want, fmt.Sprint(step))
		case step%4 == 2:
			touching := on(wire.Touch, path)
			touching.Lifetime = forever
			b.ok("ana", touching)
		}
		check()
		b.apply(b.tick(), shard.Convert(3))
		b.store.replay()
		b.reload()
	}
	check()
	if left := b.looseBodies("ana") + b.looseBodies("bo"); left > 0 {
		t.Errorf("%d bodies still have keys", left)
	}
	if stored := len(b.dump(layout.PackedRows(wire.Everywhere))); stored != 3*(len(want)+count) {
		t.Errorf("%d rows and bodies are stored for %d records", stored, len(want)+count)
	}
}
