package query

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/index"
	"github.com/lanternway/lethe/internal/wire"
)

// A Subject is all that decides, beside the shard's state, which records a read selects, and what their text is.
type Subject struct {
	Place     memory.Hash
	Owner     string
	Namespace memory.Namespace
	Filter    string
	Fields    string // that its words are taken from, if not from the whole value
	Naming    naming // with Fields, since a re-key may put other words there
	NewNames  bool   // the caller is shown those of the open migration
	Listing   bool   // of namespaces, which unlike a search takes in unindexed records
	ByKey     bool   // the index holds the order of their keys, and nothing else
}

// Indexes calls use with a Subject's index, unless it should have none. Nobody else has that meanwhile.
type Indexes func(of Subject, use func(*index.Index, index.Room))

func (s *selection) subject(listing bool) Subject {
	subject := Subject{Place: s.owner.Place(), Owner: s.req.Owner, Namespace: s.scope, Listing: listing}
	if s.filter != nil {
		subject.Filter = string(s.op.Filter)
	}
	if len(s.fields) > 0 {
		subject.Fields, subject.Naming = fmt.Sprintf("%q", s.fields), s.naming()
	}
	if (listing || s.filter != nil || len(s.fields) > 0) && s.view.Names.Open() != nil {
		subject.NewNames = s.req.Lease.Versions.App >= s.rules.Migration.Version
	}
	return subject
}

// columns returns those that a search needs.
func (s *selection) columns() index.Wants {
	return index.Wants{Words: s.op.Query != "", Embeddings: s.op.Embedding != nil}
}

func (s *selection) mayUseIndex() bool {
	return s.indexes != nil && s.op.Only == nil && s.walk.found == nil
}

// noteLackedIndex leaves out a filter that is new, since it may be another each time.
func (s *selection) noteLackedIndex() {
	if !s.mayUseIndex() {
		return
	}
	op := &wire.Op{Kind: wire.Search, Namespace: s.scope.Clone(), Limit: 1}
	if s.filterHasIndex {
		op.Filter = slices.Clone(s.op.Filter)
	}
	if s.op.Query != "" {
		op.Query = "any"
	}
	if len(s.fields) > 0 {
		op.Ranking = new(wire.Ranking)
		for _, field := range s.fields {
			op.Ranking.Fields = append(op.Ranking.Fields, strings.Clone(field))
		}
	}
	if s.op.Embedding != nil {
		op.Embedding = memory.VectorOf([]float32{1})
	}
	s.lackedIndex = op
}

func (s *selection) extendIndex() {
	s.indexes(s.subject(false), func(x *index.Index, room index.Room) {
		if x.Extend(source{s}, s.columns(), room) {
			s.lackedIndex = s.op
		}
	})
}

// indexed returns the selection's index, or nil if it is to be scanned.
func (s *selection) indexed(wants index.Wants) (view *index.View) {
	if !s.mayUseIndex() {
		return nil
	}
	subject := s.subject(wants.Namespaces)
	mayNarrow := s.filter != nil && !subject.Listing
	if mayNarrow && !s.filter.ReadsValues() { // every index has its records' times
		if view = s.unfiltered(wants); view != nil {
			view = view.Within(source{s}, s.filter)
		}
		return view
	}
	s.indexes(subject, func(x *index.Index, room index.Room) { view = x.Open(source{s}, wants, room) })
	s.filterHasIndex = view != nil && s.filter != nil
	if view == nil && mayNarrow { // the filter may be another each time
		if view = s.unfiltered(wants); view != nil {
			view = view.Narrowed(source{s})
		}
	}
	return view
}

func (s *selection) unfiltered(wants index.Wants) *index.View {
	filter := s.filter
	defer func() { s.filter = filter }()
	s.filter = nil
	return s.indexed(wants)
}

// A source shows an index what passes the barrier and is selected.
type source struct{ *selection }

// Stamp implements index.Source.
func (s source) Stamp() index.Stamp {
	o := s.owner
	return index.Stamp{Rules: s.rules, Epoch: o.Epoch(), Revision: o.LastRevision(), Shortened: o.Shortened(), Logged: o.Now, Present: s.present}
}

// Allows implements index.Source.
func (s source) Allows(bytes int) bool { return s.pace.Allows(bytes) && s.view.Err() == nil }

func (s source) selects(row *barrier.Row) (hit, bool) {
	h, ok := s.match(row)
	return h, ok && (s.op.Kind != wire.Search || !h.Unindexed())
}

func (s source) each(in index.Span, visit func(*barrier.Row) (more bool)) {
	if above := max(in.Above, s.owner.ErasedUpTo(s.scope)); in.UpTo > above {
		s.owner.RowsBetween(s.view.Names.Reach(s.scope, false), in.UpTo, above, visit)
	}
}

// Rows implements index.Source.
func (s source) Rows(in index.Span) iter.Seq[index.Row] {
	return func(yield func(index.Row) bool) {
		s.each(in, func(row *barrier.Row) bool {
			found := index.Row{Revision: row.Revision(), First: row.First(), Previous: row.Previous()}
			if h, ok := s.selects(row); ok {
				found.Deadline, found.Times, found.Namespace = h.ExpiresAt(), h.times(), h.name.Namespace
			}
			return yield(found)
		})
	}
}

// Deadline implements index.Source.
func (s source) Deadline(revision uint64) memory.Time {
	if h, ok := s.selects(s.owner.Row(revision)); ok {
		return h.ExpiresAt()
	}
	return 0
}

func (s source) hitsIn(span index.Span) iter.Seq[hit] {
	return func(yield func(hit) bool) {
		s.each(span, func(row *barrier.Row) bool {
			h, ok := s.selects(row)
			return !ok || yield(h)
		})
	}
}

// Values implements index.Source.
func (s source) Values(in index.Span) iter.Seq2[uint64, []byte] { return s.valuesOf(s.hitsIn(in)) }

// Embeddings implements index.Source.
func (s source) Embeddings(in index.Span) iter.Seq2[uint64, memory.Vector] {
	return s.embeddingsOf(s.hitsIn(in))
}

// Embedding implements index.Source.
func (s source) Embedding(revision uint64) memory.Vector {
	h, ok := s.selects(s.owner.Row(revision))
	if !ok {
		return nil
	}
	if len(s.leads) < maxLeads {
		s.leads = append(s.leads, h)
	}
	return h.Embedding()
}
