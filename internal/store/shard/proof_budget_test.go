package shard_test

import (
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAPatternCountsForEachNameThatARowMayHaveHad(t *testing.T) {
	for rekeys, refused := range map[int]bool{0: false, 20: true} {
		b := newBench(t)
		b.rekeyOften(rekeys)
		b.fill("ana", "notes", 1000, forever)
		erases := slices.Repeat([]wire.Op{on(wire.EraseKey, "drafts/{id}")}, 400)
		refusal, _ := b.proveInSlices(b.request("ana", erases...))
		if (refusal != nil) != refused || refused && refusal.Code != memory.TooLarge {
			t.Errorf("after %d re-keys the batch got %v", rekeys, refusal)
		}
	}
}

func TestAPutToAThreadClearsEachSpellingAtOnce(t *testing.T) {
	const thread = "checkpoints/{owner}"
	b := newBench(t)
	puts := slices.Repeat([]wire.Op{put(thread+"/new", "{}", forever)}, 500)
	erases := slices.Repeat([]wire.Op{on(wire.EraseKey, thread+"/old")}, 500)
	_, alone := b.proveInSlices(b.request("ana", slices.Concat(puts[:1], erases)...))
	if refusal, count := b.proveInSlices(b.request("ana", slices.Concat(puts, erases)...)); refusal != nil || count > alone {
		t.Errorf("got %v after %d slices; beside one put the erases take %d", refusal, count, alone)
	}
}
