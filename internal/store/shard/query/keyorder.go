package query

import (
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// A keyCursor is where a list by key goes on.
type keyCursor struct {
	last memory.Source // that was shown
	// The names that its order goes by.
	era      rekey.Era
	newNames bool
}

// Code is the binary form.
func (k *keyCursor) Code(c *codec.Coder) {
	kind := keyCursorKind
	codec.String(c, &kind)
	c.Require(kind == keyCursorKind)
	k.last.Code(c)
	codec.Int(c, &k.era)
	codec.Bool(c, &k.newNames)
}

const keyCursorKind = "key"

var (
	errOtherKeys   = memory.Errorf(memory.Conflict, "a re-key may have changed the order of these keys since the previous page; start again")
	errOtherBounds = memory.Errorf(memory.Conflict, "a re-key of these keys is open, and start or end is not in the layout that this version is shown; give keys as a list without bounds shows them")
)

func (s *selection) listByKey(result *wire.Result) *memory.Error {
	at := keyCursor{era: s.view.Names.SettledSince(s.scope)}
	at.newNames = at.era.Open() && s.req.Lease.Versions.App >= s.rules.Migration.Version
	if now := at; len(s.op.Cursor) > 0 {
		if codec.Decode(s.op.Cursor, &at) != nil {
			return errBadCursor
		} else if at.era != now.era || at.newNames != now.newNames {
			return errOtherKeys
		}
	}
	revisions := s.op.Only
	if revisions == nil {
		var err *memory.Error
		if revisions, err = s.firstByKey(at.last, s.op.Offset+s.op.Limit+1); err != nil {
			return err
		}
		revisions = revisions[min(s.op.Offset, len(revisions)):]
	}
	for i, revision := range revisions {
		if i == s.op.Limit || i > 0 && s.pageFull() {
			result.Cursor = codec.Append(nil, &at)
			break
		}
		if h, ok := s.match(s.owner.Row(revision)); ok {
			s.add(s.op, result, &h)
			at.last = h.name.Source()
		}
	}
	if result.Records.Len() > 0 && s.tooSlow() {
		s.withholdContent(result)
	}
	return nil
}

// firstByKey returns the revisions of the first hits after a name, in order. It holds twice that many at most.
func (s *selection) firstByKey(after memory.Source, count int) ([]uint64, *memory.Error) {
	type found struct {
		memory.Source
		revision uint64
	}
	order, lowest := s.op.Order, s.op.Order.Start
	var best []found
	var worst memory.Source // of those that are kept, once they are enough
	settle := func() {
		slices.SortFunc(best, func(a, b found) int { return compareByKey(order, a.Source, b.Source) })
		best = best[:min(len(best), count)]
	}
	erased := s.owner.ErasedUpTo(s.scope)
	for row := range s.owner.RowsFromKey(s.scope, func() string { return lowest }) {
		if row.Revision() <= erased {
			break
		}
		h, ok := s.match(row)
		if ok && s.boundedByTwin(h.name) {
			return nil, errOtherBounds
		}
		if name := h.name.Source(); !ok || !order.Has(name.Key) ||
			after.Key != "" && compareByKey(order, name, after) <= 0 || worst.Key != "" && compareByKey(order, name, worst) > 0 {
			continue
		}
		if best = append(best, found{h.name.Clone().Source(), h.Revision()}); len(best) == count || len(best) == 2*count {
			settle()
			if worst = best[count-1].Source; order.Descending {
				lowest = worst.Key
			}
		}
	}
	settle()
	revisions := make([]uint64, len(best))
	for i := range best {
		revisions[i] = best[i].revision
	}
	return revisions, nil
}

// boundedByTwin reports whether a bound is a key of the layout in which a record is not shown, although it could be.
// One that fits both layouts, as note:1 fits {id} too, is of the one with more text.
func (s *selection) boundedByTwin(shown memory.Name) bool {
	open := s.view.Names.Open()
	if open == nil {
		return false
	}
	twin, ok := s.twins.Of(open, shown)
	return ok && twin.Key != shown.Key && s.fits(twin) && slices.ContainsFunc([]string{s.op.Order.Start, s.op.Order.End}, func(bound string) bool {
		asShown, asTwin := shown, twin
		asShown.Key, asTwin.Key = bound, bound
		mapped, _ := open.Twin(asTwin)
		return bound != "" && open.Side(asTwin) == open.Side(twin) && (open.Side(asShown) != open.Side(shown) || len(mapped.Key) < len(bound))
	})
}

func compareByKey(order *wire.KeyOrder, a, b memory.Source) int {
	if order.Descending {
		a, b = b, a
	}
	if a.Key != b.Key {
		return strings.Compare(a.Key, b.Key)
	}
	return slices.Compare(a.Namespace.Labels(), b.Namespace.Labels())
}

// expiresWithAs names the namespace whose lifetime a record shares, in the layout that the record is shown in.
// It names none that a put of the record would not join, since a copy would then be in another thread.
func (r *reading) expiresWithAs(h *hit) *memory.Namespace {
	if origin := h.ExpiresWith(); origin != nil {
		if thread, in := r.view.Threads().Of(h.name, *origin); in {
			return new(thread)
		}
	}
	return nil
}
