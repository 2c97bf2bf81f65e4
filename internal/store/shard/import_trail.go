package shard

import (
	"cmp"
	"iter"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// A record that goes out in an export leaves no evidence here, and may come back in
// another cluster's. So each cluster hands on where its imports came from.

// trailOf is that of a record which is being exported.
func (r *reading) trailOf(h *hit) memory.Trail {
	here := wire.ClusterHash(r.rules.Hasher)
	trail := memory.Trail{First: r.firstOf(r.reader, r.owner, h.Live), Clusters: append([]memory.Hash{here}, importsOf(r.reader, r.owner).From...)}
	if !r.rules.KeepsPedigrees() {
		return trail
	}
	p := pedigreeOf(h.Live, func() memory.Hash { return trail.First })
	if r.StoreFence() < memory.PlainVersion {
		return r.trailOfVersion4(h, trail, p)
	}
	if trail.Layout = r.layoutOf(h); p.WrittenAt != 0 {
		trail.Pedigree = &memory.Pedigree{WrittenAt: p.WrittenAt, Been: append([]memory.Hash{here}, p.Been...), Rekeyed: r.isRekeyed(h)}
	}
	return trail
}

// layoutOf is that of the caller's version, or a third if it has asked by a name that an open re-key does not show to that.
func (r *reading) layoutOf(h *hit) memory.Hash {
	l, open := r.rules.Layouts(), r.names().Open()
	if open == nil {
		return l.New
	}
	shown, other, unusual := l.Old, l.New, rekey.New
	if r.req.Lease.Versions.App >= r.rules.Migration.Version {
		shown, other, unusual = l.New, l.Old, rekey.Old
	}
	if open.Side(h.name) == unusual {
		return r.rules.Hasher.Text(shown.String() + other.String())
	}
	return shown
}

// isRekeyed reports whether a re-key has touched a record's owner, its name or its ancestors.
func (r *reading) isRekeyed(h *hit) bool {
	return len(r.names().OtherNames(h.name.Owner)) > 0 || r.names().Origin(h.name) != h.name.Source() ||
		!slices.Equal(h.Lineage().Ancestors, r.ancestorsAs(*h))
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
// From store floor 5 only a full list leaves one out, which wire.Line.LeavesOutClusters tells.
func (im *importing) noteClusters(line *wire.Line) (news bool) {
	clusters, from := line.Clusters, &im.imports.From
	if len(clusters) == 0 && line.Record != (memory.Hash{}) {
		clusters = []memory.Hash{memory.AnyCluster} // store version 2 did not say
	}
	for _, cluster := range clusters {
		full, hasAny, plain := len(*from) == memory.MaxTrailClusters-1, slices.Contains(*from, memory.AnyCluster), im.StoreFence() >= memory.PlainVersion
		switch {
		case cluster == wire.ClusterHash(im.rules.Hasher), slices.Contains(*from, cluster), hasAny && (full || !plain):
		case !full:
			*from, news = append(*from, cluster), true
		case plain:
			(*from)[0], news = memory.AnyCluster, true
		default:
			*from, news = []memory.Hash{memory.AnyCluster}, true
		}
	}
	return news
}

// firstRecord is the RecordID of a line's write in the cluster where that was made.
func firstRecord(line *wire.Line) memory.Hash { return cmp.Or(line.First, line.Record) }
