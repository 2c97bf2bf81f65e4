package shard_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

var converted = []string{"ada", "bob", "cy"}

// beforeConversion returns a shard of version 2 that has every kind of row, erases that
// wait for the sweeper, a policy, and a re-key that has moved half of its rows.
func beforeConversion(t *testing.T) *bench {
	b := newBenchAt(t, memory.DerivedVersion)
	for _, owner := range converted {
		embedded := put("notes/embedded", `{"text":"e"}`, ttl(time.Hour))
		embedded.Embedding = memory.VectorOf([]float32{1, 2})
		b.ok(owner, embedded, put("notes/large", `"`+strings.Repeat("l", 100_000)+`"`, ttl(time.Hour)), put("chat/capped", `1`, forever))
		b.ok(owner, put("files/large", `"`+strings.Repeat("l", 100_000)+`"`, ttl(time.Hour))) // which no re-key moves
		for i := range 12 {
			b.ok(owner, put(fmt.Sprint("notes/", i), `{"text":1}`, forever), put(fmt.Sprint("plain/", i), `2`, ttl(time.Hour)),
				put(fmt.Sprint("doomed/", i), `"secret"`, forever))
		}
		b.ok(owner, deriving("facts/kept", source("plain/1")), deriving("facts/doomed", source("doomed/1")))
	}
	b.setPolicies(wire.Policy{Namespace: ns("chat"), MaxTTLSeconds: 1800})
	b.sweep()
	b.run(notesToEpisodic, wire.Check)
	b.begin(notesToEpisodic, wire.Move)
	b.apply(b.tick(), b.state.NextMigrate(20))
	for _, owner := range converted {
		b.ok(owner, eraseNamespace("doomed"))
	}
	return b
}

// shown is all that a list and a get say of each record, but for when it was written last.
func (b *bench) shown() (all []string) {
	for _, owner := range converted {
		for _, r := range records(b.ok(owner, list("", wire.MaxLimit))) {
			got := records(b.ok(owner, wire.Op{Kind: wire.Get, Namespace: r.Namespace, Key: r.Key}))
			under := records(b.ok(owner, wire.Op{Kind: wire.List, Namespace: r.Namespace, Limit: wire.MaxLimit}))
			all = append(all, fmt.Sprint(r.Name, r.Revision, r.CreatedAt, r.UpdatedAt, r.ExpiresAt, len(r.Value), len(got), len(under)))
		}
	}
	return all
}

func (b *bench) convertSome() (more bool) {
	b.apply(b.tick(), wire.JSONEntry(wire.SweepEntry, map[string]any{"rows": 7, "convert": true}))
	return b.state.Converting()
}

func (b *bench) keyedRows() (keys int) {
	for _, owner := range converted {
		for _, part := range []byte("bin") {
			keys += len(b.dump(kv.Under(partOf(hasher.Owner(owner), part))))
		}
	}
	return keys
}

func TestAConversionChangesNoAnswerAndLeavesNoKeyedRow(t *testing.T) {
	b := beforeConversion(t)
	if packs := b.dump(layout.Roots(wire.Everywhere), layout.SegmentParts()); len(packs) > 0 || b.state.Converting() {
		t.Fatal("a shard below the fence has begun to pack rows")
	}
	b.fenceStore(memory.StrictVersion)
	want, steps := b.shown(), 0
	for more := true; more; steps++ {
		if more = b.convertSome(); !slices.Equal(b.shown(), want) {
			t.Fatalf("after %d steps the shard shows %q, not %q", steps, b.shown(), want)
		}
	}
	if b.keyedRows() > 0 || steps < 10 {
		t.Fatalf("%d steps have left %d keys of the old layout", steps, b.keyedRows())
	}

	b.finish()
	b.run(notesToEpisodic, wire.Audit, wire.Restore)
	if notes := records(b.ok("ada", list("notes", 100))); len(notes) != 14 || b.keyedRows() > 0 {
		t.Fatalf("the rollback has restored %d notes, and %d keys of the old layout", len(notes), b.keyedRows())
	}

	// Each kind of row still expires, and leaves the disk.
	b.apply(b.wait(2*time.Hour), &wire.Entry{Kind: wire.TimeEntry})
	b.sweep()
	b.store.Scrub()
	b.store.writeBack(b.id, b.state)
	for _, p := range b.store.stored() {
		for _, gone := range []string{"secret", "llll", "capped", "embedded"} {
			if bytes.Contains([]byte(p.Value), []byte(gone)) {
				t.Errorf("the key %x still has %q", p.Key, gone)
			}
		}
	}
	if left := b.shown(); len(left) != 13*len(converted) {
		t.Errorf("what lasts for ever is %q", left)
	}
}

func TestAConversionBesideWritesAndARollbackSurvivesAnyPowerLoss(t *testing.T) {
	b := beforeConversion(t)
	disk := b.recordCrashes()
	b.fenceStore(memory.StrictVersion)
	for step := 0; b.convertSome(); step++ {
		owner := converted[step%len(converted)]
		b.ok(owner, put(fmt.Sprint("plain/", step%5), `3`, forever), on(wire.EraseKey, fmt.Sprint("plain/", 5+step%7)))
		if step == 4 {
			b.finish()
			b.run(notesToEpisodic, wire.Audit, wire.Restore)
		}
	}
	for _, owner := range converted {
		var keys []string
		for _, r := range records(b.ok(owner, list("plain", 100))) {
			keys = append(keys, r.Key)
		}
		if slices.Sort(keys); len(slices.Compact(slices.Clone(keys))) != len(keys) || len(records(b.ok(owner, list("notes", 100)))) != 14 {
			t.Errorf("%s has the keys %q, or has lost notes", owner, keys)
		}
	}
	if b.keyedRows() > 0 {
		t.Errorf("%d keys of the old layout are left", b.keyedRows())
	}
	b.replaysFromAnyCrash(disk)
}

func TestASplitHandsOnAConversion(t *testing.T) {
	places := slices.SortedFunc(slices.Values(converted), func(a, b string) int { return hasher.Owner(a).Compare(hasher.Owner(b)) })
	for steps := range 14 {
		b := beforeConversion(t)
		b.finish()
		b.fenceStore(memory.StrictVersion)
		for range steps {
			b.convertSome()
		}
		child := b.splitAt(places[1])
		b.sweep()
		child.sweep()
		if b.keyedRows() > 0 {
			t.Fatalf("a split after %d steps leaves %d keys of the old layout", steps, b.keyedRows())
		}
	}
}
