package shard_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func (b *bench) trail(path string) memory.Trail {
	get := on(wire.Get, path)
	get.WithEmbeddings = true
	return records(b.ok("ana", get))[0].ForExport.Trail
}

func TestATrailLastsUntilItsRecordIsRewritten(t *testing.T) {
	k := newKeptAt(t, memory.StrictVersion)
	line, timeless, elsewhere := k.foreign("notes/1", 1), ofVersion2(k.foreign("notes/2", 2)), memory.Hash{1}
	line.Line.Clusters = []memory.Hash{elsewhere}
	k.ok("ana", line, timeless)
	edited := k.export("notes/1")
	edited.Value = []byte(`"edited"`)
	k.imports(edited, wire.LineSaved)
	k.run(renaming("notes", "archive"), wire.Check, wire.Move, wire.Commit)
	k.backUp()

	n := k.restored()
	clusters := []memory.Hash{wire.ClusterHash(hasher), elsewhere, memory.AnyCluster}
	for path, first := range map[string]memory.Hash{"archive/1": line.Line.Record, "archive/2": timeless.Line.Record} {
		if got := n.trail(path); got.First != first || !slices.Equal(got.Clusters, clusters) {
			t.Errorf("the trail of %s is %v, want %v and %v", path, got, first, clusters)
		}
		n.ok("ana", touch(path))
		if got := n.trail(path); got.First != (memory.Hash{}) || !slices.Equal(got.Clusters, clusters) {
			t.Errorf("once it is touched, the trail of %s is %v", path, got)
		}
	}
}

func TestTooManyClustersCountAsAny(t *testing.T) {
	b := newImporter(t)
	for i := range 2 * memory.MaxTrailClusters {
		line := b.foreign(fmt.Sprint("a/", i), 1)
		line.Line.Clusters = []memory.Hash{{1, byte(i)}}
		b.imports(line, wire.LineSaved)
	}
	other := newImporter(t)
	other.now = b.now
	other.ok("ana", eraseNamespace("a"))
	line := other.foreign("a/0", 1)
	if line.Line.Trail = b.trail("a/0"); !line.Line.LeavesOutClusters() {
		t.Errorf("the trail is %v", line.Line.Trail)
	}
	other.imports(line, wire.LineErased)
}
