package query

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// A walk through a list's pages goes down the revisions that the owner had at its
// first page. A write takes a record out of those, perhaps before the walk got to
// it. So each page first looks through what was written since the page before, and
// notes which records it may still owe. It shows those last, in the order of their
// first revisions. No write changes that order or adds to it, so every walk ends.

// A walk is what a list's cursor holds.
type walk struct {
	top  uint64 // the owner's last revision at the first page
	seen uint64 // and at the latest
	next uint64 // the revisions from here down are still to come
	// Of the records written since top, those whose first revision is above owedAbove,
	// and owedTop at most, are still to come.
	owedTop, owedAbove uint64
	names              erase.Moment // at the latest page, without its time
	found              *findings    // if this page has been scanned before

	// A plain walk has only next, as in the entries of store version 2. It would miss what is rewritten.
	plain bool
}

// Code is the binary form, which is longer than a plain walk's.
func (w *walk) Code(c *codec.Coder) {
	codec.Word(c, &w.top)
	for _, revision := range []*uint64{&w.seen, &w.next, &w.owedTop, &w.owedAbove} {
		codec.Uint(c, revision)
	}
	codec.Int(c, &w.names.Renames)
	codec.Bool(c, &w.names.Open)
	c.Require(w.names.Renames >= 0)
	again := w.found != nil
	if codec.Bool(c, &again); again {
		w.found = cmp.Or(w.found, new(findings))
		w.found.Code(c)
	}
}

func (w *walk) cursor() []byte {
	if w.plain {
		return binary.BigEndian.AppendUint64(nil, w.next)
	}
	return codec.Append(make([]byte, 0, 32+wire.OwnerTagBytes), w)
}

var errBadCursor = memory.Errorf(memory.InvalidRequest, "cursor is not one that this kind of list returned; start again without it")

func parseWalk(cursor []byte) (w walk, _ *memory.Error) {
	if _, cursor = wire.SplitCursor(cursor); len(cursor) == wire.PlainCursorBytes {
		return walk{next: binary.BigEndian.Uint64(cursor), plain: true}, nil
	}
	if codec.Decode(cursor, &w) != nil {
		return w, errBadCursor
	}
	return w, nil
}

// beginPage begins the selection's walk, or takes it up where the Op's cursor left it.
func (s *selection) beginPage() (err *memory.Error) {
	w, last := &s.walk, s.lastRevision()
	if len(s.op.Cursor) == 0 {
		*w = walk{top: last, next: barrier.Newest, plain: !s.rules.Strict()}
	} else if *w, err = parseWalk(s.op.Cursor); err != nil {
		return err
	} else if w.plain && s.rules.Strict() {
		return errBadCursor
	} else if w.plain {
		return nil
	} else if w.next == barrier.Newest {
		w.top = last // the first page, scanned again
	} else if err := s.checkWalk(); err != nil {
		return err
	} else if last > w.seen && w.next > 0 {
		s.noteOwed()
	}
	if !s.stillHas(w) {
		w.found = nil
	}
	w.seen, w.names = last, s.view.Names.Moment(0)
	return nil
}

func (s *selection) lastRevision() uint64 { return max(s.owner.LastRevision(), s.rules.RevisionBase) }

// stillHas reports whether a row that was no hit at a walk's latest page is none now.
func (s *selection) stillHas(w *walk) bool {
	return w.names == s.view.Names.Moment(0) && w.seen >= s.rules.RevisionBase
}

// checkWalk refuses to go on if the walk could end without having shown its records.
func (s *selection) checkWalk() *memory.Error {
	if s.walk.top < s.rules.RevisionBase {
		return memory.Errorf(memory.InvalidRequest, "cursor is from before the cluster was restored; start again without it")
	}
	// Every mapping since counts, since a later re-key can give a retired name to other records.
	wasRetired := true
	for names := range s.view.Names.Since(s.walk.names) {
		current, retired := names.RetiredNamespace(s.req.Owner, s.scope, s.req.Lease.Versions.App)
		_, owner := names.ResolveOwner(s.req.Owner)
		ownerRetired := owner == rekey.Retired || owner == rekey.Gone
		switch {
		case wasRetired:
		case ownerRetired:
			return memory.Errorf(memory.NameRetired, "a migration retired this owner's name after the previous page; start again")
		case retired:
			return s.errRetiredScope(s.scope, current)
		}
		wasRetired = retired || ownerRetired
	}
	return nil
}

// noteOwed looks through the writes since the page before. One that replaced a
// revision which the walk had passed, or had looked at here, brings nothing new.
func (s *selection) noteOwed() {
	w := &s.walk
	for row := range s.rowsAbove(w.seen) {
		first, passed := row.First(), w.next < row.Previous() && row.Previous() <= w.seen
		if first > w.top || passed {
			continue
		}
		if _, ok := s.match(row); !ok {
			continue
		}
		if w.owedTop == 0 || first <= w.owedAbove {
			w.owedAbove = first - 1
		}
		w.owedTop = max(w.owedTop, first)
	}
}

func (s *selection) rowsAbove(revision uint64) iter.Seq[*barrier.Row] {
	return func(yield func(*barrier.Row) bool) {
		for row := range s.owner.Rows(s.view.Names.Reach(s.scope, false), barrier.Newest) {
			if row.Revision() <= revision || !yield(row) {
				return
			}
		}
	}
}

// owed yields the records that were rewritten before the walk may have got to them.
func (s *selection) owed(yield func(hit) bool) {
	w := &s.walk
	if w.owedTop == 0 {
		return
	}
	unscanned := w.owedTop
	if w.found != nil {
		unscanned = min(unscanned, w.found.owedTop)
		again := stopsOf(s.rowsAgain(w.top, barrier.Newest), w.owedTop)
		if !s.byFirst(slices.Values(again), max(w.owedAbove, unscanned), yield) {
			return
		}
	}
	if unscanned > w.owedAbove {
		s.byFirst(s.rewritten(unscanned), w.owedAbove, yield)
	}
}

// byFirst yields the hits at some stops, until their first revision is no longer above one.
// It reports whether more are wanted.
func (s *selection) byFirst(stops iter.Seq[stop], above uint64, yield func(hit) bool) bool {
	for at := range stops {
		if at.first <= above {
			break
		}
		if h, ok := s.match(s.owner.Row(at.revision)); ok && !yield(h) {
			return false
		}
	}
	return true
}

// pass moves the walk beyond a record. It goes no further, to the next hit: a row
// in between may be one by the time the walk goes on.
func (w *walk) pass(h barrier.Live) {
	if w.plain || h.Revision() <= w.top {
		w.next = h.Revision() - 1
	} else {
		w.next, w.owedTop = 0, h.First()-1
	}
}

// CheckCursor refuses what no page of this kind can have returned.
func CheckCursor(op *wire.Op) (err *memory.Error) {
	switch {
	case len(op.Cursor) == 0, op.Kind == wire.Search: // which can do without its cursor
	case op.Order != nil, op.Lists: // which is read with its page
	case op.Kind == wire.List:
		_, err = parseWalk(op.Cursor)
	case op.Kind == wire.ListNamespaces:
		_, err = parseNamespaceCursor(op.Cursor)
	case op.Kind != wire.ListOwners || len(op.Cursor) != ownersCursorBytes(op):
		err = errBadCursor
	}
	return err
}
