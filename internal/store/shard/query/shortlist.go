package query

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/index"
	"github.com/lanternway/lethe/internal/store/search"
	"github.com/lanternway/lethe/internal/wire"
)

// A slow search, list by key or listing of namespaces is found again as a slow page is: among its own
// records and what has been written since. But what it left out was merely behind those,
// and may be needed if one of them has gone. So each checks that its second result is
// whole, and otherwise scans again.

// A shortlist is the records that a slow scan has chosen.
type shortlist struct {
	walk
	// Of a search.
	scale search.Scale
	last  search.Hit // all that it left out are worse; zero if it left out none
	// Of a listing of namespaces: the first revisions of a record in each.
	firsts []uint64
}

// Code is the binary form.
func (l *shortlist) Code(c *codec.Coder) {
	l.walk.Code(c)
	l.scale.Code(c)
	codec.Uint(c, &l.last.ID)
	codec.Float(c, &l.last.Score)
	codec.Each(c, &l.firsts, func(first *uint64, c *codec.Coder) { codec.Uint(c, first) })
	c.Require(l.found != nil && len(l.firsts) <= wire.MaxLimit)
}

// newShortlist returns nil if there are more than its cursor may hold.
func (s *selection) newShortlist(revisions []uint64, most int) *shortlist {
	if len(revisions) > most {
		return nil
	}
	last := s.lastRevision()
	revisions = slices.SortedFunc(slices.Values(revisions), func(a, b uint64) int { return cmp.Compare(b, a) }) // as a scan has them
	return &shortlist{walk: walk{seen: last, next: barrier.Newest, names: s.view.Names.Moment(0), found: &findings{upTo: last, revisions: revisions}}}
}

// narrowTo narrows the selection while it calls try, and reports whether that did.
func (s *selection) narrowTo(l *shortlist, try func() bool) bool {
	if l == nil || !s.stillHas(&l.walk) {
		return false
	}
	whole := s.walk
	defer func() { s.walk = whole }()
	s.walk.found = l.found
	return try()
}

// A searchShortlist also says what the ages were counted from, if the search has a Decay.
type searchShortlist struct {
	shortlist
	newest memory.Time
}

// Code is the binary form.
func (l *searchShortlist) Code(c *codec.Coder) {
	l.shortlist.Code(c)
	if codec.Tail(c, l.newest != 0) {
		codec.Word(c, &l.newest)
	}
}

// rankAgain is rank, from the shortlist in the Op's cursor if that is enough.
func (s *selection) rankAgain() (best []search.Hit, _ *search.Scale) {
	keep := s.op.Offset + s.op.Limit
	if len(s.op.Cursor) > 0 {
		l := new(searchShortlist)
		if codec.Decode(s.op.Cursor, l) == nil && l.scale.Fits(s.op.Query) && s.narrowTo(&l.shortlist, func() bool {
			s.decay.Newest = l.newest
			best = s.rank(&l.scale)
			if s.decay.Newest > l.newest && l.last.Score > 0 { // all that it left out have aged alike, but for rounding
				const rounding = 1 - 1e-12
				l.last.Score = s.decay.Weigh(l.last.Score*rounding, l.newest)
			}
			return len(best) > 0 && (l.last.ID == 0 || len(best) == keep && search.ByRank(best[keep-1], l.last) <= 0)
		}) {
			return best, &l.scale
		}
	}
	scale := new(search.Scale)
	s.decay.Newest = 0
	return s.rank(scale), scale
}

// searchCursor returns the cursor that finds a slow search's results again, or nil.
func (s *selection) searchCursor(best []search.Hit, scale *search.Scale) []byte {
	var revisions []uint64
	for _, found := range best {
		revisions = append(revisions, found.ID)
	}
	l := s.newShortlist(revisions, wire.MaxLimit)
	if l == nil {
		return nil
	}
	if l.scale = *scale; len(best) == s.op.Offset+s.op.Limit {
		l.last = best[len(best)-1]
	}
	return codec.Append(nil, &searchShortlist{*l, s.decay.Newest})
}

// A namespaceCursor is the last namespace of the page before. One that finds a slow page
// again has its shortlist too, and may be that of the first page.
type namespaceCursor struct {
	before    *pagesSoFar // only in one that names its owner
	last      memory.Namespace
	first     bool
	shortlist *shortlist
}

// Code is the binary form.
func (n *namespaceCursor) Code(c *codec.Coder) {
	if n.before != nil {
		n.before.Code(c)
	}
	n.last.Code(c)
	if codec.Tail(c, n.shortlist != nil) {
		n.shortlist = cmp.Or(n.shortlist, new(shortlist))
		codec.Bool(c, &n.first)
		n.shortlist.Code(c)
	}
}

func parseNamespaceCursor(cursor []byte) (n namespaceCursor, _ *memory.Error) {
	tag, cursor := wire.SplitCursor(cursor)
	if tag != nil {
		n.before = new(pagesSoFar)
	}
	if n.first = len(cursor) == 0; !n.first && (codec.Decode(cursor, &n) != nil || n.last.Check() != nil) {
		return n, errBadCursor
	}
	return n, nil
}

// findNamespaces returns a record of each namespace up to the end of the query's page. A record keeps its
// first revision and its namespace when it is rewritten, so if the whole shortlist lives on, so do those.
func (s *selection) findNamespaces(query search.NamespaceQuery, l *shortlist) []uint64 {
	var listing *search.Namespaces
	offer := func(wanted []uint64) (all bool) {
		listing = search.NewNamespaces(query, s.namespaceOf)
		missing := len(wanted)
		for h := range s.hits() {
			listing.Offer(h.Revision(), h.name.Namespace)
			if _, found := slices.BinarySearch(wanted, h.First()); found {
				missing--
			}
		}
		return missing == 0
	}
	if s.narrowTo(l, func() bool { return offer(l.firsts) }) {
		return listing.IDs()
	}
	view := s.indexed(index.Wants{Namespaces: true})
	if view == nil {
		offer(nil)
		return listing.IDs()
	}
	listing = search.NewNamespaces(query, s.namespaceOf)
	for revision, ns := range view.Namespaces() {
		listing.Offer(revision, ns)
	}
	// Like a search's results, these pass the barrier, which notes their deadlines.
	return slices.DeleteFunc(listing.IDs(), func(id uint64) bool { return source{s}.Deadline(id) == 0 })
}

func (s *selection) namespaceOf(revision uint64) (memory.Namespace, bool) {
	h, ok := s.match(s.owner.Row(revision))
	return h.name.Namespace, ok
}

// namespacesCursor returns the cursor that finds a slow page of namespaces again, or nil.
func (s *selection) namespacesCursor(cursor namespaceCursor, revisions []uint64) []byte {
	if cursor.shortlist = s.newShortlist(revisions, wire.MaxLimit); cursor.shortlist == nil {
		return nil
	}
	for _, revision := range revisions {
		row := s.owner.Row(revision)
		if row == nil {
			return nil
		}
		cursor.shortlist.firsts = append(cursor.shortlist.firsts, row.First())
	}
	slices.Sort(cursor.shortlist.firsts)
	return codec.Append(nil, &cursor)
}
