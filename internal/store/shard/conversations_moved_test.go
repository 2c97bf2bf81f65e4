package shard_test

import (
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// saversPut is of a conversation's head, under some first labels.
func saversPut(thread ...string) wire.Op {
	op := put("1", "1", forever)
	op.Namespace, op.Unindexed = memory.NewNamespace(append(thread, "heads", "root")...), true
	return op
}

func TestNoRekeyTakesAConversationOutOfItsSaversSight(t *testing.T) {
	for _, c := range []struct {
		rekey              string
		indexed, isRefused bool
	}{
		{rekey: "checkpoints>archive", isRefused: true},
		{rekey: "checkpoints/{id}>checkpoints/old/{id}", isRefused: true},
		{rekey: "checkpoints/{id}/heads>checkpoints/{id}/tips", isRefused: true},
		{rekey: "checkpoints/{id}/heads>checkpoints/{id}/marks", isRefused: true},
		{rekey: "checkpoints/{id}/heads/root>checkpoints/{id}/heads/main", isRefused: true},
		{rekey: "checkpoints/tr{id}/heads>checkpoints/ch{id}/heads", isRefused: true},
		{rekey: "checkpoints/trip#1>checkpoints/chat#1", isRefused: true},
		{rekey: "#{k}>#n:{k}", isRefused: true},
		{rekey: "{o}@>a:{o}@"},
		{rekey: "checkpoints/trip#{k}>checkpoints/chat#{k}"},
		{rekey: "checkpoints/tr{id}>checkpoints/ch{id}"},
		{rekey: "checkpoints/model>archive/model"},
		{rekey: "checkpoints>archive", indexed: true},
	} {
		op, m := saversPut("checkpoints", "trip"), migrationOf(c.rekey)
		op.Unindexed = !c.indexed
		b := newBench(t)
		b.ok("ana", op)
		if got := b.run(m, wire.Check); got.Collisions > 0 != c.isRefused {
			t.Errorf("the check of %s finds %+v", c.rekey, got)
		}
		b = newBench(t)
		b.run(m, wire.Check, wire.Move)
		if err := b.screened("ana", op); err != nil != c.isRefused {
			t.Errorf("beside %s, a new conversation gets %v", c.rekey, err)
		}
	}
}

func TestAConversationThatWasMovedBelowFloor7IsErasedOnlyWhole(t *testing.T) {
	for _, stillOpen := range []bool{false, true} {
		b, m := newBenchAt(t, memory.WholeVersion), migrationOf("checkpoints>archive")
		b.ok("ana", saversPut("checkpoints", "{owner}/trip"), put("checkpoints/game/values/level", "1", forever))
		if b.run(m, wire.Check, wire.Move); !stillOpen {
			b.run(m, wire.Commit)
		}
		b.fenceStore(memory.WholeConversations)
		b.version = 2
		namespace := func(labels ...string) wire.Op {
			return wire.Op{Kind: wire.EraseNamespace, Namespace: memory.NewNamespace(labels...)}
		}
		key := func(thread ...string) wire.Op {
			return wire.Op{Kind: wire.EraseKey, Namespace: saversPut(thread...).Namespace, Key: "1"}
		}
		for _, part := range []wire.Op{key("archive", "{owner}/trip"), namespace("archive", "{owner}/trip", "heads")} {
			b.leadsTo(memory.InvalidRequest, "only a part", "ana", part)
		}
		for _, misspelt := range []wire.Op{key("archive", "ana/trip"), namespace("archive", "ana/trip"), namespace("archive", "ana", "trip")} {
			b.leadsTo(memory.InvalidRequest, "whole id", "ana", misspelt)
		}
		b.leadsTo("", "", "ana", namespace("archive", "game", "values"))
		b.leadsTo("", "", "ana", namespace("archive", "ana/other"))
		b.holds("ana", "archive/{owner}/trip/heads/root/1")
		if stillOpen {
			b.leadsTo("", "", "ana", namespace("archive", "{owner}/trip"))
		} else {
			b.rekey("archive>checkpoints")
			b.leadsTo("", "", "ana", key("checkpoints", "{owner}/trip"))
		}
		b.holds("ana")
	}
}

func TestAPartOfAMovedConversationCanBeErasedByItsFormerName(t *testing.T) {
	b, head := newBenchAt(t, memory.WholeVersion), saversPut("checkpoints", "trip")
	b.ok("ana", head)
	b.rekey("checkpoints>archive")
	b.fenceStore(memory.WholeConversations).leadsTo("", "", "ana", wire.Op{Kind: wire.EraseKey, Namespace: head.Namespace, Key: head.Key})
	b.holds("ana")
}

func TestAConversationIsErasedOnlyWholeWhateverARekeyDidToItsKeysAndParts(t *testing.T) {
	for _, c := range []struct{ rekeys, part, misspelt, whole string }{
		{"checkpoints#{k}>archive#n:{k}", "archive {owner}/trip heads", "archive ana/trip", "archive {owner}/trip"},
		{"checkpoints#{k}>archive#n:{k} archive#{k}>old#m:{k}", "old {owner}/trip heads", "old ana trip", "old"},
		{"ana@checkpoints#{k}>ana@archive#n:{k} {o}@>a:{o}@", "archive {owner}/trip heads root", "", "archive"},
		{"checkpoints/{id}/{part}/{graph}#{k}>archive/{id}/{part}#{graph}:{k}", "archive {owner}/trip heads", "archive ana/trip", "archive {owner}/trip"},
		{"checkpoints/{id}/{part}/{graph}#{k}>old/{id}/{part}#{graph}:{k}", "old {owner}/trip heads", "old ana trip", "old"},
		{"checkpoints/{id}/heads>tips/{id}", "tips", "tips ana/trip", "checkpoints {owner}/trip heads"},
		{"checkpoints/{id}/heads>checkpoints/{id}/tips checkpoints>archive", "archive {owner}/trip tips", "archive ana/trip", "archive"},
	} {
		t.Run(c.rekeys, func(t *testing.T) {
			b := newBenchAt(t, memory.WholeVersion)
			b.ok("ana", saversPut("checkpoints", "{owner}/trip"))
			for text := range strings.FieldsSeq(c.rekeys) {
				b.rekey(text)
			}
			b.fenceStore(memory.WholeConversations)
			owner, _ := b.state.Rules().Names().ResolveOwner("ana")
			erase := func(labels string) wire.Op {
				return wire.Op{Kind: wire.EraseNamespace, Namespace: memory.NewNamespace(strings.Fields(labels)...)}
			}
			b.leadsTo(memory.InvalidRequest, "only a part", owner, erase(c.part))
			if c.misspelt != "" {
				b.leadsTo(memory.InvalidRequest, "whole id", owner, erase(c.misspelt))
			}
			b.leadsTo(memory.InvalidRequest, "whole id", owner, erase("checkpoints "+owner+"/trip")) // as a saver without a template sends it
			b.leadsTo("", "", owner, erase(c.whole))
			b.holds(owner)
		})
	}
}

func TestTheEraseOfAConversationLeavesNoMovedPartInSilence(t *testing.T) {
	for _, rekey := range []string{"checkpoints/{id}/heads>tips/{id}", "checkpoints/{id}/{part}/{graph}#{k}>archive/{id}/{part}#{graph}:{k}"} {
		b, head := newBenchAt(t, memory.WholeVersion), saversPut("checkpoints", "{owner}/trip")
		b.ok("ana", head)
		b.rekey(rekey)
		b.fenceStore(memory.WholeConversations)
		thread := func(id string) wire.Op {
			return wire.Op{Kind: wire.EraseNamespace, Namespace: memory.NewNamespace("checkpoints", id)}
		}
		b.leadsTo("", "", "ana", thread("{owner}/other"))
		b.leadsTo(memory.Conflict, "that would stay", "ana", thread("{owner}/trip"))
		b.leadsTo("", "", "ana", wire.Op{Kind: wire.EraseNamespace, Namespace: head.Namespace})
		b.leadsTo("", "", "ana", thread("{owner}/trip"))
		b.holds("ana")
	}
}

func TestAMovedMemoryIsNoPartOfAConversation(t *testing.T) {
	b, plain := newBenchAt(t, memory.WholeConversations), saversPut("checkpoints", "model")
	plain.Unindexed = false
	b.ok("ana", plain, put("checkpoints/model/1", "1", forever))
	b.rekey("checkpoints/{id}/heads>tips/{id}")
	b.leadsTo("", "", "ana", wire.Op{Kind: wire.EraseNamespace, Namespace: memory.NewNamespace("checkpoints", "model")})
	b.holds("ana", "tips/model/root/1")
}

func TestAConversationThatWasSplitBelowFloor7CanBeMadeWhole(t *testing.T) {
	for there, back := range map[string]string{
		"checkpoints/{id}/heads#{k}>checkpoints/{id}/marks#n:{k}": "checkpoints/{id}/marks#n:{k}>checkpoints/{id}/heads#{k}",
		"checkpoints/tr{id}/heads>checkpoints/ch{id}/heads":       "checkpoints/ch{id}/heads>checkpoints/tr{id}/heads",
	} {
		b := newBenchAt(t, memory.WholeVersion)
		b.ok("ana", saversPut("checkpoints", "trip"))
		b.rekey(there)
		b.fenceStore(memory.WholeConversations)
		b.rekey(back)
		b.holds("ana", "checkpoints/trip/heads/root/1")
		if b.run(migrationOf(there), wire.Check).Collisions == 0 {
			t.Errorf("%s may split it again", there)
		}
	}
}
