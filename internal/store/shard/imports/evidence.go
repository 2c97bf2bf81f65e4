package imports

import (
	"cmp"
	"iter"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/shard/rules"
	"github.com/lanternway/lethe/internal/wire"
)

// Evidence is what a shard keeps of one owner's imports.
type Evidence struct {
	rules  *rules.Rules
	reader kv.Reader
	owner  *barrier.Owner

	summary *erase.Imports // if it cannot change, as in a read
}

// EvidenceOf reads nothing yet.
func EvidenceOf(r *rules.Rules, reader kv.Reader, o *barrier.Owner) Evidence {
	return Evidence{rules: r, reader: reader, owner: o}
}

func (e Evidence) names() *barrier.Names { return e.rules.Names() }

// Traces answers for a place that the name of an import's owner once led to.
func (e Evidence) Traces(now memory.Time) *wire.Traces {
	return &wire.Traces{Erased: erase.TimeOf(e.reader, e.owner.Place(), e.owner.Epoch(), now), Imported: e.Summary().Last, Revision: e.owner.LastRevision()}
}

// LatestArrival is when a line may last have brought a record, or zero if none has.
func (e Evidence) LatestArrival(name memory.Name) (at memory.Time) {
	for range e.importsUnder(name) {
		at = e.Summary().Last // each time, since a request's work is counted
	}
	return at
}

// Summary says when the owner has had lines, and from where.
func (e Evidence) Summary() (imports erase.Imports) {
	if e.summary != nil {
		return *e.summary
	}
	e.load(layout.Imports(e.owner.Place()), &imports)
	return imports
}

// importedAs returns nil if no line has been saved under the scope's name.
func (e Evidence) importedAs(scope memory.Hash) *erase.Imported {
	if found := new(erase.Imported); e.load(layout.Imported(e.owner.Place(), scope), found) {
		return found
	}
	return nil
}

func (e Evidence) load(key []byte, into interface{ Code(*codec.Coder) }) (found bool) {
	stored := e.reader.Get(key)
	if stored != nil && codec.Decode(stored, into) != nil {
		e.owner.Corrupt(0, "has evidence of an import that cannot be decoded")
	}
	return stored != nil
}

// firstOf returns the First of a record that still has the time which an import gave it, or zero.
func (e Evidence) firstOf(live barrier.Live) (first memory.Hash) {
	for _, imported := range e.importsUnder(live.Name()) {
		if imported.Dated == live.Header().UpdatedAt {
			first = imported.First
		}
	}
	return first
}

// importsUnder yields the evidence under every name that a record has had, by scope.
func (e Evidence) importsUnder(name memory.Name) iter.Seq2[memory.Hash, *erase.Imported] {
	return func(yield func(memory.Hash, *erase.Imported) bool) {
		if e.Summary().First == 0 {
			return
		}
		for _, name := range e.names().Past().Names(name) {
			scope := erase.Scope(e.rules.Hasher, e.owner.Place(), name.Namespace, name.Key)
			if imported := e.importedAs(scope); imported != nil && !yield(scope, imported) {
				return
			}
		}
	}
}

// lastImport returns the evidence of the newest line that was saved under any of the names, or nil.
func (im *Import) lastImport(names []memory.Name) (last *erase.Imported) {
	if im.imports.First == 0 {
		return nil
	}
	for _, name := range names {
		if found := im.importedAs(im.entry.Erases.Scope(name.Namespace, name.Key)); found != nil && (last == nil || found.IsAfter(last)) {
			last = found
		}
	}
	return last
}

// noteLine keeps the evidence of a line that has applied.
func (im *Import) noteLine(line *wire.Line, c *candidate, imported *erase.Imported) {
	place, scope := im.owner.Place(), im.entry.Erases.Scope(c.Namespace, c.Key)
	im.encoded = codec.Append(im.encoded[:0], imported)
	if im.entry.Batch.Set(layout.Imported(place, scope), im.encoded); im.allScopes != nil {
		im.allScopes[scope] = true
	}
	if im.noteClusters(line) || im.imports.Last != im.entry.Time {
		im.imports.Last = im.entry.Time
		im.storeSummary()
	}
}

// storeSummary also has backups look for the owner's other evidence.
func (im *Import) storeSummary() {
	im.imports.First = cmp.Or(im.imports.First, im.entry.Time)
	im.entry.Batch.Set(layout.Imports(im.owner.Place()), codec.Append(nil, &im.imports))
}
