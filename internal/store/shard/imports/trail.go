package imports

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// A record that goes out in an export leaves no evidence here, and may come back in
// another cluster's. So each cluster hands on where its imports came from.

// An Export is the records that one read hands out.
type Export struct {
	Evidence
	caller  memory.Version
	here    memory.Hash
	formers map[string][]string // by owner, as far as looked up
}

// ExportAs begins one for a caller of some app version.
func (e Evidence) ExportAs(caller memory.Version) *Export {
	if e.rules.StoreFence() >= memory.PlainVersion { // version 4 counts each look as work of a logged batch
		e.summary = new(e.Summary())
	}
	return &Export{Evidence: e, caller: caller, here: wire.ClusterHash(e.rules.Hasher)}
}

// A shown is a record with the names that its line gives.
type shown struct {
	barrier.Live
	name      memory.Name
	ancestors []memory.Source
}

// TrailOf is that of a record which goes out under these names.
func (x *Export) TrailOf(live barrier.Live, name memory.Name, ancestors []memory.Source) memory.Trail {
	h := &shown{live, name, ancestors}
	trail := memory.Trail{First: x.firstOf(h.Live), Clusters: append([]memory.Hash{x.here}, x.Summary().From...)}
	if !x.rules.KeepsPedigrees() {
		return trail
	}
	p := pedigreeOf(h.Live, func() memory.Hash { return trail.First })
	if x.rules.StoreFence() < memory.PlainVersion {
		return x.trailOfVersion4(h, trail, p)
	}
	if trail.Layout = x.layoutOf(h); p.WrittenAt != 0 {
		trail.Pedigree = &memory.Pedigree{WrittenAt: p.WrittenAt, Been: append([]memory.Hash{x.here}, p.Been...), Rekeyed: x.isRekeyed(h)}
		trail.Pedigree.FirstOwner = trail.Pedigree.Rekeyed && x.rules.StoreFence() >= memory.FirstOwners && !x.isRenamed(h.name.Owner)
	}
	return trail
}

// layoutOf is that of the caller's version, or a third if it has asked by a name that an open re-key does not show to that.
func (x *Export) layoutOf(h *shown) memory.Hash {
	l, open := x.rules.Layouts(), x.names().Open()
	if open == nil {
		return l.New
	}
	usual, other, unusual := l.Old, l.New, rekey.New
	if x.caller >= x.rules.Migration.Version {
		usual, other, unusual = l.New, l.Old, rekey.Old
	}
	if open.Side(h.name) == unusual {
		return x.rules.Hasher.Text(usual.String() + other.String())
	}
	return usual
}

// isRekeyed reports whether a re-key has touched a record's owner, its name or its ancestors.
func (x *Export) isRekeyed(h *shown) bool {
	return x.isRenamed(h.name.Owner) || x.names().Origin(h.name) != h.name.Source() ||
		!slices.Equal(h.Lineage().Ancestors, h.ancestors)
}

func (x *Export) isRenamed(owner string) bool { return len(x.names().OtherNames(owner)) > 0 }

// hasBeenHere reports whether a line's owner may have had records from this cluster,
// which the line may be a copy of, or be made from.
func (im *Import) hasBeenHere(line *wire.Line) bool {
	sources := line.Clusters[min(len(line.Clusters), 1):]
	return slices.Contains(sources, im.here) || slices.Contains(sources, memory.AnyCluster)
}

// noteClusters reports whether the owner has got records from any cluster for the first time.
// From store floor 5 only a full list leaves one out, which wire.Line.LeavesOutClusters tells.
func (im *Import) noteClusters(line *wire.Line) (news bool) {
	clusters, from := line.Clusters, &im.imports.From
	if len(clusters) == 0 && line.Record != (memory.Hash{}) {
		clusters = []memory.Hash{memory.AnyCluster} // store version 2 did not say
	}
	for _, cluster := range clusters {
		full, hasAny, plain := len(*from) == memory.MaxTrailClusters-1, slices.Contains(*from, memory.AnyCluster), im.rules.StoreFence() >= memory.PlainVersion
		switch {
		case cluster == im.here, slices.Contains(*from, cluster), hasAny && (full || !plain):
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
