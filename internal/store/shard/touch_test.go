package shard_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

var largeNote = `{"text":` + megabyte[:500_000] + `"}`

func touchOfNote() wire.Op {
	op := on(wire.Touch, "notes/1")
	op.Lifetime = ttl(time.Hour)
	return op
}

func (b *bench) putLargeNote(path string, embedding ...float32) {
	op := put(path, largeNote, ttl(time.Minute))
	op.Embedding = memory.VectorOf(embedding)
	b.ok("ana", op)
}

func (b *bench) ownerBytes() (bytes int) {
	for _, pair := range b.dump(layout.Owner(b.state.Place("ana")), layout.PackedRows(wire.Everywhere)) { // bodies are rows from store floor 7
		bytes += len(pair.Value)
	}
	return bytes
}

func TestATouchNeitherReadsNorWritesALargeValue(t *testing.T) {
	for name, phases := range map[string][]wire.Phase{"at rest": nil, "once it has moved": {wire.Check, wire.Move}} {
		b := newBench(t)
		b.putLargeNote("notes/1", append(make([]float32, 4095), 1)...)
		if phases != nil {
			b.run(notesToEpisodic, phases...)
		}
		for range 2 {
			b.store.bytes = 0
			if b.ok("ana", touchOfNote()); b.store.bytes > 4<<10 {
				t.Errorf("%s, a touch takes %d bytes", name, b.store.bytes)
			}
		}
		b.wait(30 * time.Minute)
		b.sweep()
		if found := records(b.ok("ana", on(wire.Get, "notes/1"))); len(found) != 1 || string(found[0].Value) != largeNote {
			t.Errorf("%s, the value has not outlived its first deadline", name)
		}
	}
}

func TestATouchedRecordsContentGoesWithIt(t *testing.T) {
	for name, end := range map[string]func(*bench){
		"an erase":     func(b *bench) { b.ok("ana", on(wire.EraseKey, "notes/1")) },
		"an overwrite": func(b *bench) { b.ok("ana", put("notes/1", `1`, forever)) },
		"its deadline": func(b *bench) { b.wait(2 * time.Hour) },
	} {
		b := newBench(t)
		b.putLargeNote("notes/1", append(make([]float32, 4095), 1)...)
		b.ok("ana", touchOfNote(), touchOfNote())
		end(b)
		if b.sweep(); b.ownerBytes() > 1<<10 {
			t.Errorf("after %s, %d bytes are left", name, b.ownerBytes())
		}
	}
}

func TestASearchFindsATouchedRecordByItsOwnEmbedding(t *testing.T) {
	b := newBench(t)
	b.putLargeNote("notes/1", 1, 0)
	b.putLargeNote("notes/2", 0, 1)
	revision := b.ok("ana", touchOfNote()).Revision
	search := wire.Op{Kind: wire.Search, Embedding: memory.VectorOf([]float32{1, 0}), Limit: 2}
	if found := records(b.ok("ana", search)); len(found) != 2 || found[0].Revision != revision {
		t.Errorf("it finds %d records, and revision %d is not the first", len(found), revision)
	}
}
