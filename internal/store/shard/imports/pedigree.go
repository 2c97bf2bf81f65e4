package imports

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// A touch changes a record's updated_at, and a re-key its name, so neither tells an
// import which content it has before it. The record's pedigree does. Most rows need
// none: they were put once, here.

// Descend gives a record that replaces a live one its pedigree, unless a line brings another.
// If that one was a copy, no later line may take up where it ends.
func (e Evidence) Descend(b kv.Batch, now memory.Time, op *wire.Op, replaced barrier.Live, record *memory.Record) {
	if !e.rules.KeepsPedigrees() {
		return
	}
	if record.Pedigree = (&memory.Pedigree{WrittenAt: now}); op.Kind == wire.Touch {
		record.Pedigree = e.pedigreeOf(replaced)
	}
	if p := replaced.Pedigree(); p == nil || p.Record == (memory.Hash{}) && !p.Imported && p.WrittenAt != 0 {
		return
	}
	fate := erase.Rewritten
	keepsContent := op.Kind == wire.Touch || op.Line != nil && replaced.Pedigree() != nil && knownPut(op.Line) == replaced.Pedigree().WrittenAt
	if keepsContent && record.ExpiresWith != nil && e.rules.StoreFence() >= memory.WholeVersion {
		fate = erase.Touched
	}
	for scope, imported := range e.importsUnder(replaced.Name()) {
		if imported.Fate == erase.LeftAlone || imported.Fate == erase.Touched {
			imported.Fate = fate
			b.Set(layout.Imported(e.owner.Place(), scope), codec.Append(nil, imported))
		}
	}
}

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

func (e Evidence) pedigreeOf(live barrier.Live) *memory.Pedigree {
	return pedigreeOf(live, func() memory.Hash { return e.firstOf(live) })
}

// originsOf returns what records were first called here, in order.
func (im *Import) originsOf(sources []memory.Source) []memory.Source {
	origins := make([]memory.Source, len(sources))
	for i, source := range sources {
		origins[i] = im.names().Origin(source.Of(im.req.Owner))
	}
	slices.SortFunc(origins, memory.Source.Compare)
	return origins
}

// writtenAt is when a line's content was put or, without a pedigree, the latest that this may be.
func writtenAt(line *wire.Line) memory.Time {
	if p := line.Pedigree; p != nil && p.WrittenAt != 0 {
		return p.WrittenAt
	}
	return line.UpdatedAt
}
