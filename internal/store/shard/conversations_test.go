package shard_test

import (
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestNoSpellingOfAConversationErasesNothingInSilence(t *testing.T) {
	erases := func(id string) []wire.Op {
		return []wire.Op{
			{Kind: wire.EraseKey, Namespace: memory.NewNamespace(memory.Conversations, id, "heads", "root"), Key: "1"},
			{Kind: wire.EraseNamespace, Namespace: memory.NewNamespace(memory.Conversations, id, "heads")},
			{Kind: wire.EraseNamespace, Namespace: memory.NewNamespace(memory.Conversations, id)},
		}
	}
	for _, test := range []struct{ stored, rekeys, owner, spelled string }{
		{"a:1/trip", "", "a:1", "{owner}/trip"},
		{"{owner}/trip", "", "a:1", "a:1/trip"},
		{"a:1/trip", "a:{id}@>b:{id}@", "b:1", "{owner}/trip"},
		{"a:1/trip", "a:{id}@>b:{id}@", "b:1", "b:1/trip"},
		{"{owner}/trip", "a:{id}@>b:{id}@ b:{id}@>c:{id}@", "c:1", "b:1/trip"},
	} {
		b := newBench(t)
		head := erases(test.stored)[0]
		head.Kind, head.Value, head.Lifetime = wire.Put, []byte("1"), forever
		b.ok("a:1", head)
		b.rekey(test.rekeys)
		for _, erase := range erases(test.spelled) {
			b.leadsTo(memory.InvalidRequest, "whole id", test.owner, erase)
		}
		for _, erase := range append(erases("{owner}/other"), erases(test.stored)...) {
			b.leadsTo("", "", test.owner, erase)
		}
		b.holds(test.owner)
	}
}

func TestAPruneDoesNotSearchItsThread(t *testing.T) {
	const thread = "checkpoints/{owner}"
	b := newBench(t)
	b.fill("ana", thread, 3000, forever)
	b.ok("ana", eraseNamespace(thread)) // most of its rows await the sweeper
	erases := slices.Repeat([]wire.Op{on(wire.EraseKey, thread+"/k")}, 100)
	if refusal, count := b.proveInSlices(b.request("ana", erases...)); refusal != nil || count > 2 {
		t.Errorf("got %v after %d slices", refusal, count)
	}
}
