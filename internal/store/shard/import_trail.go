package shard

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// A record that goes out in an export leaves no evidence here, and may come back in
// another cluster's. So each cluster hands on where its imports came from.

// trailOf is that of a record which is being exported.
func (r *reading) trailOf(h *hit) memory.Trail {
	trail, place := memory.Trail{Clusters: []memory.Hash{wire.ClusterHash(r.rules.Hasher)}}, r.owner.Place()
	imports := importsOf(r.reader, r.owner)
	if imports.First == 0 {
		return trail
	}
	trail.Clusters = append(trail.Clusters, imports.From...)
	for _, name := range r.names().Past().Names(h.Name()) {
		imported := importedAs(r.reader, r.owner, erase.Scope(r.rules.Hasher, place, name.Namespace, name.Key))
		if imported != nil && imported.Dated == h.Header().UpdatedAt {
			trail.First = imported.First
		}
	}
	return trail
}

// hasBeenHere reports whether a line's owner may have had records from this cluster,
// which the line may be a copy of, or be made from.
func (im *importing) hasBeenHere(line *wire.Line) bool {
	sources := line.Clusters[min(len(line.Clusters), 1):]
	return slices.Contains(sources, wire.ClusterHash(im.rules.Hasher)) || slices.Contains(sources, memory.AnyCluster)
}

// noteClusters reports whether the owner has got records from any cluster for the first time.
func (im *importing) noteClusters(line *wire.Line) (news bool) {
	clusters, from := line.Clusters, &im.imports.From
	if len(clusters) == 0 && line.Record != (memory.Hash{}) {
		clusters = []memory.Hash{memory.AnyCluster} // store version 2 did not say
	}
	for _, cluster := range clusters {
		switch {
		case cluster == wire.ClusterHash(im.rules.Hasher), slices.Contains(*from, cluster), slices.Contains(*from, memory.AnyCluster):
		case len(*from) == memory.MaxTrailClusters-1:
			*from, news = []memory.Hash{memory.AnyCluster}, true
		default:
			*from, news = append(*from, cluster), true
		}
	}
	return news
}

// firstRecord is the RecordID of a line's write in the cluster where that was made.
func firstRecord(line *wire.Line) memory.Hash { return cmp.Or(line.First, line.Record) }
