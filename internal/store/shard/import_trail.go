package shard

import (
	"cmp"
	"iter"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// A record that goes out in an export leaves no evidence here, and may come back in
// another cluster's. So each cluster hands on where its imports came from.

// trailOf is that of a record which is being exported.
func (r *reading) trailOf(h *hit) memory.Trail {
	here := wire.ClusterHash(r.rules.Hasher)
	trail := memory.Trail{First: r.firstOf(r.reader, r.owner, h.Live), Clusters: append([]memory.Hash{here}, importsOf(r.reader, r.owner).From...)}
	if !r.keepsPedigrees() {
		return trail
	}
	p := pedigreeOf(h.Live, func() memory.Hash { return trail.First })
	trail.FormerOwners = r.formerOwnersOf(h.name.Owner)
	if p.WrittenAt != 0 {
		p.Record, p.Been = cmp.Or(p.Record, r.pedigreeRecord(r.owner, h.Name())), append([]memory.Hash{here}, p.Been...)
		p.Rekeyed = p.Rekeyed || r.names().Origin(h.name) != h.name.Source()
		if origins := h.Lineage().Ancestors; !slices.Equal(origins, r.ancestorsAs(*h)) {
			p.Ancestors = sumOf(origins)
		}
		trail.Pedigree = p
	}
	return trail
}

// firstOf returns the First of a record that still has the time which an import gave it, or zero.
func (s *State) firstOf(r kv.Reader, o *barrier.Owner, live barrier.Live) (first memory.Hash) {
	for _, imported := range s.importsUnder(r, o, live.Name()) {
		if imported.Dated == live.Header().UpdatedAt {
			first = imported.First
		}
	}
	return first
}

// importsUnder yields the evidence under every name that a record has had, by scope.
func (s *State) importsUnder(r kv.Reader, o *barrier.Owner, name memory.Name) iter.Seq2[memory.Hash, *erase.Imported] {
	return func(yield func(memory.Hash, *erase.Imported) bool) {
		if importsOf(r, o).First == 0 {
			return
		}
		for _, name := range s.names().Past().Names(name) {
			scope := erase.Scope(s.rules.Hasher, o.Place(), name.Namespace, name.Key)
			if imported := importedAs(r, o, scope); imported != nil && !yield(scope, imported) {
				return
			}
		}
	}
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
