package shard_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func (b *bench) askErasures(after wire.ErasureID, until memory.Time) *wire.Request {
	return b.request("", wire.Op{
		Kind: wire.GetPurge, Lists: true, Row: wire.RowRef{Place: b.state.Range().FirstPlace()}, Cursor: codec.Append(nil, &after), ErasedAt: until, Limit: wire.MaxLimit,
	})
}

func (b *bench) erasuresAfter(after wire.ErasureID) (all []wire.Erasure) {
	b.Helper()
	for more := true; more; {
		var report wire.Erasures
		must(0, codec.Decode(b.ok("", b.askErasures(after, 0).Ops...).Report, &report))
		all, after, more = append(all, report.Entries...), report.Through, report.More
	}
	return all
}

// eraseAs returns the entry that the erase should have.
func (b *bench) eraseAs(reference, owner string, op wire.Op) wire.Erasure {
	op.Reference = &reference
	result := b.ok(owner, op)
	e := wire.Erasure{ID: wire.ErasureID{Time: result.ExpiresAt, Place: b.state.Place(owner), Epoch: result.Epoch}}
	e.Scope, e.Reference = op.Kind.EraseScope(), reference
	return e
}

func (b *bench) ledgerAfterIs(after wire.ErasureID, want ...wire.Erasure) {
	b.Helper()
	if got := b.erasuresAfter(after); !slices.Equal(got, want) {
		b.Fatalf("the ledger has %v, want %v", got, want)
	}
}

var wholeOwner = wire.Op{Kind: wire.EraseOwner}

func TestTheLedgerHasEachEraseThatAppliedOnce(t *testing.T) {
	b := newBench(t)
	key, namespace := b.eraseAs("ticket 1", "ana", on(wire.EraseKey, "a/k")), b.eraseAs("", "bea", eraseNamespace("a"))
	if key.Scope != "key" || namespace.Scope != "namespace" {
		t.Fatalf("the scopes are %s and %s", key.Scope, namespace.Scope)
	}
	b.ok("ana", put("k", "1", forever))
	b.refused(memory.NotFound, b.request("ana", on(wire.EraseKey, "k"), on(wire.CheckKey, "missing")))
	b.refused(memory.TooLarge, b.request("ana", wire.Op{Kind: wire.EraseOwner, Reference: new(strings.Repeat("x", wire.MaxReferenceBytes+1))}))
	b.ledgerAfterIs(wire.ErasureID{}, key, namespace)
	b.ledgerAfterIs(key.ID, namespace)

	repeated := b.request("ana", wholeOwner)
	b.send(repeated)
	b.send(repeated)
	if got := b.erasuresAfter(namespace.ID); len(got) != 1 || got[0].Scope != "owner" {
		t.Errorf("an erase and its repeat left %v", got)
	}
}

func TestBelowStoreFloor7NothingEntersTheLedger(t *testing.T) {
	k := newKeptAt(t, memory.WholeVersion)
	k.ok("ana", wholeOwner)
	for _, p := range k.dump(layout.Shard(k.id)) {
		if strings.Contains(p.Value, "ledger") || layout.ErasuresAfter(k.id, wire.ErasureID{}).Contains([]byte(p.Key)) {
			t.Errorf("%q holds %q", p.Key, p.Value)
		}
	}
}

func TestAnEntryHasTheOwnersIDUnderEveryName(t *testing.T) {
	b := newBench(t)
	b.ok("ana", put("k", "1", forever))
	b.run(movingOwners("ana", "bea"), wire.Check, wire.Move, wire.Commit)
	b.ok("bea", on(wire.EraseKey, "k"))
	b.ok("ana", wholeOwner)
	if got := b.erasuresAfter(wire.ErasureID{}); len(got) != 2 || got[0].ID.Place != hasher.Owner("ana") || got[1].ID.Place != got[0].ID.Place || got[1].Scope != wire.OwnerScope {
		t.Errorf("the ledger has %v", got)
	}
}

func TestAnIdleShardLogsTheTimeThatItVouchesFor(t *testing.T) {
	b := newBench(t)
	logged, until := b.state.Time(), b.wait(time.Hour)
	if b.erasuresAfter(wire.ErasureID{}); b.state.Time() != logged {
		t.Error("a plain poll logged an entry")
	}
	if resp := b.send(b.askErasures(wire.ErasureID{}, until)); resp.Err != nil || b.state.Time() < until {
		t.Errorf("it answered %v, and has logged %s", resp.Err, b.state.Time())
	}
	b.refused(memory.Unavailable, b.askErasures(wire.ErasureID{}, b.now.Add(time.Hour)))
}

func TestASplitLeavesTheLedgerWithTheParent(t *testing.T) {
	b := newBench(t)
	_, upper := twoOwners()
	before := b.eraseAs("before", upper, wholeOwner)
	child := b.splitAt(upper)
	after := child.eraseAs("after", upper, wholeOwner)
	b.ledgerAfterIs(wire.ErasureID{}, before)
	child.ledgerAfterIs(wire.ErasureID{}, after)
	child.ledgerAfterIs(before.ID, after)
}

func TestTheLedgerDropsEntriesAfterTheirRetention(t *testing.T) {
	const day = 24 * time.Hour
	b := newBench(t)
	first, second := b.eraseAs("1", "ana", wholeOwner), b.eraseAs("2", "bea", wholeOwner)
	b.wait(wire.ErasuresKept + day/2)
	b.sweep()
	third := b.eraseAs("3", "cy", wholeOwner)
	b.ledgerAfterIs(wire.ErasureID{}, first, second, third)
	b.wait(day)
	b.sweep()
	b.ledgerAfterIs(wire.ErasureID{}, third)
	var report wire.Erasures
	must(0, codec.Decode(b.ok("", b.askErasures(first.ID, 0).Ops...).Report, &report))
	if report.Dropped != second.ID {
		t.Errorf("it tells of %v as the last that it dropped", report.Dropped)
	}
}

func TestAReferenceWithTheOwnersNameIsRefused(t *testing.T) {
	b := newBench(t)
	for owner, reference := range map[string]string{"ana": "Ana's request", "bo@example.com": "mail from BO@example.com", "4711": "DSAR-4711"} {
		b.refused(memory.InvalidRequest, b.request(owner, wire.Op{Kind: wire.EraseOwner, Reference: &reference}))
	}
	b.ledgerAfterIs(wire.ErasureID{}, b.eraseAs("banana-4711", "ana", wholeOwner), b.eraseAs("DSAR-4711", "47", wholeOwner))
}

func TestAStatementSaysPurgedOnlyOfThisClustersDisks(t *testing.T) {
	k := newKept(t)
	k.backUp()
	lost := k.eraseAs("", "ana", wholeOwner)
	k.ship()
	n := k.restored()
	n.apply(n.tick(), wire.JSONEntry(wire.RosterEntry, wire.RosterChange{To: wire.Roster{Voters: []wire.NodeID{1}}}))
	own := n.eraseAs("", "ana", wholeOwner)
	statementOf := func(e wire.Erasure) (s wire.Statement) {
		op := wire.Op{Kind: wire.GetPurge, Proves: true, Row: wire.RowRef{Place: e.ID.Place, Revision: e.ID.Epoch}, ErasedAt: e.ID.Time}
		n.refused(memory.NotFound, n.request("bea", op))
		must(0, json.Unmarshal(n.ok("ana", op).Report, &s))
		return s
	}
	if s := statementOf(own); s.State != "erased" || s.Restored {
		t.Errorf("before the purge it says %+v", s)
	}
	n.sweep()
	n.apply(n.tick(), wire.JSONEntry(wire.PurgeEntry, wire.PurgeClaim{Node: 1, Through: n.state.Time()}))
	if s := statementOf(own); s.State != "purged" || s.Vouched {
		t.Errorf("after the purge it says %+v", s)
	}
	if s := statementOf(lost); s.State != "erased" || !s.Restored {
		t.Errorf("of the lost cluster's erase it says %+v", s)
	}
}

func TestStatsCountNoDeadRowBeforeItsSweep(t *testing.T) {
	b := newBench(t)
	for _, path := range []string{"a/kept", "a/erased", "b/erased"} {
		b.ok("ana", put(path, "12", forever))
	}
	b.ok("ana", put("a/brief", "12", ttl(time.Second)))
	b.ok("ana", on(wire.EraseKey, "a/erased"))
	b.ok("ana", eraseNamespace("b"))
	b.wait(time.Minute)
	var stats wire.Stats
	must(0, codec.Decode(b.ok("ana", wire.Op{Kind: wire.GetStats}).Report, &stats))
	if want := (wire.Stats{Memories: 1, Bytes: uint64(len("kept12"))}); stats != want {
		t.Errorf("got %+v, want %+v", stats, want)
	}
}

// A client asks for pages until one names no next.
func TestTheLastPageOfStatsNamesNoNextAfterAReKeyOfFields(t *testing.T) {
	b := newBench(t)
	b.ok("ada", put("notes/1", `{"text": "tea"}`, forever))
	for _, phases := range [][]wire.Phase{{wire.Check, wire.Move}, {wire.Commit}} {
		b.run(notesToEpisodic, phases...)
		if next := b.ok("ada", wire.Op{Kind: wire.GetStats}).Revision; next != 0 {
			t.Errorf("after %v, the only page says to go on at %d", phases, next)
		}
	}
}
