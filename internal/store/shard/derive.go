package shard

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/migrate"
	"github.com/lanternway/lethe/internal/wire"
)

// maxTraced bounds the names that one log entry looks at and indexes.
const maxTraced = 8 * memory.MaxAncestors

// trace works out the lineage of a put. Its sources must be live, so a summary
// cannot be saved after the erase of what it sums up. Its refusals are
// remembered, so only those of checkName may hold a name.
func (w *writing) trace(op *wire.Op) (lineage barrier.Lineage, _ *memory.Error) {
	if !op.Derives() {
		return lineage, nil
	}
	self, kept := w.names().Origin(w.req.NameOf(op)), 0
	for i, source := range slices.Concat(op.Sources, op.Ancestors) {
		name := source.Of(w.req.Owner)
		if err := w.rules.CheckName(name); err != nil {
			return lineage, err
		}
		origin, inherited := w.names().Origin(name), barrier.Lineage{}
		if i < len(op.Sources) {
			live, alive := w.owner.Alive(name)
			if !alive {
				return lineage, memory.Errorf(memory.NotFound,
					"source %d of derived_from is not a live record, and may have been erased; read again and redo the work", i+1)
			}
			inherited = live.Lineage()
		}
		if err := w.spend(1 + len(inherited.Ancestors)); err != nil {
			return lineage, err
		}
		if origin != self { // a record that is revised gets no deeper for it
			inherited.Depth++
		} else {
			kept = max(kept, len(inherited.Ancestors))
		}
		lineage.Depth = max(lineage.Depth, inherited.Depth)
		lineage.Ancestors = append(append(lineage.Ancestors, origin), inherited.Ancestors...)
	}
	// An erase reaches the record itself anyway.
	slices.SortFunc(lineage.Ancestors, memory.Source.Compare)
	lineage.Ancestors = slices.DeleteFunc(slices.Compact(lineage.Ancestors), func(s memory.Source) bool { return s == self })
	if w.StoreFence() >= memory.MendedVersion && (op.Line != nil && op.Line.Copies() || len(lineage.Ancestors) == kept) {
		return lineage, checkLineage(lineage, memory.MaxCopiedAncestorBytes)
	}
	return lineage, checkLineage(lineage, memory.MaxAncestorBytes)
}

func (w *writing) spend(names int) *memory.Error {
	if w.traced += names; w.traced > maxTraced {
		return memory.Errorf(memory.TooLarge,
			"the request's sources and their ancestors come to more than %d, counting repeats; name fewer, or send the batch in parts", maxTraced)
	}
	return nil
}

func checkLineage(lineage barrier.Lineage, mostBytes int) *memory.Error {
	const remedy = "derive it from fewer or earlier records"
	switch {
	case lineage.Depth > memory.MaxDepth:
		return memory.Errorf(memory.TooLarge, "the record would be derived through more than %d generations; %s", memory.MaxDepth, remedy)
	case len(lineage.Ancestors) > memory.MaxAncestors:
		return memory.Errorf(memory.TooLarge, "the record would have more than %d ancestors; %s", memory.MaxAncestors, remedy)
	case len(lineage.Encode()) > mostBytes:
		return memory.Errorf(memory.TooLarge, "the names of the record's ancestors would take more than %d bytes; %s", mostBytes, remedy)
	}
	return nil
}

// checkMovable holds a write to what the migration's check verifies of ancestors.
func (w *writing) checkMovable(lineage barrier.Lineage) *memory.Error {
	if run := &w.work.Migration; run.Closed() || run.Open() {
		ancestors, _ := w.names().Ancestors(w.req.Owner, lineage)
		if problem := cmp.Or(migrate.Strands(w.rules.Mapping(), ancestors), w.taken(ancestors...)); problem != "" {
			return w.errUnmovable(problem)
		}
	}
	return nil
}

// eraseDerived follows an erase of a key's origin or of a namespace. If that may have taken
// any record with it, it returns the scopes of the sources that it has covered.
func (w *writing) eraseDerived(scope memory.Source, at erase.Moment) []memory.Hash {
	if w.StoreFence() < memory.DerivedVersion {
		return nil
	}
	w.owner.EraseDerived(scope, at)
	if derivedCount, final := w.owner.DerivedCount(w.owner.Epoch()); derivedCount == 0 && final {
		return nil
	}
	return w.owner.ScopesCovered(scope, at)
}

// reportDerivedCount adds to a receipt.
func (r *reading) reportDerivedCount(op *wire.Op, report *wire.Purge) {
	if r.StoreFence() >= memory.DerivedVersion {
		derivedCount, final := r.owner.DerivedCount(op.Row.Revision)
		report.Derived, report.Uncounted = derivedCount, !final
	}
}
