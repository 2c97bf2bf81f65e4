package shard

import (
	"crypto/subtle"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// A touch changes a record's updated_at, and a re-key its name, so neither tells an
// import which content it has before it. The record's pedigree does. Most rows need
// none: they were put once, here.

func (s *State) keepsPedigrees() bool { return s.StoreFence() >= memory.MendedVersion }

// pedigreeOf returns a record's, as a row would store it. A row that has none, and has been
// rewritten or imported, is from below store floor 4.
func pedigreeOf(live barrier.Live, first func() memory.Hash) *memory.Pedigree {
	if p := live.Pedigree(); p != nil {
		return p
	}
	h := live.Header()
	if h.CreatedAt != h.UpdatedAt || live.First() != h.Revision || first() != (memory.Hash{}) {
		return new(memory.Pedigree)
	}
	return &memory.Pedigree{WrittenAt: h.UpdatedAt}
}

func (w *writing) pedigreeOf(live barrier.Live) *memory.Pedigree {
	return pedigreeOf(live, func() memory.Hash { return w.firstOf(w.batch, w.owner, live) })
}

// pedigreeRecord stands for one of this cluster's records, through all re-keys.
func (s *State) pedigreeRecord(o *barrier.Owner, name memory.Name) memory.Hash {
	origin := s.names().Origin(name)
	return s.rules.Hasher.Text("pedigree " + erase.Scope(s.rules.Hasher, o.Place(), origin.Namespace, origin.Key).String())
}

// descend gives a record that replaces a live one its pedigree, unless a line brings another.
// If that one was a copy, no later line may take up where it ends.
func (w *writing) descend(op *wire.Op, replaced barrier.Live, record *memory.Record) {
	if !w.keepsPedigrees() {
		return
	}
	if record.Pedigree = (&memory.Pedigree{WrittenAt: w.time}); op.Kind == wire.Touch {
		record.Pedigree = w.pedigreeOf(replaced)
	}
	if p := replaced.Pedigree(); p == nil || p.Record == (memory.Hash{}) && p.WrittenAt != 0 {
		return
	}
	for scope, imported := range w.importsUnder(w.batch, w.owner, replaced.Name()) {
		if imported.Fate == erase.LeftAlone {
			imported.Fate = erase.Rewritten
			w.batch.Set(layout.Imported(w.owner.Place(), scope), codec.Append(nil, imported))
		}
	}
}

// adoptPedigree gives a line from elsewhere the pedigree that its row would store, and
// reports whether its content says that it has been here.
func (im *importing) adoptPedigree(c *candidate) (beenHere bool) {
	line, here := c.Line, wire.ClusterHash(im.rules.Hasher)
	p := line.Pedigree
	switch {
	case p == nil && line.Record == memory.Hash{}: // made by hand, and taken at its word
		line.Pedigree = &memory.Pedigree{Record: im.pedigreeOfCopy(c, memory.Hash{}), WrittenAt: line.UpdatedAt}
	case p == nil:
		if line.Pedigree = new(memory.Pedigree); len(line.Clusters) > 0 && !isRenamedInFile(c, line.Clusters[0]) {
			c.formerOwners = line.FormerOwners
		}
	case p.Record != im.pedigreeRecord(im.owner, c.names[0]) && isRenamedInFile(c, p.Been[0]):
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

// isRenamedInFile reports whether a line has another name than its exporter gave it. It is then a new memory.
func isRenamedInFile(c *candidate, exporter memory.Hash) bool {
	return c.Line.Record != wire.RecordID(exporter.String(), c.names[0])
}

// pedigreeOfCopy stands for a record that an import makes, of another or of none.
func (im *importing) pedigreeOfCopy(c *candidate, of memory.Hash) memory.Hash {
	return im.rules.Hasher.Text(of.String() + im.pedigreeRecord(im.owner, c.names[0]).String())
}

// writtenAt is when a line's content was put or, without a pedigree, the latest that this may be.
func writtenAt(line *wire.Line) memory.Time {
	if p := line.Pedigree; p != nil && p.WrittenAt != 0 {
		return p.WrittenAt
	}
	return line.UpdatedAt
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
func (im *importing) hasStrangeAncestors(c *candidate) bool {
	p := c.Line.Pedigree
	if p == nil {
		return im.hasUnknownAncestors(c)
	} else if p.Ancestors == (memory.Hash{}) {
		return false
	}
	return sumOf(im.originsOf(c.Ancestors)) != p.Ancestors
}

// originsOf returns what records were first called here, in order.
func (im *importing) originsOf(sources []memory.Source) []memory.Source {
	origins := make([]memory.Source, len(sources))
	for i, source := range sources {
		origins[i] = im.names().Origin(source.Of(im.req.Owner))
	}
	slices.SortFunc(origins, memory.Source.Compare)
	return origins
}
