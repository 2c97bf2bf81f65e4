package shard_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

func TestARetryNeverAppliesTwice(t *testing.T) {
	for offset := time.Duration(0); offset < 15*time.Minute; offset += time.Minute {
		b := newBench(t)
		b.wait(offset)
		write := b.request("ada", put("k", `1`, forever))
		write.NotAfter = b.now.Add(wire.MaxNotAfter)
		b.send(write)
		b.ok("ada", on(wire.EraseKey, "k"))
		for minute := 1; minute < 30; minute++ {
			b.wait(time.Minute)
			b.ok("bob", put("other", `1`, forever))
			b.sweep()
			resp := b.send(write)
			remembered := resp.Settled && resp.Err == nil && resp.Results[0].Revision == 1
			if !remembered && (minute <= 10 || resp.Err == nil || resp.Err.Code != wire.TooLate) {
				t.Fatalf("after %d minutes: %+v", minute, resp)
			}
			b.holds("ada")
		}
	}
}

func TestRepeats(t *testing.T) {
	b := newBench(t)
	conditional := put("k", `1`, forever)
	conditional.IfRevision = new(uint64(1))
	refused, erasing := b.request("ada", conditional), b.request("ada", on(wire.EraseKey, "k"))
	b.refused(memory.RevisionMismatch, refused)
	keyed := b.request("ada", put("other", `1`, ttl(time.Microsecond)))
	keyed.Fingerprint = 1
	b.send(keyed)
	b.send(erasing)
	b.ok("ada", put("k", `1`, forever))

	if !b.refused(memory.RevisionMismatch, refused).Settled {
		t.Error("a remembered refusal is not settled")
	}
	if _, hid := b.do(b.tick(), erasing, nil); !hid {
		t.Error("a repeated erase does not wait out the reply horizon")
	}
	b.holds("ada", "k")
	keyed.Fingerprint += 2
	b.refused(memory.Conflict, keyed)

	distant := b.request("ada", put("k", `1`, forever))
	distant.NotAfter = b.now.Add(time.Hour)
	b.refused(memory.InvalidRequest, distant)
}

func TestLargeReplies(t *testing.T) {
	b := newBenchAt(t, 1)
	var gets []wire.Op
	for i := range 25 {
		b.ok("ada", put(fmt.Sprint(i), `"`+strings.Repeat("x", memory.MaxValueBytes-2)+`"`, forever))
		gets = append(gets, on(wire.Get, fmt.Sprint(i)))
	}
	b.refused(memory.TooLarge, b.request("ada", append(gets, put("new", `1`, forever))...))

	listed := 0
	for op := list("", 100); listed == 0 || op.Cursor != nil; {
		page := b.ok("ada", op)
		listed, op.Cursor = listed+page.Records.Len(), page.Cursor
	}
	if listed != 25 {
		t.Errorf("the pages hold %d records", listed)
	}
}

func TestApplyRefusesAPutWithoutALifetime(t *testing.T) {
	b := newBench(t)
	unchecked := b.request("ada", put("first", `1`, forever), put("second", `1`, memory.Lifetime{}))
	if err := b.apply(b.tick(), writeEntry(unchecked)).Response.Err; err == nil || err.Code != memory.ExpiryRequired {
		t.Fatalf("got %v", err)
	}
	b.holds("ada")
}

func TestBadReadsAreRefusedOnArrival(t *testing.T) {
	b := newBench(t)
	for _, op := range []wire.Op{
		{Kind: wire.List, Limit: 1, Filter: []byte(`{"a":{"$near":1}}`)},
		{Kind: wire.List, Limit: 1, Cursor: []byte("short")},
	} {
		b.refused(memory.InvalidRequest, b.request("ada", op, put("k", `1`, forever)))
	}
	b.holds("ada")
}

func TestFence(t *testing.T) {
	b := newBench(t)
	earlier := b.request("ada", put("k", `1`, forever))
	b.send(earlier)
	b.orders.Fences.App = 2
	b.obey()
	fencedAt := b.index
	b.apply(b.tick(), wire.JSONEntry(wire.FenceEntry, memory.Versions{App: 1, Store: 1}))
	b.reload()

	b.refused(memory.BelowFloor, earlier)
	b.refused(memory.BelowFloor, b.request("ada", list("", 1)))
	b.refused(memory.BelowFloor, b.request("ada", wire.Op{Kind: wire.EraseOwner}))
	if got := b.state.Report().Fences.App; got != (wire.Fence{Version: 2, Index: fencedAt}) {
		t.Errorf("the fence is %+v", got)
	}
	b.version = 2
	b.holds("ada", "k")
}

// etcd-io/etcd#11689 and #20793: binaries gave one log or snapshot two meanings.
func TestABinaryStopsAtWhatItDoesNotKnow(t *testing.T) {
	b := newBench(t)
	const later = memory.StoreVersion + 1
	fence := wire.JSONEntry(wire.FenceEntry, memory.Versions{App: 1, Store: later})
	for _, e := range []*wire.Entry{{Kind: 99}, fence, {Kind: wire.WriteEntry, Body: []byte{1}}} {
		if _, err := b.try(b.tick(), e); err == nil {
			t.Errorf("it applied %+v", e)
		}
	}
	b.view(func(s packed.Reader) { b.state = must(shard.Load(s, b.id, later)) })
	b.apply(b.tick(), fence)
	b.view(func(s packed.Reader) {
		if _, err := shard.Load(s, b.id, memory.StoreVersion); err == nil {
			t.Error("a binary below the store fence loaded the shard")
		}
	})
}

func TestRouting(t *testing.T) {
	b := &bench{replica: &replica{TB: t, store: newStore(), id: 1}, now: dawn, version: 1}
	b.reload()
	b.refused(memory.Unavailable, b.request("ada", put("k", `1`, forever)))

	point := hasher.Owner("ada").Point()
	b.replica = newReplica(t, b.store, 1, wire.Range{First: point, Last: point})
	b.apply(b.tick(), wire.JSONEntry(wire.FoundEntry, wire.Founding{Range: wire.Everywhere}))
	b.ok("ada", put("k", `1`, forever))
	b.holds("ada", "k")
	b.refused(wire.Misrouted, b.request("bob", put("k", `1`, forever)))
	b.refused(wire.Misrouted, b.request("bob", list("", 1)))
}

func TestANewOwnerNameIsNotServedWhileAnotherShardMayHaveIt(t *testing.T) {
	b := newBench(t)
	m := wire.Migration{Name: "tenants", Version: 2, From: wire.Pattern{Owner: new("{id}")}, To: wire.Pattern{Owner: new("acme:{id}")}}
	b.ok("ada", put("k", `1`, forever))
	b.run(m, wire.Check)
	b.refused(wire.Misrouted, b.request("acme:ada", list("", 1)))
	b.run(m, wire.Move, wire.Commit)
	b.holds("acme:ada", "k")
	if resp := b.refused(memory.NameRetired, b.request("ada", list("", 1))); !strings.Contains(resp.Err.Message, "acme:ada") {
		t.Errorf("the refusal does not give the current name: %s", resp.Err)
	}
}

// scylladb/scylladb#24415: a replay reported success although its batches failed.
func TestDamageStopsTheReplica(t *testing.T) {
	inName, afterName := func(row string) string { return row[:9] }, func(row string) string { return row[:len(row)-3] }
	damageARow(t, memory.NarrowRekeys-1, notesToEpisodic, inName)
	// From then on a re-key of a namespace finds its rows by their names, so it meets only one that still has that.
	damageARow(t, memory.StoreVersion, notesToEpisodic, afterName)
	damageARow(t, memory.StoreVersion, wire.Migration{Name: "ada", Version: 2, From: wire.Pattern{Owner: new("ada")}, To: wire.Pattern{Owner: new("bea")}}, inName)
}

func damageARow(t *testing.T, floor memory.Version, m wire.Migration, damaged func(row string) string) {
	store := memkv.New()
	b := foundBench(t, storeOn(store, small), floor)
	b.ok("ada", put("notes/k", `1`, forever))
	b.run(m, wire.Check)
	b.begin(m, wire.Move)
	before, state := b.dump(allState...), b.state

	store.Fail(memkv.Reads, errors.New("unreadable"))
	_, err := b.try(b.tick(), b.state.NextMigrate(10))
	if store.Fail(0, nil); err == nil || !slices.Equal(before, b.dump(allState...)) {
		t.Fatalf("a batch that could not read its rows changed the store (%v)", err)
	}

	b.state = state
	row := b.rowsOf(b.state.Place("ada"))[0]
	b.store.plant(pair{row.Key, damaged(row.Value)})
	b.view(func(s packed.Reader) {
		if resp, _, err := readFrom(b.state, s, b.request("ada", list("", 1)), 0, nil); err == nil {
			t.Errorf("a list passed over a row that it could not decode: %+v", resp)
		}
	})
	if _, err := b.try(b.tick(), b.state.NextMigrate(10)); err == nil {
		t.Error("a migration passed over a row that it could not decode")
	}
}
