package shard

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
)

// Below store version 3 a row does not say which revision it has replaced, so a walk
// cannot make up for a write that took a record out of its way. It can tell that this
// may have happened, and then fails.

// A guard is what a plain walk knows of the records that are still to come.
type guard struct {
	createdBy memory.Time // none was created later
	// Those of the latest page that are no younger, by a hash of their names. So a loop
	// may update what it has just read.
	shown []uint32
}

// Code is the binary form.
func (g *guard) Code(c *codec.Coder) {
	codec.Word(c, &g.createdBy)
	codec.Each(c, &g.shown, func(name *uint32, c *codec.Coder) { codec.Uint(c, name) })
}

// A listCursor is a walk that ends its cursor, and so may have a guard.
type listCursor walk

// Code is the binary form.
func (w *listCursor) Code(c *codec.Coder) {
	if (*walk)(w).Code(c); codec.Tail(c, w.guard != nil) {
		w.plain, w.guard = true, cmp.Or(w.guard, new(guard))
		w.guard.Code(c)
	}
}

var errPassedOver = memory.Errorf(memory.NeedsFloor, "a record was rewritten since the previous page, and below store floor %[1]d the walk may miss it; "+
	"start again, or upgrade every node, gateway and Go client and run `lethe floor raise --fleet store %[1]d`", memory.StrictVersion)

// guardPage readies the cursor of a plain walk's page, given the first hit that did not fit.
func (s *selection) guardPage(beyond barrier.Live) {
	if !s.walk.plain || s.rehearsal || s.req.Lease.Versions.Store < memory.StrictVersion {
		return
	}
	g := &guard{createdBy: beyond.Header().UpdatedAt}
	_ = s.page.result.Records.Each(func(record memory.Record) { // just encoded
		if record.CreatedAt <= g.createdBy {
			g.shown = append(g.shown, s.shortHash(record.Name))
		}
	})
	s.page.after.guard, s.page.after.seen = g, s.lastRevision()
}

// checkGuard looks through the writes since the page before.
func (s *selection) checkGuard() *memory.Error {
	g := s.walk.guard
	if g == nil {
		return nil
	}
	for row := range s.rowsAbove(s.walk.seen) {
		if h, ok := s.match(row); ok && h.Header().CreatedAt <= g.createdBy && !slices.Contains(g.shown, s.shortHash(h.name)) {
			return errPassedOver
		}
	}
	return nil
}

func (s *selection) shortHash(name memory.Name) uint32 {
	name.Owner = ""
	return s.rules.Hasher.Name(name).Point()
}
