package query

import (
	"iter"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/store/search"
	"github.com/lanternway/lethe/internal/wire"
)

// A selection is the live records that a scanning read is about.
type selection struct {
	*reading
	op     *wire.Op
	scope  memory.Namespace
	filter *search.Filter
	fields search.Fields
	decay  search.Decay
	walk   walk
	leads  []hit // that a ranking has fetched one by one
	misfit search.Misfit
	ended  bool // the caller of hits wants no more
	page   page

	valuesRead, embeddingsRead int
	filterHasIndex             bool
}

// scanBytes is what any scan counts for, since one of embeddings may touch no stored key.
const scanBytes = 32 << 10

var errCutShort = memory.Errorf(memory.Overloaded, "the read was cut short")

// scan runs a List, Search, ListNamespaces, ListRevisions or GetStats.
func (r *reading) scan(op *wire.Op, result *wire.Result) (err *memory.Error) {
	bytes := len(op.Filter) + len(op.Query)
	if !r.rehearsal { // which ranks nothing, and whose keys are counted apart
		bytes += scanBytes
	}
	if !r.pace.Allows(bytes) {
		return errCutShort
	}
	s := &r.selection
	*s = selection{reading: r, op: op, scope: op.Namespace, walk: walk{next: barrier.Newest}}
	if op.Ranking != nil {
		s.fields, s.decay.HalfLife = op.Ranking.Fields, op.Ranking.HalfLife
	}
	if s.filter, err = r.filterOf(op); err != nil {
		return err
	}
	if op.Kind == wire.GetStats {
		return s.stats(result) // whose Revision names the next page, and so has no room for a layout
	}
	// What a scan has found still matches, unless a re-key has renamed its fields since. A caller
	// who is told the layout sees to that, and sends no filter with the fetch.
	if renamed := slices.ContainsFunc(r.rules.Renames, renamesFields); !renamed && op.Only != nil && !r.rehearsal {
		s.filter = nil
	} else if renamed && r.rules.StoreFence() >= memory.PlainVersion {
		result.SetLayout(len(r.rules.Renames), r.view.Names.Open() != nil)
	}
	switch op.Kind {
	case wire.List:
		if err = s.list(result); op.WithEmbeddings && result.Ranked == nil && !r.rehearsal {
			result.Report = r.layout()
		}
	case wire.Search:
		return s.search(result)
	case wire.ListRevisions:
		s.revisions(result)
	default:
		err = s.namespaces(result)
	}
	if err == nil && result.Records.Len() == 0 && result.Ranked == nil {
		if retired := r.retiredScope(op); retired != nil && s.empty() {
			return retired
		}
	}
	return err
}

func renamesFields(r wire.Rename) bool { return len(r.Fields) > 0 }

// retiredScope is the refusal for a page that is empty because its
// namespace is retired. One that finds records, in namespaces below, gets none.
func (r *reading) retiredScope(op *wire.Op) *memory.Error {
	scope, later := op.Namespace, op.Cursor != nil || op.Offset > 0
	switch {
	case op.Only != nil:
		return nil
	case later && !r.rules.Strict() && r.req.Writes():
		return nil // as replicas of store version 2 apply such a batch
	case later && op.Kind == wire.ListNamespaces:
		scope = op.Prefix
	case op.Kind != wire.List && op.Kind != wire.Search && op.Kind != wire.ListRevisions:
		return nil
	}
	isRetired := r.view.Names.RetiredNamespace
	if !r.rules.Strict() && r.req.Writes() {
		isRetired = r.view.Names.RetiredNamespaceInVersion2
	}
	if current, retired := isRetired(r.req.Owner, scope, r.req.Lease.Versions.App); retired && !r.provesLive(scope) {
		return r.errRetiredScope(scope, current)
	}
	return nil
}

// provesLive reports whether the owner has a record in a namespace that the patterns do not show to be live.
func (r *reading) provesLive(ns memory.Namespace) bool {
	if !r.rules.Strict() && r.req.Writes() || r.view.Names.Meaning(r.req.Owner, ns, r.req.Lease.Versions.App).Withdrawn {
		return false
	}
	holds, _ := r.owner.Holds(ns, r.view.Names.Era())
	return holds
}

func (r *reading) errRetiredScope(ns, current memory.Namespace) *memory.Error {
	problem := "a migration has retired this namespace"
	if r.rules.Strict() && r.view.Names.Meaning(r.req.Owner, ns, r.req.Lease.Versions.App).Status == rekey.InDoubt {
		problem = "after " + r.view.Names.Blame(ns) + ", this namespace seems to be out of use"
	}
	if current == ns {
		return memory.Errorf(memory.NameRetired, "%s; list the owner's namespaces to find its records", problem)
	}
	return memory.Errorf(memory.NameRetired, "%s; use %s", problem, current)
}

// tooSlow reports whether the Result should name its records, not hold them.
func (s *selection) tooSlow() bool { return s.op.Only == nil && s.slow != nil && s.slow() }

// withholdContent turns the records of a Result into a ranking.
func (s *selection) withholdContent(result *wire.Result) {
	records := result.Records
	result.Records = wire.Records{}
	_ = records.Each(func(record memory.Record) { s.addToRanking(result, record.Revision, record.ExpiresAt) }) // just encoded
}

// addToRanking keeps the deadline, since that may move before the fetch. A read that renews shows the one that its fetch gives.
func (s *selection) addToRanking(result *wire.Result, revision uint64, deadline memory.Time) {
	if result.Ranked = append(result.Ranked, revision); !s.op.Renew {
		result.Records.Add(&memory.Record{Revision: revision, ExpiresAt: deadline})
	}
}

// hits yields what is left of the selection's walk, or the records of the Op's Only.
func (s *selection) hits() iter.Seq[hit] {
	return func(yield func(hit) bool) {
		for _, revision := range s.op.Only {
			if h, ok := s.match(s.owner.Row(revision)); ok && !yield(h) {
				return
			}
		}
		if s.op.Only != nil {
			return
		}
		// No range loops: each would allocate, and every list comes this way.
		s.ended = false
		erased := s.owner.ErasedUpTo(s.scope)
		offer := func(row *barrier.Row) bool {
			if row.Revision() <= erased {
				return false
			}
			h, ok := s.match(row)
			s.ended = ok && !yield(h)
			return !s.ended
		}
		unscanned := s.walk.next
		if found := s.walk.found; found != nil {
			s.rowsAgain(0, s.walk.next)(offer)
			unscanned = min(unscanned, found.next)
		}
		if !s.ended {
			s.owner.Rows(s.view.Names.Reach(s.scope, false), unscanned)(offer)
		}
		if !s.ended {
			s.owed(yield)
		}
	}
}

// match takes a row through the barrier, the scope and the filter.
func (s *selection) match(row *barrier.Row) (h hit, ok bool) {
	if h.Live, ok = s.visible(row); !ok {
		return h, false
	}
	if h.name = h.Name(); s.view.Names.Open() == nil {
		ok = s.fits(h.name)
	} else {
		h.name, ok = s.shownAs(h.name, s.fits)
	}
	if !ok || s.filter == nil {
		return h, ok
	}
	if s.filter.ReadsValues() {
		h.value = s.owner.ValueAs(h.Live, h.name)
	}
	return h, s.filter.MatchAt(s.pace, h.value, h.times())
}

func (h *hit) times() search.Times {
	return search.Times{Created: h.CreatedAt(), Updated: h.UpdatedAt()}
}

func (s *selection) fits(n memory.Name) bool {
	return n.Owner == s.req.Owner && s.scope.Covers(n.Namespace)
}

func (s *selection) list(result *wire.Result) *memory.Error {
	if s.op.Order != nil {
		return s.listByKey(result)
	}
	if err := s.beginPage(); err != nil {
		return err
	}
	s.page = page{result: result, skip: s.op.Offset, after: s.walk}
	s.page.after.found = nil
	s.hits()(s.addToPage)
	if result.Records.Len() > 0 && s.tooSlow() {
		if s.withholdContent(result); !s.walk.plain && len(s.page.skipped) == s.op.Offset {
			result.Report = s.rescanCursor(append(s.page.skipped, result.Ranked...), s.page.beyond)
		}
	}
	return nil
}

// A page is a list's Result in the making.
type page struct {
	result  *wire.Result
	skip    int
	skipped []uint64 // unless they are too many for a cursor
	after   walk     // where its last record leaves the walk
	beyond  stop     // the hit that did not fit
}

func (s *selection) addToPage(h hit) (more bool) {
	p := &s.page
	if p.skip > 0 {
		if p.skip--; s.op.Offset+s.op.Limit <= wire.MaxLimit {
			p.skipped = append(p.skipped, h.Revision())
		}
		return true
	}
	if count := p.result.Records.Len(); count == s.op.Limit || count > 0 && s.pageFull() {
		p.result.Cursor, p.beyond = p.after.cursor(), stop{h.First(), h.Revision()}
		return false
	}
	s.add(s.op, p.result, &h)
	p.after.pass(h.Live)
	return true
}

// pageFull ends a page of large records early, unless the page is fixed already.
func (s *selection) pageFull() bool { return s.bytes >= pageBytes && s.op.Only == nil || s.full() }

func (s *selection) namespaces(result *wire.Result) *memory.Error {
	op := s.op
	labels := op.Prefix.Labels()
	if wild := slices.Index(labels, "*"); wild >= 0 {
		labels = labels[:wild]
	}
	if literal := memory.NewNamespace(labels...); s.scope.Covers(literal) {
		s.scope = literal
	}
	query := search.NamespaceQuery{Prefix: op.Prefix, Suffix: op.Suffix, MaxDepth: op.MaxDepth, Offset: op.Offset, Limit: op.Limit}
	cursor, err := parseNamespaceCursor(op.Cursor)
	if err != nil {
		return err
	}
	if !cursor.first {
		query.After = &cursor.last
	}
	all := s.findNamespaces(query, cursor.shortlist)
	slow := s.tooSlow()
	pages, hold := s.pagesBefore(&cursor)
	for i, revision := range all[min(op.Offset, len(all)):] {
		h, ok := s.match(s.owner.Row(revision))
		if !ok {
			return errCutShort
		}
		shown := query.Cut(h.name.Namespace)
		pages.until = min(pages.until, h.ExpiresAt())
		if slow {
			result.Ranked = append(result.Ranked, revision)
		} else {
			s.append(result, &memory.Record{Name: memory.Name{Namespace: shown}})
		}
		if i == op.Limit-1 {
			result.Cursor = codec.Append(nil, &namespaceCursor{before: &pages, last: shown})
		}
	}
	if result.Ranked != nil {
		result.Report = s.namespacesCursor(cursor, all)
	} else if hold && !cursor.first {
		result.ConfirmEarlierPages()
	}
	return nil
}
