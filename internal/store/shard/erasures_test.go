package shard_test

import (
	"fmt"
	"math"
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
		Kind: wire.ListErasures, Row: wire.RowRef{Place: b.state.Range().FirstPlace()}, Cursor: codec.Append(nil, &after), ErasedAt: until, Limit: wire.MaxLimit,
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
	op.Reference = reference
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
	b.refused(memory.TooLarge, b.request("ana", wire.Op{Kind: wire.EraseOwner, Reference: strings.Repeat("x", wire.MaxReferenceBytes+1)}))
	b.ledgerAfterIs(wire.ErasureID{}, key, namespace)
	b.ledgerAfterIs(key.ID, namespace)

	repeated := b.request("ana", wholeOwner)
	b.send(repeated)
	b.send(repeated)
	if got := b.erasuresAfter(namespace.ID); len(got) != 1 || got[0].Scope != "owner" {
		t.Errorf("an erase and its repeat left %v", got)
	}
}

func TestBelowStoreFloor5NothingEntersTheLedger(t *testing.T) {
	k := newKeptAt(t, memory.MendedVersion)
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

func TestACursorIsTooOldOnlyOnceALaterEntryIsDropped(t *testing.T) {
	const day = 24 * time.Hour
	k := newKept(t)
	first, second := k.eraseAs("1", "ana", wholeOwner), k.eraseAs("2", "bea", wholeOwner)
	k.wait(wire.ErasuresKept + day/2)
	k.sweep()
	third := k.eraseAs("3", "cy", wholeOwner)
	k.ledgerAfterIs(wire.ErasureID{}, first, second, third)
	k.wait(day)
	k.sweep()
	k.backUp()
	for _, b := range []*kept{k.restored(), k} {
		b.refused(memory.CursorLost, b.askErasures(first.ID, 0))
		b.ledgerAfterIs(second.ID, third)
		b.wait(wire.ErasuresKept + day)
		b.sweep()
		b.ledgerAfterIs(third.ID)
		if left := b.dump(layout.ErasuresAfter(b.id, wire.ErasureID{})); len(left) > 0 {
			t.Errorf("after the retention the ledger still has %q", left)
		}
	}
}

func TestARestoreIntoOtherShardsHasTheWholeLedger(t *testing.T) {
	k := newKept(t)
	for owner := range 8 { // more than one chunk
		batch := make([]wire.Op, wire.MaxOps)
		for i := range batch {
			batch[i] = wire.Op{Kind: wire.EraseKey, Key: "k", Reference: fmt.Sprintf("%0256d", i)}
		}
		k.ok(fmt.Sprint("user", owner), batch...)
		k.ship()
	}
	k.backUp()
	for owner := range 8 {
		k.eraseAs("since", fmt.Sprint("user", owner+4), wholeOwner)
	}
	k.ship()
	var got []wire.Erasure
	for _, half := range []wire.Range{{Last: math.MaxInt32}, {First: math.MaxInt32 + 1, Last: math.MaxUint32}} {
		got = append(got, must(k.restore(0, half, 16)).erasuresAfter(wire.ErasureID{})...)
	}
	slices.SortFunc(got, func(a, b wire.Erasure) int { return a.ID.Compare(b.ID) })
	if want := k.erasuresAfter(wire.ErasureID{}); len(want) != 8008 || !slices.Equal(got, want) {
		t.Errorf("the restore has %d entries, which are not the %d of the original", len(got), len(want))
	}
}

func TestACursorMustEndAtAnEraseThatTheClusterKnows(t *testing.T) {
	k := newKept(t)
	k.backUp()
	shared := k.eraseAs("", "ana", wholeOwner)
	rehearsal := k.restored()
	original := k.eraseAs("", "ana", wholeOwner)
	rehearsal.wait(time.Second)
	own := rehearsal.eraseAs("", "ana", wholeOwner)
	rehearsal.ledgerAfterIs(shared.ID, own)
	rehearsal.refused(memory.CursorLost, rehearsal.askErasures(original.ID, 0))
	k.refused(memory.CursorLost, k.askErasures(own.ID, 0))
}

func TestALostClustersReceiptIsPurgedOnlyOnAnOperatorsWord(t *testing.T) {
	k := newKept(t)
	erases := []wire.Erasure{k.eraseAs("", "ana", wholeOwner)}
	k.backUp()
	erases = append(erases, k.eraseAs("", "ana", wholeOwner))
	n := k.restored()
	erases = append(erases, n.eraseAs("", "ana", wholeOwner))
	for _, vouched := range []memory.Time{0, n.tick()} {
		n.orderBackup(func(o *wire.BackupOrder) { o.LostDestroyed = vouched })
		for i, e := range erases {
			receipt := wire.Op{Kind: wire.GetPurge, Row: wire.RowRef{Place: e.ID.Place, Revision: e.ID.Epoch}, ErasedAt: e.ID.Time}
			var purge wire.Purge
			must(0, codec.Decode(n.ok("ana", receipt).Report, &purge))
			if lost := i < 2; purge.LostCluster != lost || lost && purge.At != vouched || !lost && purge.At != 0 {
				t.Errorf("vouched for at %d, erase %d gets %+v", vouched, i, purge)
			}
			n.refused(memory.NotFound, n.request("bea", receipt))
		}
	}
}
