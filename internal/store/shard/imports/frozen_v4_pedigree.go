package imports

import (
	"cmp"
	"crypto/subtle"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// Frozen, as frozen_v4.go says.

// pedigreeRecord stands for one of this cluster's records, through all re-keys.
func (e Evidence) pedigreeRecord(name memory.Name) memory.Hash {
	origin := e.names().Origin(name)
	return e.rules.Hasher.Text("pedigree " + erase.Scope(e.rules.Hasher, e.owner.Place(), origin.Namespace, origin.Key).String())
}

// adoptPedigree gives a line from elsewhere the pedigree that its row would store, and
// reports whether its content says that it has been here.
func (im *Import) adoptPedigree(c *candidate) (beenHere bool) {
	line, here := c.Line, wire.ClusterHash(im.rules.Hasher)
	p := line.Pedigree
	switch {
	case p == nil && line.Record == memory.Hash{}: // made by hand, and taken at its word
		line.Pedigree = &memory.Pedigree{Record: im.pedigreeOfCopy(c, memory.Hash{}), WrittenAt: line.UpdatedAt}
	case p == nil:
		if line.Pedigree = new(memory.Pedigree); len(line.Clusters) > 0 && !isRenamedInFile(c, line.Clusters[0]) {
			c.formerOwners = line.FormerOwners
		}
	case p.Record != im.pedigreeRecord(c.names[0]) && isRenamedInFile(c, p.Been[0]):
		line.Pedigree = &memory.Pedigree{Record: im.pedigreeOfCopy(c, p.Record), WrittenAt: p.WrittenAt}
	default:
		others := slices.DeleteFunc(slices.Clone(p.Been), func(cluster memory.Hash) bool { return cluster == here })
		if len(others) == memory.MaxTrailClusters {
			others = []memory.Hash{memory.AnyCluster}
		}
		line.Pedigree = &memory.Pedigree{Record: p.Record, WrittenAt: p.WrittenAt, Been: others, Rekeyed: p.Rekeyed}
		c.formerOwners = line.FormerOwners
		return slices.Contains(p.Been, here) || slices.Contains(p.Been, memory.AnyCluster)
	}
	return false
}

// pedigreeOfCopy stands for a record that an import makes, of another or of none.
func (im *Import) pedigreeOfCopy(c *candidate, of memory.Hash) memory.Hash {
	return im.rules.Hasher.Text(of.String() + im.pedigreeRecord(c.names[0]).String())
}

// sumOf hashes a set of names alike in every cluster.
func sumOf(sources []memory.Source) (sum memory.Hash) {
	for _, source := range sources {
		hash := memory.Hasher{}.Name(source.Of(""))
		subtle.XORBytes(sum[:], sum[:], hash[:])
	}
	return sum
}

// hasStrangeAncestors reports whether the line's exporter may have re-keyed its ancestors otherwise
// than this cluster, whose erases would then know them by other names.
func (im *Import) hasStrangeAncestors(c *candidate) bool {
	p := c.Line.Pedigree
	if p == nil {
		return im.hasUnknownAncestors(c)
	} else if p.Ancestors == (memory.Hash{}) {
		return false
	}
	return sumOf(im.originsOf(c.Ancestors)) != p.Ancestors
}

// trailOfVersion4 ends trailOf at store floor 4, where an export holds only what that version reads.
func (x *Export) trailOfVersion4(h *shown, trail memory.Trail, p *memory.Pedigree) memory.Trail {
	trail.FormerOwners = x.formerOwnersOf(h.name.Owner)
	if p.WrittenAt != 0 {
		p.Record, p.Been = cmp.Or(p.Record, x.pedigreeRecord(h.Name())), append([]memory.Hash{trail.Clusters[0]}, p.Been...)
		p.Rekeyed = p.Rekeyed || x.names().Origin(h.name) != h.name.Source()
		if origins := h.Lineage().Ancestors; !slices.Equal(origins, h.ancestors) {
			p.Ancestors = sumOf(origins)
		}
		trail.Pedigree = p
	}
	return trail
}
