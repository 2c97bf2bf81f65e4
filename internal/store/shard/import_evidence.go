package shard

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/shard/rules"
	"github.com/lanternway/lethe/internal/wire"
)

// isErased reports whether an erase here keeps a line out, if that was written at the given time.
func (im *importing) isErased(c *candidate, written memory.Time) bool {
	line := new(*c.Line)
	line.UpdatedAt = written
	if former := line.Former; former.Erased >= im.coveredFrom(line, former.Imported != 0, 0) {
		return true
	}
	from := im.coveredFrom(line, c.ours || im.imports.First != 0, im.imports.First)
	if c.ours {
		from = max(line.UpdatedAt, 1)
	}
	covered := func(names []memory.Name) bool { return im.ofRecord(names) >= from }
	return im.epoch > 0 && (covered(c.names) || slices.ContainsFunc(c.Ancestors, func(s memory.Source) bool {
		return im.looks > maxLooks || covered(im.namesOf(s.Of(im.req.Owner)))
	}))
}

// coveredFrom returns the time of the earliest erase that covers a line from
// elsewhere. Any erase since the export does. So does any since the line was
// written, from the owner's first import on: it may have met an earlier copy.
// If the owner's records have been here before, it may have met the original.
func (im *importing) coveredFrom(line *wire.Line, hasImports bool, firstImport memory.Time) memory.Time {
	written := earliestWrite(line.UpdatedAt)
	switch {
	case written <= im.rules.ImportsKnownFrom(), im.hasBeenHere(line):
		return written
	case im.rules.RevisionBase != 0 && im.StoreFence() >= memory.PlainVersion: // a restore may have lost the import of what it was made of
		return written
	case hasImports:
		return min(max(written, firstImport), cmp.Or(line.ExportedAt, line.UpdatedAt, memory.UntilErased))
	}
	return cmp.Or(line.ExportedAt, line.UpdatedAt, memory.UntilErased)
}

// earliestWrite is when a line was written at the earliest, on this cluster's clock. It is not zero.
func earliestWrite(dated memory.Time) memory.Time { return max(dated.Add(-clockError), 1) }

// mayHaveBeenHidden reports whether a policy had run out for a line that was last written or
// renewed at some time, in the time that a restore has lost. Nothing tells whether its record was here then.
func (im *importing) mayHaveBeenHidden(c *candidate, refreshed memory.Time) bool {
	var scopes []memory.Hash
	return slices.ContainsFunc(im.work.Copying.terms(), func(term wire.PolicyTerm) bool {
		if !term.Outlasted(refreshed) {
			return false
		}
		if scopes == nil {
			scopes = im.policyScopes(c.names)
		}
		return slices.Contains(scopes, term.Scope)
	})
}

// policyScopes returns those of every policy that covers any of the names.
func (im *importing) policyScopes(names []memory.Name) (scopes []memory.Hash) {
	for _, name := range names {
		spelled := name.Namespace.Labels()
		if at := slices.Index(spelled, memory.OwnerLabel); at >= 0 {
			spelled[at] = name.Owner
		}
		for _, ns := range slices.Compact([]memory.Namespace{name.Namespace, memory.NewNamespace(spelled...)}) {
			for prefix := range ns.Prefixes() {
				scopes = append(scopes, wire.PolicyScope(im.rules.Hasher, prefix))
			}
		}
	}
	return scopes
}

func (st *step) noteUpgrade(before *State) error {
	if !before.Founded() || before.strict() || !st.strict() {
		return nil
	}
	st.work.Converting = true
	return st.amend(func(r *rules.Rules) { r.StrictSince = st.time })
}

// lastImport returns the evidence of the newest line that was saved under any of the names, or nil.
func (im *importing) lastImport(names []memory.Name) (last *erase.Imported) {
	if im.imports.First == 0 {
		return nil
	}
	for _, name := range names {
		if found := importedAs(im.batch, im.owner, im.scope(name.Namespace, name.Key)); found != nil && (last == nil || found.IsAfter(last)) {
			last = found
		}
	}
	return last
}

// reportTraces answers for a place that the name of an import's owner once led to.
func (r *reading) reportTraces(result *wire.Result) {
	traces := wire.Traces{Erased: erase.TimeOf(r.reader, r.owner.Place(), r.owner.Epoch(), r.time), Imported: importsOf(r.reader, r.owner).Last}
	traces.Revision = r.owner.LastRevision()
	result.Report = codec.Append(nil, &traces)
}

func importsOf(r kv.Reader, o *barrier.Owner) (imports erase.Imports) {
	load(r, o, layout.Imports(o.Place()), &imports)
	return imports
}

// importedAs returns nil if no line has been saved under the scope's name.
func importedAs(r kv.Reader, o *barrier.Owner, scope memory.Hash) *erase.Imported {
	if found := new(erase.Imported); load(r, o, layout.Imported(o.Place(), scope), found) {
		return found
	}
	return nil
}

func load(r kv.Reader, o *barrier.Owner, key []byte, into interface{ Code(*codec.Coder) }) (found bool) {
	stored := r.Get(key)
	if stored != nil && codec.Decode(stored, into) != nil {
		o.Corrupt(0, "has evidence of an import that cannot be decoded")
	}
	return stored != nil
}

// mayHaveExported reports whether the line's owner may have had records from this cluster.
// A source that is not known ran store version 2, so it was no cluster that was founded later.
func (im *importing) mayHaveExported(c *candidate) bool {
	clusters := c.Line.Clusters
	return len(clusters) > 0 && !isRenamedInFile(c, clusters[0]) &&
		(slices.Contains(clusters[1:], wire.ClusterHash(im.rules.Hasher)) || im.hasBeenHere(c.Line) && im.rules.ImportsKnownFrom() != 0)
}

// isRenamedInFile reports whether a line has another name than its exporter gave it. It is then a new memory.
func isRenamedInFile(c *candidate, exporter memory.Hash) bool {
	return c.Line.Record != wire.RecordID(exporter.String(), c.names[0])
}

// noteLine keeps the evidence of a line that has applied.
func (im *importing) noteLine(line *wire.Line, c *candidate, imported *erase.Imported) {
	place := im.owner.Place()
	im.batch.Set(layout.Imported(place, im.scope(c.Namespace, c.Key)), codec.Append(nil, imported))
	if im.noteClusters(line) || im.imports.Last != im.time {
		im.imports.First, im.imports.Last = cmp.Or(im.imports.First, im.time), im.time
		im.batch.Set(layout.Imports(place), codec.Append(nil, &im.imports))
	}
}
