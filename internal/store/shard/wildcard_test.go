package shard_test

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAnEraseByAPatternIsRefused(t *testing.T) {
	for floor := memory.MendedVersion; floor <= memory.StoreVersion; floor++ {
		b := newBenchAt(t, floor)
		b.keep("ana", "chats/c1/turns/1", "memories/acme/{owner}/a", "notes/n1/1")
		b.ok("ana", wire.Op{Kind: wire.Put, Key: "fact", Value: []byte("1"), Lifetime: forever, Ancestors: []memory.Source{source("expired/e1/1")}})
		b.rekey("notes>archive")
		for _, c := range []struct {
			erase wire.Op
			words string
		}{
			{eraseNamespace("chats/*/turns"), `"*"`}, {eraseNamespace("chats/{id}/turns"), `"{id}"`}, {eraseNamespace("chats/c*"), `"c*"`},
			{eraseNamespace("memories/*/{owner}"), `"*"`}, {eraseNamespace("memories/*/ana"), `"*"`},
			{eraseNamespace("chats/c1/turns/*"), `"*"`}, {eraseNamespace("**/turns"), `"**"`}, {on(wire.EraseKey, "chats/**/1"), `"**"`},
			{eraseNamespace("chats/{chat-id}/turns"), `"{chat-id}"`}, {eraseNamespace("chats/${id}"), `"${id}"`}, {eraseNamespace("chats/{{id}}"), `"{{id}}"`},
			{eraseNamespace("notes/*"), `"*"`}, {eraseNamespace("expired/*"), `"*"`},
			{on(wire.EraseKey, "chats/*/turns/1"), `"*"`}, {on(wire.EraseKey, "chats/c1/turns/{id}"), `"{id}"`},
		} {
			b.leadsTo(memory.InvalidRequest, c.words, "ana", c.erase)
		}
		b.holds("ana", "fact", "archive/n1/1", "memories/acme/{owner}/a", "chats/c1/turns/1")
	}
}

func TestALabelThatReallyIsAWildcardStaysErasable(t *testing.T) {
	b := newBench(t)
	b.keep("ana", "chats/c1/turns/1", "chats/*/turns/1", "chats/{id}/turns/1", "chats/c1/turns/*")
	for _, op := range []wire.Op{eraseNamespace("chats/*/turns"), on(wire.EraseKey, "chats/{id}/turns/1"), on(wire.EraseKey, "chats/c1/turns/*")} {
		b.leadsTo("", "", "ana", op)
	}
	b.leadsTo("", "", "ana", eraseNamespace("chats/*/drafts")) // neither reading covers anything
	b.holds("ana", "chats/c1/turns/1")
}

func TestAPatternTellsACallerWhoMayNotReadNothing(t *testing.T) {
	b := newBench(t)
	b.keep("ana", "diagnoses/diabetes", "diagnoses/*")
	for path, refused := range map[string]bool{"diagnoses/d*": true, "diagnoses/x*": true, "diagnoses/*": false} {
		p := b.state.NewProof(b.request("ana", on(wire.EraseKey, path)))
		p.Blind = true
		b.view(func(rows packed.Reader) { must(0, b.state.Prove(rows, p, b.now)) })
		if !p.Done || (p.Refusal != nil) != refused {
			t.Errorf("an erase of %s gets %v", path, p.Refusal)
		}
	}
}

func TestTheOwnerInAConversationsIDIsNoWildcard(t *testing.T) {
	b := newBench(t)
	thread := func(id string) memory.Namespace { return memory.NewNamespace(memory.Conversations, id) }
	b.ok("ana", wire.Op{Kind: wire.Put, Namespace: thread("{owner}/work/trip"), Key: "1", Value: []byte("1"), Lifetime: forever})
	b.leadsTo("", "", "ana", wire.Op{Kind: wire.EraseNamespace, Namespace: thread("{owner}/trip")})
	for _, id := range []string{"{owner}/*", "{owner}/{id}/trip", "*"} {
		b.leadsTo(memory.InvalidRequest, "pattern", "ana", wire.Op{Kind: wire.EraseNamespace, Namespace: thread(id)})
	}
}

func TestAnEraseByTheOwnerLabelMissesNoConversationThatHasTheName(t *testing.T) {
	b := newBench(t)
	thread := func(id string) memory.Namespace { return memory.NewNamespace(memory.Conversations, id) }
	b.ok("ana", wire.Op{Kind: wire.Put, Namespace: thread("ana/trip"), Key: "1", Value: []byte("1"), Lifetime: forever})
	b.leadsTo("", "", "ana", wire.Op{Kind: wire.EraseNamespace, Namespace: thread("{owner}/work")})
	b.leadsTo(memory.InvalidRequest, "owner's name", "ana", wire.Op{Kind: wire.EraseNamespace, Namespace: thread("{owner}/trip")})
	b.leadsTo("", "", "ana", wire.Op{Kind: wire.EraseNamespace, Namespace: thread("ana/trip")})
}
