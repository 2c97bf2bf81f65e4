// Package feed makes one page of the feed of erases out of all shards' ledgers.
//
// The feed is in the order of logged time, and a cursor is the last erase that was shown. A page
// ends at an erase only once every shard has said that it has nothing earlier, and never will.
// So a cursor names no shard, and means the same after any split or move.
package feed

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A Page is made in rounds of questions. Its caller asks those of a round in any order, or all
// at once, and hands over each answer. When no question is left, the page is whole.
type Page struct {
	from    Cursor
	limit   int
	shards  []shard        // by range
	entries []wire.Erasure // sorted and cut to the limit after each round

	askAgain bool // of all shards, in the next round
}

// A shard is known by the first place of its range, which no split changes.
type shard struct {
	places   wire.Range
	answered bool
	more     bool
	through  wire.ErasureID
}

// NewPage takes the shards of any map of the cluster, however old.
func NewPage(shards []wire.Shard, from Cursor, limit int) *Page {
	p := &Page{from: from, limit: limit, shards: make([]shard, len(shards))}
	for i := range shards {
		p.shards[i].places = shards[i].Range
	}
	return p
}

// Questions returns those of the next round. A poll that finds nothing takes one round, and logs nothing.
func (p *Page) Questions() (questions []wire.Op) {
	slices.SortFunc(p.entries, func(a, b wire.Erasure) int { return a.ID.Compare(b.ID) })
	p.entries = slices.Compact(p.entries)
	p.entries = p.entries[:min(len(p.entries), p.limit)]
	_, end := p.Result()
	cursor := codec.Append(nil, &p.from.After)
	for _, s := range p.shards {
		op := wire.Op{Kind: wire.GetPurge, Lists: true, Row: wire.RowRef{Place: s.places.FirstPlace()}, Cursor: cursor, Limit: p.limit}
		switch {
		case !s.answered || p.askAgain: // twice its share is nearly always enough
			op.Limit = min(p.limit, 2*p.limit/len(p.shards)+8)
		case s.more && len(p.entries) < p.limit:
		case s.through.Compare(end.After) < 0:
			op.ErasedAt = end.After.Time // which an idle shard must log first
		default:
			continue
		}
		questions = append(questions, op)
	}
	p.askAgain = false
	return questions
}

var errStray = memory.Errorf(memory.Unavailable, "a shard answered for another range than the one asked about; try again")

// Answer takes the report that a question got.
func (p *Page) Answer(question *wire.Op, report *wire.Erasures) *memory.Error {
	first := question.Row.Place.Point()
	i, _ := slices.BinarySearchFunc(p.shards, first, func(s shard, first uint32) int { return cmp.Compare(s.places.First, first) })
	asked := p.shards[i].places
	if report.Range.First != first || report.Range.Last > asked.Last {
		return errStray
	}
	if err := p.checkWhole(report); err != nil {
		return err
	}
	p.shards[i] = shard{report.Range, true, report.More, report.Through}
	p.entries = append(p.entries, report.Entries...)
	if report.Range.Last < asked.Last { // it has split
		p.shards = slices.Insert(p.shards, i+1, shard{places: wire.Range{First: report.Range.Last + 1, Last: asked.Last}})
	}
	return nil
}

// checkWhole refuses a cursor after which a shard may lack an entry.
func (p *Page) checkWhole(report *wire.Erasures) *memory.Error {
	switch {
	case p.from.After.Compare(report.Dropped) < 0:
		return lost("erases that came after it have passed the 30 days for which they are kept")
	case report.Gap <= p.from.Gap:
	case !p.from.first:
		return lost("a shard has been repaired since, and may have lost entries")
	default:
		// A shard that has answered may have been repaired since, at an earlier time than this one.
		p.from.Gap, p.askAgain = report.Gap, true
	}
	return nil
}

// Result returns the page, and where the next begins. One that is shorter than its limit has
// every erase that was acknowledged before its first question.
func (p *Page) Result() (_ []wire.Erasure, end Cursor) {
	end = Cursor{Cluster: p.from.Cluster, After: p.from.After, Gap: p.from.Gap}
	if len(p.entries) > 0 {
		end.After = p.entries[len(p.entries)-1].ID
	}
	return p.entries, end
}
