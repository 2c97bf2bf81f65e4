package wire

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// What a line says of where it comes from, in the terms of the mirror rule.

// exporter is memory.AnyCluster for a line of store version 2, which does not say.
func (l *Line) exporter() memory.Hash {
	switch {
	case len(l.Clusters) > 0:
		return l.Clusters[0]
	case l.Pedigree != nil && len(l.Pedigree.Been) > 0:
		return l.Pedigree.Been[0]
	}
	return memory.AnyCluster
}

// IsOf reports whether a record with this name, in the line's exporter, has this RecordID.
func (l *Line) IsOf(name memory.Name, record memory.Hash) bool {
	return record == RecordID(l.exporter().String(), name)
}

// Mirrors reports whether another cluster exported the line, under this name. A line whose
// name was edited in the file is a new memory, but one of store version 2 cannot show that.
func (l *Line) Mirrors(here memory.Hash, name memory.Name) bool {
	switch exporter := l.exporter(); {
	case l.Record == memory.Hash{}, exporter == here:
		return false
	case exporter == memory.AnyCluster:
		return l.Record != RecordID(here.String(), name)
	}
	return l.IsOf(name, l.Record)
}

// Series stands for files whose names agree: those of one cluster in one layout, or else one file.
// It is zero if the line has neither.
func (l *Line) Series() memory.Hash {
	if l.Layout != (memory.Hash{}) || l.File == (memory.Hash{}) {
		return l.Layout
	}
	return memory.Hasher{Key: l.File}.Text(l.exporter().String())
}

// Path has every cluster that the line's content, or what that was made of, may have come from.
func (l *Line) Path(derived bool) []memory.Hash {
	switch {
	case l.Pedigree != nil && !derived:
		return l.Pedigree.Been
	case len(l.Clusters) == 0:
		return []memory.Hash{memory.AnyCluster}
	}
	return l.Clusters
}

// MayHaveBeenIn reports whether a cluster, or memory.AnyCluster, may be on the path of a line with this name.
// A line of store version 2 does not name its exporter, but its Record fits no other cluster.
func (l *Line) MayHaveBeenIn(cluster memory.Hash, name memory.Name, derived bool) bool {
	switch path := l.Path(derived); {
	case cluster == memory.AnyCluster:
		return true
	case len(l.Clusters) == 0 && l.Pedigree == nil:
		return l.Record == RecordID(cluster.String(), name)
	default:
		return slices.Contains(path, cluster) || slices.Contains(path, memory.AnyCluster)
	}
}

// LeavesOutClusters reports whether the line's owner may have had records from more clusters than it can list.
func (l *Line) LeavesOutClusters() bool {
	return len(l.Clusters) == memory.MaxTrailClusters && slices.Contains(l.Clusters, memory.AnyCluster)
}

// IsFirstNamed reports whether the line comes straight from where its content was put, under the names that it had then.
func (l *Line) IsFirstNamed(derived bool) bool {
	return l.IsFirstOwned(derived) && !l.Pedigree.Rekeyed
}

// IsFirstOwned is IsFirstNamed for the name of the owner alone.
func (l *Line) IsFirstOwned(derived bool) bool {
	p, path := l.Pedigree, l.Path(derived)
	return p != nil && (!p.Rekeyed || p.FirstOwner) && p.Ancestors == memory.Hash{} && len(l.FormerOwners) == 0 && len(path) == 1 && path[0] != memory.AnyCluster
}

// PutBetween bounds the time at which the line's content was put. Only a pedigree tells a put from a touch.
func (l *Line) PutBetween(now memory.Time) (earliest, latest memory.Time) {
	switch {
	case l.Pedigree != nil:
		return l.Pedigree.WrittenAt, l.Pedigree.WrittenAt
	case l.Record == memory.Hash{}: // made by hand, and taken at its word
		return l.UpdatedAt, l.UpdatedAt
	case len(l.Clusters) > 1: // an import may have given it a later created_at
		return 0, cmp.Or(l.UpdatedAt, now)
	}
	return l.CreatedAt, cmp.Or(l.UpdatedAt, now)
}
