package query

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/search"
	"github.com/lanternway/lethe/internal/wire"
)

// Filters are those of a request, by their text. A read may begin again several times, but parses only what is not among them.
type Filters map[string]*search.Filter

// ParseFilters refuses a filter that is wrong whatever the shard holds.
func ParseFilters(fence memory.Version, ops []wire.Op) (filters Filters, _ *memory.Error) {
	for i := range ops {
		text := ops[i].Filter
		if _, known := filters[string(text)]; text == nil || known {
			continue
		}
		filter, err := search.ParseFilterAt(fence, text)
		if err == nil {
			err = filter.CheckDates()
		}
		if err != nil {
			return nil, wire.InOp(err, i, len(ops))
		}
		if filters == nil {
			filters = Filters{}
		}
		filters[string(text)] = filter
	}
	return filters, nil
}

// Of leaves out all but one operation's.
func (f Filters) Of(op *wire.Op) Filters {
	if filter, known := f[string(op.Filter)]; known {
		return Filters{string(op.Filter): filter}
	}
	return nil
}

func (r *reading) filterOf(op *wire.Op) (*search.Filter, *memory.Error) {
	if r.rehearsal {
		return search.ParseLoggedFilter(op.Filter)
	}
	if filter, known := r.filters[string(op.Filter)]; known && filter.IsFor(r.view.StoreFence) {
		return filter, nil
	}
	return search.ParseFilterAt(r.view.StoreFence, op.Filter)
}
