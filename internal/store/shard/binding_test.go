package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// nestings returns re-keys within the namespace n, each of which makes its census longer.
func nestings(count int) string {
	story, path := "{i}@>t:{i}@", "n"
	for i := range count {
		story, path = fmt.Sprintf("%s %s>%[2]s/v%d", story, path, i), fmt.Sprintf("%s/v%d", path, i)
		if i%3 == 2 {
			story, path = fmt.Sprintf("%s %s>n/w%d", story, path, i), fmt.Sprintf("n/w%d", i)
		}
	}
	return story
}

// costlyHistory commits such re-keys and then retires n. It counts the allocations of its census.
func (b *bench) costlyHistory() (commits int, census float64) {
	var renames []wire.Rename
	for _, m := range b.rekey(nestings(12) + " n>m") {
		renames = append(renames, wire.Rename{Migration: m, State: wire.NewNames})
	}
	h := must(rekey.NewHistory(renames))
	return len(renames), testing.AllocsPerRun(1, func() { h.RetirementsByCensus(ns("n"), len(renames)) })
}

func TestAPolicyOfVersion3TakesItsCensusOnce(t *testing.T) {
	b := newBenchAt(t, memory.StrictVersion)
	commits, census := b.costlyHistory()
	b.bindPolicy("n", 60, commits)
	order := testing.AllocsPerRun(1, func() {
		b.orders.Keys++
		b.obey()
	})
	if order > census/2 {
		t.Errorf("an order takes %v allocations, and the census %v", order, census)
	}
}

func TestAPolicyOfVersion3TakesNoCensusAtAStart(t *testing.T) {
	newBenchAt(t, 1).startWithCostlyPolicy(memory.MendedVersion)
}

func TestAPolicyOfVersion3TakesNoCensusAtAStartAtFloor3(t *testing.T) {
	newBenchAt(t, 1).startWithCostlyPolicy(memory.StrictVersion)
}

func (b *bench) startWithCostlyPolicy(floor memory.Version) {
	commits, census := b.fenceStore(memory.StrictVersion).costlyHistory()
	without := testing.AllocsPerRun(1, b.reload)
	b.bindPolicy("n", 60, commits)
	b.fenceStore(floor)
	if added := testing.AllocsPerRun(1, b.reload) - without; added > census/2 {
		b.Errorf("the policy adds %v allocations to a start, and its census takes %v", added, census)
	}
}

// A shard comes without the node's keys from a binary of version 3, and from a snapshot.
func TestANodeKeepsACensusThatItHadToTakeAtAStart(t *testing.T) {
	b := newBenchAt(t, memory.StrictVersion)
	commits, census := b.costlyHistory()
	b.bindPolicy("n", 60, commits)
	b.forgetCensuses()
	first := testing.AllocsPerRun(1, b.reload)
	b.keep("t:ana", "other/1")
	if second := testing.AllocsPerRun(1, b.reload); first-second < census/2 {
		t.Errorf("the first start takes %v allocations, the second %v, and the census %v", first, second, census)
	}
}

func TestAPolicyOfVersion3OnALiveNamespaceTakesNoCensusAtTheFirstStart(t *testing.T) {
	_, census := newBenchAt(t, memory.StrictVersion).costlyHistory()
	b := newBenchAt(t, memory.StrictVersion)
	commits := len(b.rekey(nestings(24)))
	without := testing.AllocsPerRun(1, b.reload)
	b.bindPolicy("n", 60, commits)
	b.forgetCensuses()
	if added := testing.AllocsPerRun(1, b.reload) - without; added > census/2 {
		t.Errorf("the policy adds %v allocations to the first start, and a census of half as many re-keys takes %v", added, census)
	}
}

func TestAPolicyOfVersion3TakesNoCensusAtTheFirstStart(t *testing.T) {
	if openbug.Reproduces(t, "the policy adds") {
		return
	}
	b := newBenchAt(t, memory.StrictVersion)
	commits, census := b.costlyHistory()
	without := testing.AllocsPerRun(1, b.reload)
	b.bindPolicy("n", 60, commits)
	b.forgetCensuses()
	if added := testing.AllocsPerRun(1, b.reload) - without; added > census/2 {
		t.Errorf("the policy adds %v allocations to the first start, and its census takes %v", added, census)
	}
}

func (b *bench) forgetCensuses() {
	batch := b.store.Batch()
	batch.DeleteSpan(layout.Censuses())
	must(0, batch.Commit())
}

func TestAStoredCensusCapsWhatItDid(t *testing.T) {
	for _, floor := range []memory.Version{memory.StrictVersion, memory.MendedVersion} {
		newBenchAt(t, memory.StrictVersion).capByStoredCensus(floor)
	}
}

func (b *bench) capByStoredCensus(floor memory.Version) {
	b.keep("ana", "notes/1", "chat/facts/1")
	b.rekey("notes>archive chat/facts>facts")
	b.orders.Policies = wire.Policies{
		Revision: 1, Active: []wire.Policy{{Namespace: ns("notes"), MaxTTLSeconds: 30}, {Namespace: ns("chat"), MaxTTLSeconds: 30}},
		Bindings: []wire.Binding{{Namespace: ns("notes"), Commits: 2}, {Namespace: ns("chat"), Commits: 2}},
	}
	b.obey()
	b.fenceStore(floor).reload()
	b.wait(time.Minute)
	b.holds("ana", "facts/1")
}

// Version 3 takes chat for retired here, and caps what has been in it.
func TestAPolicyOfVersion4KnowsALiveNamespace(t *testing.T) {
	for proved, left := range map[bool][]string{false: nil, true: {"v2/chat/1"}} {
		b := newBenchAt(t, memory.MendedVersion)
		b.keep("ana", "chat/1", "turns/1")
		b.rekey("/>v2 {r}/turns>chat/{r}")
		b.orders.Policies = wire.Policies{
			Revision: 1, Active: []wire.Policy{{Namespace: ns("chat"), MaxTTLSeconds: 1}},
			Bindings: []wire.Binding{{Namespace: ns("chat"), Commits: 2, Proved: proved}},
		}
		b.obey()
		b.reload()
		b.wait(time.Minute)
		b.holds("ana", left...)
	}
}
