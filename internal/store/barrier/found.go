package barrier

import (
	"iter"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
)

// maxRowsSought bounds the rows that an erase judges in search of a live one, since it runs on the node's loop.
const maxRowsSought = 1024

// HasLive reports whether the owner has a live record. That is not known if too many dead rows come first.
func (o *Owner) HasLive() (has, known bool) {
	return o.seekLive(o.Rows(Anywhere, Newest), 0, func(*Row) bool { return true })
}

// HasLiveIn is HasLive for what an erase of a namespace would cover at this moment.
func (o *Owner) HasLiveIn(ns memory.Namespace, at erase.Moment) (has, known bool) {
	withRetired, erasedUpTo := true, o.ErasedUpTo(ns)
	switch {
	case o.StoreFence < memory.AimedFindings:
	case o.Names.standAsAt(at):
		withRetired = false
	default:
		erasedUpTo = 0 // that goes by what the name means now
	}
	scope := o.Names.at(at).Reach(ns, withRetired)
	return o.seekLive(o.Rows(scope, Newest), erasedUpTo, func(row *Row) bool { return o.Names.Covers(at, ns, row.name) })
}

func (o *Owner) seekLive(rows iter.Seq[*Row], erasedUpTo uint64, covered func(*Row) bool) (has, known bool) {
	sought := 0
	for row := range rows {
		if row.revision <= erasedUpTo {
			break
		}
		if sought == maxRowsSought {
			return false, false
		}
		sought++
		_, fate := o.Judge(row)
		if fate == Alive && covered(row) {
			return true, true
		}
	}
	return false, true
}
