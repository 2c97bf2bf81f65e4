package query

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// A keyCursor is where a list by key goes on.
type keyCursor struct {
	last memory.Source // that was shown
	// The names that its order goes by.
	era      rekey.Era
	newNames bool

	// If this page has been scanned before.
	shortlist *shortlist
	edge      memory.Source // all that the shortlist left out come after it; zero if it left out none
}

// Code is the binary form.
func (k *keyCursor) Code(c *codec.Coder) {
	kind := keyCursorKind
	codec.String(c, &kind)
	c.Require(kind == keyCursorKind)
	k.last.Code(c)
	codec.Int(c, &k.era)
	codec.Bool(c, &k.newNames)
	if codec.Tail(c, k.shortlist != nil) {
		k.shortlist = cmp.Or(k.shortlist, new(shortlist))
		k.shortlist.Code(c)
		k.edge.Code(c)
	}
}

const keyCursorKind = "key"

var (
	errOtherKeys   = memory.Errorf(memory.Conflict, "a re-key may have changed the order of these keys since the previous page; start again")
	errOtherList   = memory.Errorf(memory.Conflict, "the cursor is of a list of another namespace, or of this one under its other name; go on under the name of the first page, or start again")
	errOtherBounds = memory.Errorf(memory.Conflict, "a re-key of these keys is open, and start or end is not in the layout that this version is shown; give keys as a list without bounds shows them")
)

func (s *selection) listByKey(result *wire.Result) *memory.Error {
	at, err := s.beginKeyPage()
	if err != nil {
		return err
	}
	found, skip := s.op.Only, 0
	if found == nil {
		if found, err = s.findByKey(&at); err != nil {
			return err
		}
		skip = min(s.op.Offset, len(found))
	}
	next := keyCursor{last: at.last, era: at.era, newNames: at.newNames}
	for i, revision := range found[skip:] {
		if i == s.op.Limit || i > 0 && s.pageFull() {
			result.Cursor = codec.Append(nil, &next)
			break
		}
		if h, ok := s.match(s.owner.Row(revision)); ok {
			s.add(s.op, result, &h)
			next.last = h.name.Source()
		}
	}
	if result.Records.Len() > 0 && s.tooSlow() {
		s.withholdContent(result)
		result.Report = s.rescanByKey(at, found)
	}
	return nil
}

func (s *selection) beginKeyPage() (keyCursor, *memory.Error) {
	now := keyCursor{era: s.view.Names.SettledSince(s.scope)}
	now.newNames = now.era.Open() && s.req.Lease.Versions.App >= s.rules.Migration.Version
	_, cursor := wire.SplitCursor(s.op.Cursor)
	if len(cursor) == 0 {
		return now, nil
	}
	var at keyCursor
	switch {
	case codec.Decode(cursor, &at) != nil:
		return now, errBadCursor
	case at.era == now.era && at.newNames == now.newNames:
		return at, s.checkShown(at.last)
	case at.last.Key == "": // the first page, scanned again
		return now, nil
	}
	return now, errOtherKeys
}

// checkShown refuses a cursor whose last name this list would not show. During a re-key it may be
// the same record's other name, which has another place in the order.
func (s *selection) checkShown(last memory.Source) *memory.Error {
	if last.Key == "" {
		return nil
	}
	name := memory.Name{Owner: s.req.Owner, Namespace: last.Namespace, Key: last.Key}
	if shown, fits := s.shownAs(name, s.fits); !fits || shown != name {
		return errOtherList
	}
	return nil
}

// wantedByKey counts the hits up to the end of the page, and one that shows whether another follows.
func (s *selection) wantedByKey() int { return s.op.Offset + s.op.Limit + 1 }

// findByKey returns the revisions of the wanted hits in order, from the cursor's shortlist if that is enough.
func (s *selection) findByKey(at *keyCursor) (found []uint64, err *memory.Error) {
	if s.narrowTo(at.shortlist, func() bool {
		found, err = s.firstByKey(at.last, math.MaxInt, func(func() string) iter.Seq[*barrier.Row] { return s.rowsAgain(0, barrier.Newest) })
		edge := s.edgeOf(found)
		return err == nil && (at.edge.Key == "" || edge.Key != "" && compareByKey(s.op.Order, edge, at.edge) <= 0)
	}) {
		return found, nil
	}
	rows := func(lowest func() string) iter.Seq[*barrier.Row] { return s.owner.RowsFromKey(s.scope, lowest) }
	if s.mayUseSortedKeys() {
		found, err = s.firstByKey(at.last, s.thresholds().PassedOver, rows)
		if err != errLongScan {
			return found, err
		}
		if found, ok := s.fromSortedKeys(at.last); ok {
			return found, nil
		}
	}
	return s.firstByKey(at.last, math.MaxInt, rows)
}

// edgeOf returns the name of the last of the wanted hits, or zero if there are fewer.
func (s *selection) edgeOf(found []uint64) (edge memory.Source) {
	if len(found) == s.wantedByKey() {
		edge, _ = s.nameOf(found[len(found)-1])
	}
	return edge
}

func (s *selection) nameOf(revision uint64) (memory.Source, bool) {
	h, ok := s.match(s.owner.Row(revision))
	return h.name.Source(), ok
}

// rescanByKey returns the cursor that finds a slow page again, or nil.
func (s *selection) rescanByKey(at keyCursor, found []uint64) []byte {
	at.shortlist, at.edge = s.newShortlist(found, wire.MaxLimit+1), s.edgeOf(found)
	if at.shortlist == nil {
		return nil
	}
	return codec.Append(nil, &at)
}

var errLongScan = memory.Errorf(memory.Overloaded, "the scan has passed over too many rows")

// firstByKey returns the wanted hits after a name, or errLongScan once it has passed over more rows
// than its patience. The rows may leave out those below the lowest key.
func (s *selection) firstByKey(after memory.Source, patience int, rows func(lowest func() string) iter.Seq[*barrier.Row]) ([]uint64, *memory.Error) {
	order := s.op.Order
	first := s.leastByKey(s.wantedByKey(), order)
	lowest := func() string {
		if worst, ok := first.Bound(); ok && order.Descending {
			return worst.Key
		}
		return order.Start
	}
	erased := s.owner.ErasedUpTo(s.scope)
	start, end := keyBound{key: order.Start}, keyBound{key: order.End}
	scanned, offered := 0, 0
	for row := range rows(lowest) {
		if row.Revision() <= erased {
			break
		}
		scanned++
		if scanned-min(offered, s.wantedByKey()) > patience {
			return nil, errLongScan
		}
		h, ok := s.match(row)
		if !ok {
			continue
		}
		s.weigh(&start, h.name)
		s.weigh(&end, h.name)
		if name := h.name.Source(); isOnPage(order, after, name) {
			first.Offer(h.Revision(), name)
			offered++
		}
	}
	if start.misleads() || end.misleads() {
		return nil, errOtherBounds
	}
	return first.IDs(), nil
}

// isOnPage reports whether a name is within a list's bounds, and after the last that it has shown.
func isOnPage(order *wire.KeyOrder, after, name memory.Source) bool {
	return order.Has(name.Key) && follows(order, after, name)
}

func follows(order *wire.KeyOrder, after, name memory.Source) bool {
	return after.Key == "" || compareByKey(order, name, after) > 0
}

// A keyBound is a list's start or end, and what the hits say of its layout while a re-key is open.
type keyBound struct {
	key    string
	shown  bool // a hit is shown with this very key
	ofTwin bool // it is in the layout in which a hit is not shown, and lies between that one's two keys
}

func (b *keyBound) misleads() bool { return b.ofTwin && !b.shown }

// weigh holds a bound against a hit. One that fits both layouts, as note:1 fits {id} too, is of the one with more text.
func (s *selection) weigh(b *keyBound, shown memory.Name) {
	open := s.view.Names.Open()
	if open == nil || b.key == "" {
		return
	}
	b.shown = b.shown || shown.Key == b.key
	twin, ok := s.twins.Of(open, shown)
	if !ok || (twin.Key < b.key) == (shown.Key < b.key) || !s.fits(twin) {
		return
	}
	asShown, asTwin := shown, twin
	asShown.Key, asTwin.Key = b.key, b.key
	mapped, _ := open.Twin(asTwin)
	b.ofTwin = b.ofTwin || open.Side(asTwin) == open.Side(twin) && (open.Side(asShown) != open.Side(shown) || len(mapped.Key) < len(b.key))
}

func cloneSource(s memory.Source) memory.Source {
	return memory.Source{Namespace: s.Namespace.Clone(), Key: strings.Clone(s.Key)}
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
	if origin := h.CopiedWith(); origin != nil {
		if thread, in := r.view.Threads().Of(h.name, *origin); in {
			return new(thread)
		}
	}
	return nil
}
