package query

import (
	"math"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/index"
	"github.com/lanternway/lethe/internal/store/search"
	"github.com/lanternway/lethe/internal/wire"
)

// Rows lie by revision, so a page by key may have to scan all of its namespace, and a walk would cost
// the square of that. A page that has passed over many rows therefore asks for the namespace's sorted keys.

// eagerThresholds take the shortest namespaces through all that long ones meet.
var eagerThresholds = index.Thresholds{PassedOver: -1, Unsorted: 2, LookupsPerInsert: 1}

func (s *selection) thresholds() index.Thresholds {
	if s.sortsEagerly {
		return eagerThresholds
	}
	return index.UsualThresholds
}

func (s *selection) mayUseSortedKeys() bool {
	order := s.op.Order
	// Only all hits together can tell whether a bound is in the layout that they are not shown in.
	boundsMayMislead := s.view.Names.SettledSince(s.scope).Open() && order.Start+order.End != ""
	return s.indexes != nil && !boundsMayMislead
}

// fromSortedKeys returns the wanted hits after a name, unless the namespace is to be scanned.
func (s *selection) fromSortedKeys(after memory.Source) (found []uint64, ok bool) {
	subject := Subject{Place: s.owner.Place(), Owner: s.req.Owner, Namespace: s.scope, Filter: string(s.op.Filter), ByKey: true}
	subject.NewNames = s.view.Names.Open() != nil && s.req.Lease.Versions.App >= s.rules.Migration.Version
	s.indexes(subject, func(x *index.Index, room index.Room) {
		if keys := x.Keys(keySource{source{s}}, room, s.thresholds()); keys != nil {
			found, ok = s.pageOf(keys, after), true
		}
	})
	return found, ok
}

func (s *selection) pageOf(keys *index.Keys, after memory.Source) []uint64 {
	order, from := s.op.Order, keySource{source{s}}
	first := s.leastByKey(s.wantedByKey(), order)
	for h := range from.hitsIn(index.Span{Above: keys.UpTo(), UpTo: s.owner.LastRevision()}) {
		if name := h.name.Source(); isOnPage(order, after, name) {
			first.Offer(h.Revision(), name)
		}
	}
	isAfterStart := func(name memory.Source) bool { return name.Key >= order.Start && follows(order, after, name) }
	if order.Descending { // the page then begins just before these
		isAfterStart = func(name memory.Source) bool {
			return order.End != "" && name.Key >= order.End || !follows(order, after, name)
		}
	}
	wanted := s.wantedByKey()
	for revision, name := range keys.From(from, isAfterStart, order.Descending) {
		if wanted == 0 || !order.Has(name.Key) {
			break
		}
		first.Offer(revision, name)
		wanted--
	}
	return first.IDs()
}

// A keySource shows sorted keys what passes the barrier and is selected.
type keySource struct{ source }

var ascending = new(wire.KeyOrder)

// keyRules are all the rules that can bring a row into a selection, or rename it.
type keyRules struct {
	naming
	fence memory.Version // which decides what a filter means
}

// Stamp implements index.KeySource.
func (s keySource) Stamp() index.Stamp {
	stamp := s.source.Stamp()
	stamp.Rules = keyRules{s.naming(), s.view.StoreFence}
	return stamp
}

// Sorted implements index.KeySource.
func (s keySource) Sorted(above uint64, room index.Room) ([]uint64, bool) {
	const leastStep, mostStep = 8, 4096 // records that it asks room for at a time
	all, count, granted := s.leastByKey(math.MaxInt32, ascending), 0, 0
	for h := range s.hitsIn(index.Span{Above: above, UpTo: s.owner.LastRevision()}) {
		if count == granted {
			granted += min(max(granted, leastStep), mostStep)
			if !room(granted * index.RevisionBytes) {
				return nil, false
			}
		}
		all.Offer(h.Revision(), h.name.Source())
		count++
	}
	return all.IDs(), true
}

// Name implements index.KeySource.
func (s keySource) Name(revision uint64) (memory.Source, bool) {
	name, ok := s.nameOf(revision)
	return cloneSource(name), ok // it must outlast the next lookup
}

// Compare implements index.KeySource.
func (keySource) Compare(a, b memory.Source) int { return compareByKey(ascending, a, b) }

func (s *selection) leastByKey(count int, order *wire.KeyOrder) *search.Least[memory.Source] {
	return search.NewLeast(count, search.Order[memory.Source]{
		Compare: func(a, b memory.Source) int { return compareByKey(order, a, b) },
		Clone:   cloneSource,
		Bytes:   func(n memory.Source) int { return n.Namespace.Size() + len(n.Key) },
		Of:      s.nameOf,
	})
}
