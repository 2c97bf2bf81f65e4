package shard

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/lanternway/lethe/internal/barrier"
	"github.com/lanternway/lethe/internal/memory"
	"github.com/lanternway/lethe/internal/search"
	"github.com/lanternway/lethe/internal/wire"
)

// A selection is the live records that a scanning read is about.
type selection struct {
	*reading
	op     *wire.Op
	scope  memory.Namespace
	filter *search.Filter
	from   uint64
	leads  []hit // that a ranking has fetched one by one
}

// scan runs a List, Search or ListNamespaces.
func (r *reading) scan(op *wire.Op, result *wire.Result) (err *memory.Error) {
	s := selection{reading: r, op: op, scope: op.Namespace}
	parse := search.ParseFilter
	if r.rehearsal {
		parse = search.ParseLoggedFilter
	}
	if s.filter, err = parse(op.Filter); err != nil {
		return err
	}
	at, err := resumeAt(op)
	if err != nil {
		return err
	}
	s.from = at.Revision
	switch op.Kind {
	case wire.List:
		s.list(result)
	case wire.Search:
		return s.search(result)
	default:
		s.namespaces(result)
	}
	if result.Records.Len() == 0 && result.Ranked == nil {
		return r.retiredScope(op)
	}
	return nil
}

// retiredScope is the refusal for a first page that is empty because its
// namespace is retired. One that finds records, in namespaces below, gets none.
func (r *reading) retiredScope(op *wire.Op) *memory.Error {
	if op.Kind != wire.List && op.Kind != wire.Search || op.Cursor != nil || op.Only != nil || op.Offset > 0 {
		return nil
	}
	if current, retired := r.names().RetiredNamespace(r.req.Owner, op.Namespace, r.req.Lease.Versions.App); retired {
		return memory.Errorf(memory.NameRetired, "a migration has retired this namespace; use %s", current)
	}
	return nil
}

// tooSlow reports whether the Result should name its records, not hold them.
func (s *selection) tooSlow() bool { return s.op.Only == nil && s.slow != nil && s.slow() }

// hits yields the selection, newest first, or in the order of the Op's Only.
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
		for row := range s.owner.Rows(s.names().Reach(s.scope, false), s.from) {
			if h, ok := s.match(row); ok && !yield(h) {
				return
			}
		}
	}
}

// match takes a row through the barrier, the scope and the filter.
func (s *selection) match(row *barrier.Row) (h hit, ok bool) {
	if h.Live, ok = s.visible(row); !ok {
		return h, false
	}
	h.name, ok = s.shownAs(h.Name(), func(n memory.Name) bool { return n.Owner == s.req.Owner && s.scope.Covers(n.Namespace) })
	if !ok || s.filter == nil {
		return h, ok
	}
	h.value = valueAs(s.owner, h.Live, h.name)
	return h, s.filter.Match(h.value)
}

func (s *selection) list(result *wire.Result) {
	skip, next := s.op.Offset, s.from
	for h := range s.hits() {
		if skip > 0 {
			skip--
			continue
		}
		if count := result.Records.Len(); count == s.op.Limit || count > 0 && s.pageFull() {
			result.Cursor = binary.BigEndian.AppendUint64(nil, next)
			break
		}
		s.add(s.op, result, h)
		// Not the next hit: a row in between may be one by the time the list goes on.
		next = h.Revision() - 1
	}
	if result.Records.Len() > 0 && s.tooSlow() {
		_ = result.Records.Each(func(record memory.Record) { result.Ranked = append(result.Ranked, record.Revision) }) // just encoded
		result.Records = wire.Records{}
	}
}

// pageFull ends a page of large records early, unless the page is fixed already.
func (s *selection) pageFull() bool { return s.bytes >= pageBytes && s.op.Only == nil || s.full() }

func (s *selection) namespaces(result *wire.Result) {
	op := s.op
	labels := op.Prefix.Labels()
	if wild := slices.Index(labels, "*"); wild >= 0 {
		labels = labels[:wild]
	}
	if literal := memory.NewNamespace(labels...); s.scope.Covers(literal) {
		s.scope = literal
	}
	listing := search.NewNamespaces(search.NamespaceQuery{
		Prefix: op.Prefix, Suffix: op.Suffix, MaxDepth: op.MaxDepth, Offset: op.Offset, Limit: op.Limit,
	})
	for h := range s.hits() {
		listing.Offer(h.Revision(), h.name.Namespace)
	}
	slow := s.tooSlow()
	for _, found := range listing.Page() {
		if slow {
			result.Ranked = append(result.Ranked, found.ID)
		} else {
			s.append(result, &memory.Record{Name: memory.Name{Namespace: found.Namespace}})
		}
	}
}

// listOwners lists owners by place. A slow page ends early, with a cursor.
func (r *reading) listOwners(op *wire.Op, result *wire.Result) *memory.Error {
	at, err := resumeAt(op)
	if err != nil {
		return err
	}
	skip, started := op.Offset, false
	for o := range r.view.Owners(at.Place) {
		if result.Records.Len() == op.Limit || started && skip == 0 && r.slow != nil && r.slow() {
			place := o.Place()
			result.Cursor = place[:]
			return nil
		}
		started = true
		for row := range o.Rows(barrier.Anywhere, barrier.Newest) {
			live, fate := o.Judge(row)
			if fate != barrier.Alive {
				continue
			}
			if skip > 0 {
				skip--
			} else {
				name, _ := r.shownAs(live.Name(), func(memory.Name) bool { return true })
				r.append(result, &memory.Record{Name: memory.Name{Owner: name.Owner}})
			}
			break
		}
	}
	// Only the shard knows where it ends: the caller's map may not show a split yet.
	if last := r.rules.Range.Last; last < wire.Everywhere.Last {
		result.Cursor = make([]byte, len(at.Place))
		binary.BigEndian.PutUint32(result.Cursor, last+1)
	}
	return nil
}

// resumeAt reads a cursor, which is the revision or the place at which the
// next page starts. Neither changes in a migration.
func resumeAt(op *wire.Op) (at barrier.Cursor, _ *memory.Error) {
	switch {
	case len(op.Cursor) == 0:
		at.Revision = barrier.Newest
	case op.Kind == wire.List && len(op.Cursor) == 8:
		at.Revision = binary.BigEndian.Uint64(op.Cursor)
	case op.Kind == wire.ListOwners && len(op.Cursor) == len(at.Place):
		at.Place = memory.Hash(op.Cursor)
	default:
		return at, memory.Errorf(memory.InvalidRequest, "cursor is not one that this kind of list returned; start again without it")
	}
	return at, nil
}
