package imports

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// isErased reports whether an erase here keeps a line out, if that was written at the given time.
func (im *Import) isErased(c *candidate, written memory.Time) bool {
	line := new(*c.Line)
	line.UpdatedAt = written
	if former := line.Former; former.Erased >= im.coveredFrom(line, former.Imported != 0, 0) {
		return true
	}
	from := im.coveredFrom(line, c.ours || im.imports.First != 0, im.imports.First)
	if c.ours {
		from = max(line.UpdatedAt, 1)
	}
	return im.isErasedSince(c, from)
}

func (im *Import) isErasedSince(c *candidate, from memory.Time) bool {
	covered := func(names []memory.Name) bool { return im.entry.Erases.OfRecord(names) >= from }
	return im.epoch > 0 && (covered(c.names) || slices.ContainsFunc(c.Ancestors, func(s memory.Source) bool {
		return im.entry.Erases.LookedTooLong() || covered(im.entry.Erases.NamesOf(s.Of(im.req.Owner)))
	}))
}

// judgeEarlyErases keeps out content that was put before an erase here, though that erase can have met no copy of it.
// The content was put between two times.
func (im *Import) judgeEarlyErases(c *candidate, earliest, latest memory.Time) (wire.Verdict, *memory.Error) {
	byHand := c.Line.Record == memory.Hash{}
	switch {
	case !im.whole:
	case (c.mirrored || byHand) && latest != 0 && im.isErasedSince(c, latest):
		return wire.LineErased, nil
	case !byHand && (im.isErasedSince(c, earliestWrite(earliest)) || c.Line.Former.Erased >= earliestWrite(earliest)):
		return "", errMayBeErased
	}
	return wire.LineSaved, nil
}

var errMayBeErased = memory.Errorf(memory.Conflict, "this line may have been put before an erase here that covers it; to import it as a new write, remove its origin and its times")

// coveredFrom returns the time of the earliest erase that covers a line from
// elsewhere. Any erase since the export does. So does any since the line was
// written, from the owner's first import on: it may have met an earlier copy.
// If the owner's records have been here before, it may have met the original.
func (im *Import) coveredFrom(line *wire.Line, hasImports bool, firstImport memory.Time) memory.Time {
	written := earliestWrite(line.UpdatedAt)
	switch {
	case written <= im.rules.ImportsKnownFrom(), im.hasBeenHere(line):
		return written
	case im.rules.RevisionBase != 0 && im.rules.StoreFence() >= memory.PlainVersion: // a restore may have lost the import of what it was made of
		return written
	case hasImports:
		return min(max(written, firstImport), cmp.Or(line.ExportedAt, line.UpdatedAt, memory.UntilErased))
	}
	return cmp.Or(line.ExportedAt, line.UpdatedAt, memory.UntilErased)
}

// earliestWrite is when a line was written at the earliest, on this cluster's clock. It is not zero.
func earliestWrite(dated memory.Time) memory.Time { return max(dated.Add(-ClockError), 1) }

// mayHaveBeenHidden reports whether a policy had run out for a line that was last written or
// renewed at some time, in the time that a restore has lost. Nothing tells whether its record was here then.
func (im *Import) mayHaveBeenHidden(c *candidate, refreshed memory.Time) bool {
	var scopes []memory.Hash
	return slices.ContainsFunc(im.entry.Terms, func(term wire.PolicyTerm) bool {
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
func (im *Import) policyScopes(names []memory.Name) (scopes []memory.Hash) {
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

// mayHaveExported reports whether the line's owner may have had records from this cluster.
// A source that is not known ran store version 2, so it was no cluster that was founded later.
func (im *Import) mayHaveExported(c *candidate) bool {
	clusters := c.Line.Clusters
	return len(clusters) > 0 && !isRenamedInFile(c, clusters[0]) &&
		(slices.Contains(clusters[1:], im.here) || im.hasBeenHere(c.Line) && im.rules.ImportsKnownFrom() != 0)
}

// isRenamedInFile reports whether a line has another name than its exporter gave it. It is then a new memory.
func isRenamedInFile(c *candidate, exporter memory.Hash) bool {
	return c.Line.Record != wire.RecordID(exporter.String(), c.names[0])
}
